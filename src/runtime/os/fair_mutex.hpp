// A mutex that a busy thread cannot keep from the others.
#pragma once

#include <mutex>

#include "runtime/os/system.hpp"

namespace pullwire {

/// A thread that unlocks it cannot lock it again ahead of the one that waits, which `std::mutex`
/// allows indefinitely. See journal/bulk-sender.md and journal/small-messages.md.
class FairMutex {
 public:
  void lock() {
    spin_or_block(entry_mutex_);
    spin_or_block(mutex_);
    entry_mutex_.unlock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  /// About what it takes to suspend a thread and to wake it.
  static constexpr Duration kMaxSpinTime = 50us;

  static void spin_or_block(std::mutex& mutex) {
    if (mutex.try_lock()) {
      return;
    }
    for (const Instant deadline = read_clock() + kMaxSpinTime; read_clock() < deadline;) {
      if (mutex.try_lock()) {
        return;
      }
    }
    mutex.lock();
  }

  /// Held by the next thread to get `mutex_`.
  std::mutex entry_mutex_;
  std::mutex mutex_;
};

}  // namespace pullwire
