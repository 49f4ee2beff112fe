// The part of the memory budget that senders may hold for seconds.
#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>

#include "base/time.hpp"

namespace pullwire {

/// Thread-safe. Serves the sender that has waited longest; a refused sender must keep asking.
class SlowPool {
 public:
  /// An empty pool takes a request of any size.
  bool try_reserve(Instant now, Instant wait_start, std::uint64_t bytes, std::uint64_t capacity) {
    const std::scoped_lock lock(mutex_);
    if (now < turn_expiry_ && wait_start > turn_wait_start_) {
      return false;
    }
    const bool fits = reserved_ == 0 || reserved_ + bytes <= capacity;
    reserved_ += fits ? bytes : 0;
    turn_wait_start_ = fits ? kNever : wait_start;
    turn_expiry_ = now + kTurnLifetime;
    return fits;
  }

  /// Returns whether a request was refused just now.
  bool has_waiter(Instant now) {
    const std::scoped_lock lock(mutex_);
    return turn_wait_start_ != kNever && now < turn_expiry_;
  }

  void release(std::uint64_t bytes) {
    const std::scoped_lock lock(mutex_);
    reserved_ -= bytes;
  }

 private:
  /// Longer than the interval of a session's periodic checks.
  static constexpr Duration kTurnLifetime = 250ms;

  std::mutex mutex_;
  std::uint64_t reserved_ = 0;
  /// The oldest refused request, which no later one may pass until it expires.
  Instant turn_wait_start_ = kNever;
  Instant turn_expiry_;
};

}  // namespace pullwire
