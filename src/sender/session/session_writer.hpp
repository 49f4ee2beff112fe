// Seals a sender session's packets, and remembers what its last status said.
#pragma once

#include "path/ack_verifier.hpp"
#include "path/packet_builder.hpp"
#include "sender/session/session_state.hpp"

namespace pullwire {

class SessionWriter {
 public:
  /// `start_time` is the zero of the session clock.
  SessionWriter(Instant start_time, SessionId id, PacketProtector& protector, SessionState& state)
      : start_time_(start_time), id_(id), protector_(protector), state_(state) {}

  PacketBuilder start_packet(const SenderPath& path, std::size_t max_size,
                             TransmitQueue& output) const;
  /// Sets the time and the size of `packet`.
  void finish_packet(Instant now, SenderPath& path, PacketBuilder& builder, SentPacket packet = {});
  /// `is_probe` is whether the packet may take a dead path, so that it replaces no due status.
  void write_status(Instant now, const SenderPath& path, ByteWriter& writer, bool is_probe = false);

  /// Returns false if `ack` covers a packet that this object has not sealed.
  [[nodiscard]] bool verify_ack(const AckFrame& ack) {
    return ack_verifiers_[ack.path_index].verify_ack(ack);
  }

  /// Asks for a status at once.
  void request_status() { is_status_due_ = true; }
  bool is_status_due() const { return is_status_due_; }
  /// Asks for a status within the control allowance, as the last one may be lost or outdated.
  void request_repeat() { is_repeat_due_ = true; }
  bool is_repeat_due() const { return is_repeat_due_; }
  const StatusFrame& get_last_status() const { return status_; }
  Instant get_status_time() const { return start_time_ + status_.timestamp; }
  /// Returns when a packet last took a usable path.
  Instant get_send_time() const { return send_time_; }
  /// Returns when the first packet since `mark_answered` was sent, or kNever. Packets on a dead
  /// path count only while no path is usable.
  Instant get_unanswered_time() const { return unanswered_time_; }
  void mark_answered() { unanswered_time_ = kNever; }
  /// Returns the latest time from which a status has renewed the lease of a sender with one
  /// address.
  Instant get_lease_time() const { return lease_time_; }

 private:
  Instant start_time_;
  SessionId id_;
  PacketProtector& protector_;
  SessionState& state_;
  std::array<AckVerifier, kMaxPathCount> ack_verifiers_;
  StatusFrame status_;
  bool is_status_due_ = true;
  bool is_repeat_due_ = false;
  Instant send_time_;
  Instant unanswered_time_ = kNever;
  Instant lease_time_ = start_time_;
};

}  // namespace pullwire
