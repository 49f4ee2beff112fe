// Real-time scheduling for the threads whose lateness decides whether a run is valid.
#pragma once

#include <sched.h>

namespace pullwire::lab {

/// Makes the calling thread preempt every normal thread, or returns it to normal. A nice value does
/// not ensure preemption on wake-up. Threads that it starts are normal. The call needs
/// CAP_SYS_NICE or RLIMIT_RTPRIO; without them, the measured lateness shows the effect.
inline void set_real_time_priority(int priority) {
  const sched_param parameters{.sched_priority = priority};
  ::sched_setscheduler(0, (priority > 0 ? SCHED_FIFO : SCHED_OTHER) | SCHED_RESET_ON_FORK,
                       &parameters);
}

inline constexpr int kNormalPriority = 0;
inline constexpr int kLoadGeneratorPriority = 1;
inline constexpr int kEmulatorPriority = 2;

}  // namespace pullwire::lab
