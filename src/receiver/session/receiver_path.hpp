// One path of a session as the receiver sees it: packets received, and the address to reply to.
#pragma once

#include "base/datagram.hpp"
#include "base/random.hpp"
#include "path/received_packets.hpp"

namespace pullwire {

/// A new address, as after NAT rebinding, is used at once, but gets at most three times the bytes
/// that came from it until it has echoed a challenge. If it does not, the path reverts.
class ReceiverPath {
 public:
  ReceivedPackets& get_received_packets() { return received_packets_; }
  bool is_known() const { return route_.has_value(); }
  /// Requires `is_known`.
  const Route& get_route() const { return *route_; }
  void set_validated_route(const Route& route) { route_ = validated_route_ = route; }

  /// Takes an authentic packet of `wire_size` bytes. Returns whether its address is new.
  bool handle_packet(const Datagram& datagram, std::uint32_t wire_size, bool is_highest,
                     RandomSource& random);
  /// Puts the ack into the next control packet, although no new packet has arrived.
  void repeat_ack() { ack_repeat_count_ = std::max(ack_repeat_count_, 1U); }
  void set_keep_alive_delay(Duration delay) { keep_alive_delay_ = delay; }
  void handle_response(std::uint64_t token);
  /// Returns to the last validated address if the current one has not echoed its challenge in time,
  /// as when a copy of a packet came first from a forged address. Call it before sending.
  void revert_unvalidated_route(Instant now, Duration round_trip_time);

  /// Returns the largest UDP payload that may be sent now.
  std::size_t get_send_allowance() const;
  void write_challenge(ByteWriter& writer) const;
  void count_sent_packet(std::size_t size);
  /// Writes an ack frame if one is due and fits.
  void write_ack(Instant now, std::uint8_t path_index, ByteWriter& writer);

  PathStatistics get_statistics(Instant now) const;

 private:
  ReceivedPackets received_packets_;
  std::optional<Route> route_;
  std::optional<Route> validated_route_;
  std::optional<std::uint64_t> challenge_token_;
  /// Wire bytes that may go to `route_` while it is not validated.
  std::uint64_t amplification_credit_ = 0;
  Instant highest_arrival_time_;
  /// See StatusFrame::path_keep_alive_delay.
  Duration keep_alive_delay_{};
  std::uint32_t ack_repeat_count_ = 0;
  std::uint64_t packet_count_ = 0;
  std::uint64_t byte_count_ = 0;
};

}  // namespace pullwire
