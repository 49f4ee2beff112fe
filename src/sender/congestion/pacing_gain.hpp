// How far above its rate estimate an uplink sends.
#pragma once

#include <algorithm>
#include <cmath>

namespace pullwire {

/// Heavy loss sets the gain below 1. It then rises in each round without such loss, more slowly if
/// the loss recurs. It passes kSteadyGain only while the link shows spare capacity.
class PacingGain {
 public:
  static constexpr double kBackoffGain = 0.9;
  static constexpr double kSteadyGain = 1.2;
  static constexpr double kStartupGain = 2;

  double get_gain() const {
    return level_ <= 1 ? std::lerp(kBackoffGain, kSteadyGain, level_)
                       : std::lerp(kSteadyGain, kStartupGain, level_ - 1);
  }
  bool is_accelerating() const { return level_ > 1.5; }

  void handle_heavy_loss() {
    level_ = 0;
    recovery_rounds_ = std::min(kMaxRecoveryRounds, 2 * recovery_rounds_);
  }
  void handle_saturation() { level_ = std::min(level_, 1.0); }
  void add_clean_round(bool has_spare_capacity, double weight = 1) {
    if (level_ >= 1) {
      recovery_rounds_ = std::max(kMinRecoveryRounds, recovery_rounds_ - weight);
    }
    if (level_ < 1 || has_spare_capacity) {
      level_ = std::min(level_ + weight / recovery_rounds_, level_ < 1 ? 1.0 : 2.0);
    }
  }

 private:
  static constexpr double kMinRecoveryRounds = 3;
  static constexpr double kMaxRecoveryRounds = 48;

  /// 0 after heavy loss, 1 at kSteadyGain and 2 at kStartupGain.
  double level_ = 2;
  /// The rounds from level 0 to level 1.
  double recovery_rounds_ = kMinRecoveryRounds;
};

}  // namespace pullwire
