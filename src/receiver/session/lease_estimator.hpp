// Until when a sender cannot have moved to a receiver with another store.
#pragma once

#include "wire/frames.hpp"

namespace pullwire {

/// The sender's quiet time runs from when it sent its last packet, so the lease must not run from
/// that packet's arrival: a packet that the network held back would revive an ended lease.
class LeaseEstimator {
 public:
  /// `status` acknowledges data that was created at `creation_time` on the receiver's session
  /// clock, so it was sent later. That distinguishes a changed clock offset from a delayed packet.
  void raise_offset(const StatusFrame& status, Duration creation_time) {
    const Duration offset = creation_time - status.timestamp;
    min_offset_ = std::max(min_offset_, offset);
    proven_offset_ = std::max(proven_offset_, offset);
  }

  /// `arrival` and the result are on the receiver's session clock.
  Duration compute_expiry(const StatusFrame& status, Duration arrival) {
    const Duration drift = std::max(Duration(), arrival - last_arrival_) / kInverseMaxDrift;
    last_arrival_ = std::max(last_arrival_, arrival);
    min_offset_ = std::min(min_offset_ + drift, arrival - status.timestamp);
    excess_delay_ = arrival - status.timestamp - min_offset_;
    // The first packets may all be late. The session clocks start half a round trip apart, unless
    // the handshake's reply was lost, which the second term allows for in time.
    const Duration offset = std::min(
        min_offset_, status.round_trip_time + std::max(status.timestamp / 8, proven_offset_));
    return status.timestamp + offset - status.round_trip_time / 2 + kReceiverLease;
  }

  /// Returns how much longer than the fastest packet the latest status has taken.
  Duration get_excess_delay() const { return excess_delay_; }

 private:
  static constexpr int kInverseMaxDrift = 1000;

  /// The offset between the session clocks plus the shortest one-way delay.
  Duration min_offset_ = 24h;
  /// The highest lower bound of the offset that an acknowledgement has given.
  Duration proven_offset_{};
  Duration last_arrival_{};
  Duration excess_delay_{};
};

}  // namespace pullwire
