// Fits the sender's queue and bursts to a buffer that is smaller than they are.
#pragma once

#include <algorithm>
#include <cstdint>

namespace pullwire {

/// A single overflow may have happened anywhere, such as at a stalled receiver, and changes
/// nothing. Repeated ones shrink the scale, and each makes it grow back more slowly.
class QueueScale {
 public:
  /// Returns a factor in (0, 1].
  double get_factor() const { return factor_; }
  bool is_overflow_recurring() const { return overflow_count_ > 1; }

  /// `is_first_run` is whether the sender had not met its bottleneck before.
  void add_overflow(double delivered_share, bool is_first_run) {
    clean_round_count_ = 0;
    overflow_count_ = std::min(overflow_count_ + 1, kMaxOverflowCount);
    if (is_overflow_recurring() || is_first_run) {
      factor_ = std::max(kMinFactor, factor_ * std::clamp(delivered_share, kMinStep, kMaxStep));
    }
  }

  void add_clean_round() {
    const double caution = 1.0 + overflow_count_;
    ++clean_round_count_;
    factor_ = std::min(1.0, factor_ * (1 + kGrowth * clean_round_count_ / (caution * caution)));
    if (factor_ == 1 && clean_round_count_ > kRecurrenceRounds) {
      clean_round_count_ = overflow_count_ = 0;
    }
  }

 private:
  static constexpr double kMinFactor = 1.0 / 32;
  static constexpr double kMinStep = 0.25;
  static constexpr double kMaxStep = 0.6;
  /// The growth per round trip rises by this much with each one without overflow.
  static constexpr double kGrowth = 0.03;
  static constexpr std::uint32_t kMaxOverflowCount = 8;
  static constexpr std::uint32_t kRecurrenceRounds = 16;

  double factor_ = 1;
  std::uint32_t clean_round_count_ = 0;
  std::uint32_t overflow_count_ = 0;
};

}  // namespace pullwire
