// Converts times of a sender's session clock, such as the deadlines of its messages.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace pullwire {

/// Each Instant here is a boot time: see `DeliveryQueue::to_boot_time`.
///
/// The estimate rises only on proof, so no delay in the network or in a socket makes a converted
/// time later. An estimate that is too early drops an unexpired message, and the echo of the pull
/// that follows is such a proof.
///
/// A timestamp that contradicts the proof shows that the receiver's clocks have stopped. The packet
/// may have been delayed, so the length of the stop is unknown, and every deadline counts as passed
/// until the next proof.
class SenderSessionClock {
 public:
  /// The sender starts its clock when it gets the handshake's reply, which leaves after `time`.
  explicit SenderSessionClock(Instant time)
      : start_time_(time), min_start_time_(time), sample_time_(time) {}

  /// The sender's clock showed `timestamp` at `time` or later.
  void add_lower_bound(Duration timestamp, Instant time) {
    if (time >= stop_time_) {
      start_time_ = std::max(start_time_, time - timestamp);
      min_start_time_ = std::max(min_start_time_, start_time_);
    }
  }
  /// The sender's clock showed `timestamp` at `time` or earlier. This follows a clock that is
  /// faster than the receiver's.
  void add_upper_bound(Duration timestamp, Instant time) {
    if (needs_proof()) {
      return;
    }
    const Duration drift = std::max(time - sample_time_, Duration()) / kInverseMaxDrift;
    sample_time_ = std::max(sample_time_, time);
    start_time_ = std::min(start_time_, time - timestamp);
    min_start_time_ = std::max(min_start_time_ - drift, start_time_);
    if (start_time_ < min_start_time_ - kMinStopDuration) {
      start_time_ = min_start_time_ = Instant::min();
      stop_time_ = time;
    }
  }

  /// Returns whether a stop of the clocks was detected, and no proof has followed.
  bool needs_proof() const { return start_time_ == Instant::min(); }
  /// Returns when the sender's clock showed 0, or Instant::min() while `needs_proof` holds.
  Instant get_start_time() const { return start_time_; }

 private:
  static constexpr int kInverseMaxDrift = 1000;
  static constexpr Duration kMinStopDuration = std::chrono::milliseconds(100);

  Instant start_time_;
  /// The highest proven start time, lowered by the largest drift until `sample_time_`.
  Instant min_start_time_;
  Instant sample_time_;
  /// When the latest stop was detected. A time before it is no proof.
  Instant stop_time_ = Instant::min();
};

}  // namespace pullwire
