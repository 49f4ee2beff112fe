// Sends a session's backlog, as far as its credit and its uplinks allow.
#pragma once

#include "sender/session/session_writer.hpp"

namespace pullwire {

class DataTransmitter {
 public:
  DataTransmitter(SessionState& state, SessionWriter& writer) : state_(state), writer_(writer) {}

  /// Returns when it should next be called.
  Instant send_data(Instant now, TransmitQueue& output);
  /// Returns whether data waited for an uplink or credit at the end of `send_data`.
  bool is_backlogged() const { return is_backlogged_; }

 private:
  /// What the next packet may spend.
  struct Allowance {
    std::uint64_t bytes = 0;
    bool is_unscheduled = false;
  };

  void assign_backlog(std::uint64_t backlog);
  /// Prefers link credit, if that covers a packet of `wire_size`.
  Allowance choose_allowance(std::uint64_t wire_size, bool may_be_unscheduled) const;
  /// Sends a status in a packet that no ingress rule discards.
  void send_status_packet(Instant now, SenderPath& path, TransmitQueue& output);
  Instant send_backlog(Instant now, std::uint64_t backlog, TransmitQueue& output);
  /// Returns the bytes that `max_rate` and `max_burst` allow now.
  std::uint64_t get_receiver_allowance(Instant now, Duration burst_time) const;
  /// Returns whether the first packet of a burst should carry a status.
  bool is_status_useful(Instant now) const;
  /// Returns the wire size of the packet, or 0 if there is no data or credit for one.
  std::uint32_t send_data_packet(Instant now, SenderPath& path, bool with_status,
                                 bool prefers_normal, TransmitQueue& output);
  /// Returns 0 if no repair frame is queued that fits the path and the credit.
  std::uint32_t send_repair_packet(Instant now, AttachedConnection& connection, SenderPath& path,
                                   TransmitQueue& output);
  /// Returns the wire size of the packet.
  std::uint32_t finish_charged_packet(Instant now, SenderPath& path, PacketBuilder& builder,
                                      std::span<std::byte> spend_frame, const SentPacket& packet);

  SessionState& state_;
  SessionWriter& writer_;
  /// When the bytes sent so far have passed at the receiver's `max_rate`.
  Instant receiver_pacing_time_;
  bool is_backlogged_ = false;
};

}  // namespace pullwire
