// The minimum of recent delay samples.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace pullwire {

/// Covers the last 5 to 10 s, so that it follows route changes and clock drift.
class WindowedMinimum {
 public:
  void add_sample(Instant now, Duration sample) {
    if (now >= rotation_time_) {
      previous_ = current_;
      current_ = Duration::max();
      rotation_time_ = now + 5s;
    }
    current_ = std::min(current_, sample);
  }

  /// Returns Duration::max() before the first sample.
  Duration get_minimum() const { return std::min(previous_, current_); }

 private:
  Duration current_ = Duration::max();
  Duration previous_ = Duration::max();
  Instant rotation_time_ = Instant::min();
};

}  // namespace pullwire
