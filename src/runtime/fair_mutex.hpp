// A mutex that a busy thread cannot keep from the others.
#pragma once

#include <mutex>

namespace pullwire {

/// A thread that unlocks it cannot lock it again ahead of the one that waits, which `std::mutex`
/// allows indefinitely. See journal/bulk-sender.md.
class FairMutex {
 public:
  void lock() {
    const std::lock_guard entry_lock(entry_mutex_);
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  /// Held by the next thread to get `mutex_`.
  std::mutex entry_mutex_;
  std::mutex mutex_;
};

}  // namespace pullwire
