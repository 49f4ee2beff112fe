// A sum that decays exponentially toward 0.
#pragma once

#include <cmath>

#include "base/time.hpp"

namespace pullwire {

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
