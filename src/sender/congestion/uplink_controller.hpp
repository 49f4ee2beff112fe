// The congestion controller of one uplink, shared by all connections of a sender.
#pragma once

#include <memory>

#include "sender/congestion/rate_sampler.hpp"

namespace pullwire {

/// Decides when the uplink may carry more. Grants protect the receiver's link, not this one.
class UplinkController {
 public:
  virtual ~UplinkController() = default;

  /// Returns the estimate of the bottleneck in bytes per second.
  virtual double get_rate() const = 0;
  virtual double get_pacing_rate() const = 0;
  /// Returns how long a packet sent now would wait in the bottleneck.
  virtual Duration get_queue_delay(Instant now) const = 0;

  /// Returns how many bytes may be sent now, for a burst of up to `burst_time` at the pacing rate.
  virtual std::uint64_t get_allowance(Instant now, Duration burst_time,
                                      Duration round_trip_time) const = 0;
  /// Returns when the next burst is due, or kNever if an ack must come first.
  virtual Instant get_next_send_time(Duration burst_time, Duration round_trip_time) const = 0;
  /// Notes that the sender has more to send than its allowance.
  virtual void mark_limited() = 0;

  virtual UplinkMark add_packet(Instant now, std::uint32_t wire_size) = 0;
  /// The packet was acked, lost or timed out.
  virtual void remove_from_flight(const SentPacket& packet) = 0;
  /// `packet.state` is the one before the ack.
  virtual void handle_acked(const SentPacket& packet) = 0;
  /// The packet was lost on a path that works.
  virtual void handle_lost(const SentPacket& packet) = 0;
  /// Call once per ack that has a new highest packet, after its other calls.
  virtual void add_feedback(Instant now, UplinkFeedback feedback) = 0;
};

/// Longer bursts mean fewer wake-ups, and a longer queue at the bottleneck.
constexpr Duration get_burst_time(Duration round_trip_time) {
  return std::clamp<Duration>(round_trip_time / 6, 1ms, 10ms);
}

std::unique_ptr<UplinkController> make_uplink_controller();

}  // namespace pullwire
