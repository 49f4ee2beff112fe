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
class SenderSessionClock {
 public:
  /// The sender starts its clock when it gets the handshake's reply, which leaves after `time`.
  explicit SenderSessionClock(Instant time) : start_time_(time) {}

  /// The sender's clock showed `timestamp` at `time` or later.
  void add_lower_bound(Duration timestamp, Instant time) {
    start_time_ = std::max(start_time_, time - timestamp);
  }
  /// The sender's clock showed `timestamp` at `time` or earlier. This follows a clock that is
  /// faster than the receiver's.
  void add_upper_bound(Duration timestamp, Instant time) {
    start_time_ = std::min(start_time_, time - timestamp);
  }

  /// Returns when the sender's clock showed 0.
  Instant get_start_time() const { return start_time_; }

 private:
  Instant start_time_;
};

}  // namespace pullwire
