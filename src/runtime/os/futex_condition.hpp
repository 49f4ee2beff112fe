// A condition variable for any kind of lock.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>

#include "runtime/os/system.hpp"

namespace pullwire {

/// Replaces `std::condition_variable_any`, which holds an internal mutex while it wakes a thread.
/// On a busy CPU the woken thread preempts the notifier, and then blocks on that mutex. Change the
/// condition under the waiters' lock; `notify_all` may follow its release.
class FutexCondition {
 public:
  /// May return before `deadline` without a notification.
  template <typename Lock>
  void wait_until(Lock& lock, Instant deadline) {
    const std::uint32_t generation = generation_;
    const timespec time = to_timespec(std::max(deadline, Instant()).time_since_epoch());
    ++waiter_count_;
    lock.unlock();
    syscall(SYS_futex, &generation_, FUTEX_WAIT_BITSET_PRIVATE, generation,
            deadline == kNever ? nullptr : &time, nullptr, FUTEX_BITSET_MATCH_ANY);
    --waiter_count_;
    lock.lock();
  }

  /// Returns the last value of `predicate`.
  template <typename Lock, typename Predicate>
  bool wait_until(Lock& lock, Instant deadline, const Predicate& predicate) {
    while (!predicate() && read_clock() < deadline) {
      wait_until(lock, deadline);
    }
    return predicate();
  }

  void notify_all() {
    if (waiter_count_ != 0) {
      ++generation_;
      syscall(SYS_futex, &generation_, FUTEX_WAKE_PRIVATE, INT_MAX);
    }
  }

 private:
  std::atomic<std::uint32_t> generation_ = 0;
  std::atomic<std::uint32_t> waiter_count_ = 0;
};

}  // namespace pullwire
