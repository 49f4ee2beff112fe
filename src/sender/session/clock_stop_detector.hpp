// Notices that the sender's clock has lost time against a receiver's, as after a revert.
#pragma once

#include <optional>

#include "wire/protocol_limits.hpp"

namespace pullwire {

/// A receiver flags the messages of a sender whose clock has lost kReceiverLease, but only until
/// the sender has acknowledged an outcome. The packet with that outcome must therefore be detected.
class ClockStopDetector {
 public:
  /// `delay` is a packet's arrival time minus its timestamp. Returns whether it is so far below all
  /// earlier ones that the clock may have stopped or gone back.
  bool add_delay(Instant now, Duration delay) {
    const Duration expected_delay =
        min_delay_ ? *min_delay_ + (now - sample_time_) / kInverseMaxDrift : delay;
    min_delay_ = std::min(expected_delay, delay);
    sample_time_ = now;
    return delay < expected_delay - kReceiverLease / 2;
  }

 private:
  static constexpr int kInverseMaxDrift = 1000;

  std::optional<Duration> min_delay_;
  Instant sample_time_;
};

}  // namespace pullwire
