// Bounds on what one sender name can cost a receiver besides message memory.
// See journal/hostile-senders.md.
#pragma once

#include <cmath>

#include "wire/protocol_limits.hpp"

namespace pullwire {

/// A name may hold the link credit of this much time without having sent anything. Each byte that
/// arrives earns it `kCreditPerArrivedByte` more.
inline constexpr Duration kUnearnedCreditTime = 8ms;
inline constexpr std::uint64_t kMinUnearnedCredit = 1_MiB;
inline constexpr double kCreditPerArrivedByte = 4;
inline constexpr Duration kCreditRecoveryTime = 4s;

/// An entry is a receipt, range or outcome that could not be merged with its neighbours. One
/// connection makes at most one per pending message, and streams that are not in use keep as many.
inline constexpr std::size_t kMaxIdleEntryCount = kMaxPendingMessages + 4096;
inline constexpr std::size_t kMaxEntryCount = 2 * kMaxIdleEntryCount;
/// Each write of a stream rewrites its unconfirmed rejections, so those count by their size.
inline constexpr std::size_t kBytesPerEntry = 8;
/// Above kMaxEntryCount, each of the name's sessions has a window of this many messages.
inline constexpr std::uint64_t kReducedWindowSize = 256;

/// A sum that decays exponentially toward 0.
class DecayingSum {
 public:
  explicit DecayingSum(Duration time_constant) : time_constant_(time_constant) {}

  /// Returns the new sum.
  double add_value(Instant now, double value) {
    // Decaying in steps keeps the exponential off the per-packet path.
    if (const Duration elapsed = now - decay_time_; sum_ == 0 || elapsed > time_constant_ / 64) {
      sum_ *= std::exp(-std::abs(to_seconds(elapsed)) / to_seconds(time_constant_));
      decay_time_ = now;
    }
    return sum_ += value;
  }
  double get_sum() const { return sum_; }

 private:
  Duration time_constant_;
  Instant decay_time_;
  double sum_ = 0;
};

}  // namespace pullwire
