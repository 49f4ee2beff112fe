// The connections of one session at the sender: attaching, attached and just detached.
#pragma once

#include <memory>

#include "path/attach_exchange.hpp"
#include "path/sent_packets.hpp"
#include "sender/session/attached_connection.hpp"

namespace pullwire {

/// A detach needs no retransmission state. The receiver names each connection that it still holds
/// in its control packets, and an unknown id is answered with another detach frame.
///
/// An idle connection is *asleep* from its latest status until `wake_connection`. It then costs no
/// time and no frame, so a session with many idle lanes is as cheap as one with a single
/// connection.
class ConnectionSet final : public PacketObserver {
 public:
  /// What a packet from the receiver means for the session's timers.
  struct Effects {
    bool has_progress = false;
    bool needs_status = false;
  };

  explicit ConnectionSet(SenderStatistics& statistics) : statistics_(statistics) {}

  const std::vector<AttachedConnection*>& get_awake_connections() const { return awake_; }
  /// Call it after anything that may have given `connection` work, or has changed its status.
  void wake_connection(AttachedConnection& connection);
  /// Counts the attaching connections too.
  std::size_t size() const { return connections_.size() + attaches_.size(); }
  bool has_connections() const { return !connections_.empty(); }
  /// Returns null for an id that is not attached.
  AttachedConnection* find_connection(ConnectionId id) const;

  /// Starts sending `request`, and returns the id that the connection will have.
  ConnectionId start_attach(std::vector<std::byte> request);
  /// Returns the reply once. Then call `add_connection` or `remove_connection`.
  std::optional<std::vector<std::byte>> take_attach_reply(ConnectionId id);
  /// `id` is 0 for the connection that the handshake attached.
  AttachedConnection& add_connection(ConnectionId id, SendQueue& queue, bool is_open);
  /// Ends a connection or its attach, and tells the receiver `error`.
  void remove_connection(ConnectionId id, const Error& error);

  /// Takes every frame of the connections but their windows and outcomes.
  Effects handle_frames(const ReceiverPacket& packet);
  void handle_packet_acked(const SentPacket& packet) override;
  void handle_packet_lost(const SentPacket& packet) override;

  /// Returns whether a connection expects an outcome, an attach reply or a drain.
  bool is_waiting() const;
  /// With `min_priority` high, returns that of the urgent lanes.
  std::uint64_t get_backlog(Priority min_priority = Priority::normal) const;
  /// Returns the age of the oldest byte of the backlog, or 0.
  Duration get_unsent_age(Instant now) const;
  /// Returns the next connection that has a backlog, or null. Each priority has its round robin.
  /// With `prefers_normal`, the high class comes last.
  AttachedConnection* find_backlogged_connection(bool prefers_normal);
  /// Moves the round robin past that connection.
  void finish_turn() {
    ++get_next_data_index(turn_priority_);
    data_share_.count_turn(turn_priority_);
  }

  /// Writes the statuses of as many connections as one packet should carry. With `starts_round`,
  /// `has_due_frames` holds until each awake connection has been written.
  void write_statuses(Instant now, ByteWriter& writer, Limiter session_limiter, bool starts_round);
  bool has_due_frames() const;
  /// Writes the due frames that fit.
  void write_due_frames(Instant now, ByteWriter& writer);
  /// Writes the first due report that fits, and returns its connection or null.
  AttachedConnection* write_report(Instant now, ByteWriter& writer) const;
  /// Makes the requests due again that the receiver may have missed. They can fill many
  /// packets, so a loss must not cause this call: those packets would cause the next loss.
  void repeat_requests();
  /// Makes one frame of each attach due again.
  void repeat_attaches();

 private:
  AttachExchange* find_attach(ConnectionId id);
  std::size_t& get_next_data_index(Priority priority) {
    return next_data_indexes_.at(static_cast<std::size_t>(priority));
  }
  void queue_detach(ConnectionId id, const Error& error);
  void detach_if_unknown(ConnectionId id);

  SenderStatistics& statistics_;
  std::vector<std::unique_ptr<AttachedConnection>> connections_;
  std::vector<AttachedConnection*> awake_;
  std::vector<AttachExchange> attaches_;
  std::vector<DetachFrame> due_detaches_;
  ConnectionId last_id_ = 0;
  std::array<std::size_t, 2> next_data_indexes_{};
  /// Of the latest result of `find_backlogged_connection`.
  Priority turn_priority_ = Priority::normal;
  PriorityShare data_share_;
  std::size_t next_status_index_ = 0;
  std::size_t unreported_count_ = 0;
};

}  // namespace pullwire
