// Keeps a share of a bottleneck whose queue another flow fills.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.hpp"

namespace pullwire {

/// A sender that yields to delay starves beside TCP, which yields only to loss. While another flow
/// keeps a queue, this window, which also yields only to loss, is a lower bound on the bytes that
/// may be in flight.
class CompetingWindow {
 public:
  /// Returns 0 unless the sender is competing.
  double get_bytes() const { return is_competing_ ? bytes_ : 0; }

  /// Has no effect while competing. A window of the recent past is kept if it is not much larger
  /// than `initial_bytes`, as the other flow's queue is empty for a moment after each back-off.
  void start_competing(double initial_bytes) {
    was_last_test_clear_ = false;
    if (!std::exchange(is_competing_, true)) {
      bytes_ = std::max({kMinBytes, initial_bytes, std::min(bytes_, 2 * initial_bytes)});
    }
  }
  /// The second call in a row ends the competition.
  void add_clear_test() {
    is_competing_ = is_competing_ && !std::exchange(was_last_test_clear_, true);
  }

  /// `was_limited` is whether the sender had more to send than it was allowed.
  void finish_round(Duration round_trip_time, bool was_limited, bool had_loss) {
    if (had_loss && recovery_round_count_ == 0) {
      bytes_ = std::max(kMinBytes, bytes_ * kBackoffFactor);
      recovery_round_count_ = kRecoveryRounds;
      return;
    }
    recovery_round_count_ -= recovery_round_count_ != 0 ? 1 : 0;
    if (was_limited && is_competing_) {
      bytes_ += kIncreaseBytes + bytes_ * kGrowthPerSecond * to_seconds(round_trip_time);
    }
  }

 private:
  static constexpr double kMinBytes = 6'000;
  static constexpr double kIncreaseBytes = 3'000;
  /// CUBIC grows with time and not with round trips, and would win on a long queue without this.
  static constexpr double kGrowthPerSecond = 0.15;
  static constexpr double kBackoffFactor = 0.7;
  /// Losses this soon after a back-off count as the same overflow.
  static constexpr std::uint32_t kRecoveryRounds = 3;

  double bytes_ = 0;
  bool is_competing_ = false;
  bool was_last_test_clear_ = false;
  std::uint32_t recovery_round_count_ = 0;
};

}  // namespace pullwire
