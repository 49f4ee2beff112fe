// The connections of one session at the receiver, and their turns at memory and control packets.
#pragma once

#include "receiver/session/receiver_connection.hpp"

namespace pullwire {

class ConnectionTable {
 public:
  auto begin() const { return connections_.begin(); }
  auto end() const { return connections_.end(); }
  bool empty() const { return connections_.empty(); }
  bool is_full() const { return connections_.size() + detached_.size() >= kMaxSessionConnections; }
  /// Returns null for an id that is not attached.
  ReceiverConnection* find_connection(ConnectionId id) const;
  std::size_t count_outcome_runs() const;

  ReceiverConnection& add_connection(std::unique_ptr<ReceiverConnection> connection);
  /// Destroys the connection. Its outcomes and a detach frame are repeated until `handle_detach`.
  void detach_connection(Instant now, ConnectionId id, const Error& error,
                         const DrainNotice& notice = {});
  void handle_detach(Instant now, const DetachFrame& frame);
  /// Returns whether the sender of `status` lacks outcomes or a detach that it has acknowledged.
  /// Requires that the session has had no status with a higher number.
  bool proves_sender_revert(const ConnectionStatusFrame& status) const;
  /// An error ends the session.
  Status handle_status(Instant now, const StatusFrame& session_status,
                       const ConnectionStatusFrame& status);

  /// Invalidates the deadlines that have arrived until `now`, also for a connection that attaches
  /// later.
  void record_clock_stop(Instant now);

  /// An account has one memory request at a time, so the connections take turns, and the urgent
  /// lanes go first. `receive_time` is that of the session's latest packet.
  MemoryRequest take_memory_request(Instant now, Instant receive_time, double turn_factor);
  /// Returns the total size of the admitted messages.
  std::uint64_t apply_memory_grant(Instant now, Instant receive_time, const MemoryRequest& grant,
                                   MemoryLedger& memory);

  /// Calls `Admission::check_progress`, and returns whether a connection's window is outdated.
  bool check_progress(Instant now, Instant receive_time, std::uint64_t credit_limit);

  /// From now on, `has_unsent_frames` holds until every connection has been written.
  void start_round() { unwritten_count_ = connections_.size() + detached_.size(); }
  bool has_unsent_frames() const;
  /// See OutcomeLog::is_oldest_run_overdue.
  bool has_overdue_outcomes() const;
  /// Writes the frames of as many connections as fit. `outcomes` is scratch storage.
  void write_frames(Instant now, ByteWriter& writer, OutcomesFrame& outcomes);
  /// Returns whether this round has written every connection's window.
  bool is_round_finished() const { return unwritten_count_ == 0; }
  /// Writes only outcomes. A reply of kMaxReplySize fits a packet that has nothing else.
  void write_unsent_outcomes(Instant now, ByteWriter& writer, OutcomesFrame& outcomes);

 private:
  struct DetachedConnection {
    DetachFrame frame;
    OutcomeLog outcome_log;
  };

  void remove_connection(Instant now, ReceiverConnection& connection, const Error& error);
  /// Returns the request of the next connection with `priority` that has one.
  MemoryRequest take_class_request(Instant now, Instant receive_time, double turn_factor,
                                   Priority priority);
  /// `index` counts the attached connections, then the detached ones. Returns false if `writer` has
  /// no room for it.
  bool write_connection(Instant now, std::size_t index, ByteWriter& writer,
                        OutcomesFrame& outcomes);

  std::vector<std::unique_ptr<ReceiverConnection>> connections_;
  std::vector<DetachedConnection> detached_;
  /// The part of `SessionProgress::received_bytes` from connections that were removed.
  std::uint64_t former_received_bytes_ = 0;
  Instant clock_stop_time_ = Instant::min();
  /// The connection that made the latest memory request, and whether that is still unanswered.
  ReceiverConnection* requester_ = nullptr;
  bool has_open_request_ = false;
  /// By Priority.
  std::array<std::size_t, 2> next_request_indexes_{};
  PriorityShare request_share_;
  std::size_t next_write_index_ = 0;
  std::size_t unwritten_count_ = 0;
};

}  // namespace pullwire
