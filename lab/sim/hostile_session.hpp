// A session of an authenticated sender that abuses the protocol, for testing a receiver's limits.
#pragma once

#include <map>

#include "base/random.hpp"
#include "handshake/handshake.hpp"
#include "path/received_packets.hpp"
#include "wire/attach.hpp"
#include "wire/frames.hpp"

namespace pullwire::sim {

enum class Abuse : std::uint8_t {
  /// Only keeps its sessions open; the control for the others.
  idle,
  /// Sends data whatever its credit, reports no spending, and attaches again when disconnected.
  ignore_credit,
  /// Reports an endless backlog on a fast path, and forfeits every grant.
  inflate_demand,
  /// Like `inflate_demand`, and reports the largest round-trip time.
  inflate_delay,
  /// Like `inflate_demand`, but claims that the network lost what it was granted.
  feign_loss,
  /// Asks for memory for largest messages, and sends them one byte at a time.
  trickle,
  /// Attaches without end, each time with as many new streams as allowed.
  open_streams,
  /// Attaches without end, each time claiming thousands of confirmed ranges in a new stream.
  claim_receipts,
  /// Lists oversized messages without end, and acknowledges no rejection.
  list_oversized,
};

const std::map<std::string, Abuse>& get_abuses_by_name();

class HostileSession {
 public:
  HostileSession(Abuse abuse, std::uint64_t max_message_size, RandomSource& random,
                 ClientHandshakeFactory& handshakes, std::string receiver_name, const Route& route);

  /// Returns false if `datagram` belongs to another session.
  bool handle_datagram(Instant now, const Datagram& datagram);
  /// Call it every few milliseconds.
  void poll_transmit(Instant now, TransmitQueue& output);

 private:
  struct State {
    CompletedHandshake handshake;
    SessionId id;
    Instant start_time;
    WindowFrame window;
    ConnectionWindowFrame connection_window;
    ReceivedPackets received_packets;
    StatusFrame status;
    std::uint64_t packet_number = 0;
    std::uint64_t path_spend = 0;
    std::uint64_t next_sequence = 0;
    std::uint32_t next_offset = 0;
  };

  AttachRequest make_request();
  void poll_handshake(Instant now, TransmitQueue& output);
  /// Returns what to send besides a status.
  SenderPacket plan_packet();
  void send_packet(Instant now, const SenderPacket& packet, TransmitQueue& output);

  Abuse abuse_;
  std::uint32_t max_message_size_;
  RandomSource& random_;
  ClientHandshakeFactory& handshakes_;
  std::string receiver_name_;
  Route route_;
  std::unique_ptr<ClientHandshake> handshake_;
  std::optional<State> state_;
};

}  // namespace pullwire::sim
