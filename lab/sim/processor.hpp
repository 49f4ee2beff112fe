// The CPUs of one machine, which its runnable threads share equally.
#pragma once

#include <map>

#include "lab/sim/event_loop.hpp"
#include "lab/sim/random_source.hpp"

namespace pullwire::sim {

/// Each of n jobs runs at the speed `min(1, core_count / n)`.
class Processor {
 public:
  /// `core_count` is positive, and may be a fraction.
  Processor(EventLoop& loop, double core_count) : loop_(loop), core_count_(core_count) {}
  Processor(const Processor&) = delete;
  Processor& operator=(const Processor&) = delete;

  /// Returns what a thread's CPU clock shows for `cpu_time`. Less than one core is a slow core.
  Duration to_thread_time(Duration cpu_time) const {
    return from_seconds(to_seconds(cpu_time) / std::min(1.0, core_count_));
  }
  /// Calls `finish` once the job has received `cpu_time`.
  void run_job(Duration cpu_time, Callback finish);
  /// Returns the CPU time that all jobs have received.
  Duration get_used_time() const { return from_seconds(used_seconds_); }

  /// No job progresses during a pause. Pauses nest.
  void pause();
  void resume();
  /// From now on, pauses at random for `fraction` of the time, as a hypervisor does.
  void start_stealing(double fraction, SeededSource random);

 private:
  double get_job_speed() const;
  void advance_jobs();
  void schedule_completion();
  void finish_first_job();

  EventLoop& loop_;
  double core_count_;
  std::uint32_t pause_count_ = 0;
  Instant update_time_;
  /// The CPU time of a job that had been runnable whenever any job was.
  double progress_seconds_ = 0;
  double used_seconds_ = 0;
  /// By the `progress_seconds_` at which each finishes.
  std::multimap<double, Callback> jobs_;
  /// Events cannot be cancelled, so only the event with this number has an effect.
  std::uint64_t event_number_ = 0;
};

}  // namespace pullwire::sim
