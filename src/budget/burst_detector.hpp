// Recognises, from its nearest senders, a burst that many senders began together.
#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "base/tune.hpp"

namespace pullwire {

/// A leaky bucket of new requests that drains at the link rate. Each request counts up to a cap,
/// so that many requests fill it and one large request does not.
class BurstDetector {
 public:
  /// Returns whether the bucket is full.
  bool add_request(Instant now, std::uint64_t bytes, double link_rate, Duration detection_time) {
    level_ = std::max(0.0, level_ - to_seconds(now - std::min(now, update_time_)) * link_rate);
    update_time_ = now;
    const double capacity =
        std::max(8 * TUNE(breq, 96e3), link_rate * to_seconds(detection_time) * TUNE(bcap, 0.25));
    level_ =
        std::min(2 * capacity, level_ + std::min(static_cast<double>(bytes), TUNE(breq, 96e3)));
    return level_ > capacity;
  }

 private:
  double level_ = 0;
  Instant update_time_;
};

}  // namespace pullwire
