// One direction's delay on one path.
#pragma once

#include "base/time.hpp"

namespace pullwire {

/// Samples include the unknown offset between the two ends' clocks. It is the same on every path,
/// so it cancels in a comparison of paths and in the sum of both directions.
class DelayEstimator {
 public:
  /// A sample after an idle period counts for more, as the earlier ones are stale. So does one that
  /// differs from the mean by more than `step_threshold`. A delay cannot be low by accident, so a
  /// fall by that much discards the history.
  void add_sample(Instant now, Duration sample, Duration step_threshold = Duration::max()) {
    if (sample_count_ == 0 || mean_ - sample > step_threshold) {
      *this = {};
      mean_ = sample;
    } else {
      const bool is_stale =
          sample_count_ < 3 || now - sample_time_ > 200ms || sample - mean_ > step_threshold;
      deviation_ += (std::chrono::abs(sample - mean_) - deviation_) / (sample_count_ < 7 ? 2 : 8);
      mean_ += (sample - mean_) / (is_stale ? 2 : 8);
    }
    ++sample_count_;
    sample_time_ = now;
  }

  std::uint64_t get_sample_count() const { return sample_count_; }
  Duration get_mean() const { return mean_; }
  Duration get_deviation() const { return deviation_; }

 private:
  std::uint64_t sample_count_ = 0;
  Instant sample_time_;
  Duration mean_{};
  Duration deviation_{};
};

}  // namespace pullwire
