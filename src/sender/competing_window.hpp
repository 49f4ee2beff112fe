// Keeps a share of a bottleneck whose queue another flow fills.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace pullwire {

/// A sender that yields to delay starves beside TCP, which yields only to loss. While another flow
/// keeps a queue, this window, which also yields only to loss, is a lower bound on the bytes that
/// may be in flight.
class CompetingWindow {
 public:
  /// Returns 0 unless the sender is competing.
  double get_bytes() const { return foreign_count_ >= kDetectionCount ? bytes_ : 0; }
  /// Whether one test found a foreign queue and the next decides.
  bool is_undecided() const { return foreign_count_ != 0 && foreign_count_ < kDetectionCount; }

  /// Takes the result of a packet that was sent with none of the sender's own ahead of it.
  /// If that starts the competition, the window starts at `initial_bytes` or more.
  void add_test_result(bool has_foreign_queue, double initial_bytes) {
    foreign_count_ = has_foreign_queue ? std::min(foreign_count_ + 1, kDetectionCount + 1) : 0;
    // One clear test may have fallen just after the other flow's back-off.
    if (foreign_count_ == kDetectionCount) {
      bytes_ = std::max({kMinBytes, initial_bytes, std::min(bytes_, 2 * initial_bytes)});
    }
  }

  /// `was_limited` is whether the sender had more to send than it was allowed.
  void finish_round(Duration round_trip_time, bool was_limited, bool had_loss) {
    if (had_loss && recovery_round_count_ == 0) {
      bytes_ = std::max(kMinBytes, bytes_ * kBackoffFactor);
      recovery_round_count_ = kRecoveryRounds;
      return;
    }
    recovery_round_count_ -= recovery_round_count_ != 0 ? 1 : 0;
    if (was_limited && get_bytes() != 0) {
      bytes_ += kIncreaseBytes + bytes_ * kGrowthPerSecond * to_seconds(round_trip_time);
    }
  }

 private:
  static constexpr std::uint32_t kDetectionCount = 2;
  static constexpr double kMinBytes = 6'000;
  static constexpr double kIncreaseBytes = 1'500;
  /// CUBIC grows with time and not with round trips, and would win on a long queue without this.
  static constexpr double kGrowthPerSecond = 0.08;
  static constexpr double kBackoffFactor = 0.7;
  /// Losses this soon after a back-off count as the same overflow.
  static constexpr std::uint32_t kRecoveryRounds = 3;

  double bytes_ = 0;
  /// Consecutive tests that found a foreign queue.
  std::uint32_t foreign_count_ = 0;
  std::uint32_t recovery_round_count_ = 0;
};

}  // namespace pullwire
