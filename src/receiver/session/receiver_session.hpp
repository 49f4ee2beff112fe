// One session at the receiver: paths, link credit, acks and control packets for its connections.
#pragma once

#include "handshake/handshake.hpp"
#include "path/packet_builder.hpp"
#include "receiver/fleet/member_list_publisher.hpp"
#include "receiver/session/attach_responder.hpp"
#include "receiver/session/connection_table.hpp"
#include "receiver/session/lease_estimator.hpp"
#include "receiver/session/receiver_path.hpp"
#include "receiver/session/sender_session_clock.hpp"
#include "receiver/session/session_credit.hpp"

namespace pullwire {

struct SessionSetup {
  SessionId id;
  Budget::OpenedAccount account;
  AuthenticatedPeer peer;
};

/// Returns the error that ends the session of a sender which has done `description`.
Error make_violation(std::string_view description);

/// Registers itself with its sender for as long as it exists.
class ReceiverSession {
 public:
  ReceiverSession(Instant now, ShardContext& context, SenderRecord& sender, SessionSetup setup);
  ~ReceiverSession();
  ReceiverSession(const ReceiverSession&) = delete;
  ReceiverSession& operator=(const ReceiverSession&) = delete;

  SessionId get_id() const { return id_; }
  SenderRecord& get_sender() const { return sender_; }
  const PeerIdentity& get_peer_identity() const { return *peer_.identity; }
  /// Call it when the handshake's reply leaves, since the sender's session clock starts with that.
  void start_clock(Instant now);
  Instant get_receive_time() const { return receive_time_; }
  /// Returns when `run_checks` ends it, unless a packet arrives.
  Instant get_expiry_time() const {
    return std::min(receive_time_ + kReceiverIdleTimeout + status_.session_keep_alive_delay,
                    start_time_ + peer_.valid_for);
  }
  /// Returns whether a keep-alive is overdue by kKeepAliveInterval.
  bool is_silent(Instant now) const {
    return now >= receive_time_ + 2 * kKeepAliveInterval + status_.session_keep_alive_delay;
  }
  /// Returns what the sender last reported, or 0.
  Duration get_round_trip_time() const { return status_.round_trip_time; }

  const ConnectionTable& get_connections() const { return connections_; }
  std::size_t count_outcome_runs() const { return connections_.count_outcome_runs(); }
  /// Requires `!get_connections().is_full()`.
  ReceiverConnection& add_connection(std::unique_ptr<ReceiverConnection> connection);
  /// Destroys the connection, and tells the sender its remaining outcomes and `error`.
  void detach_connection(Instant now, ConnectionId id, const Error& error,
                         const DrainNotice& notice = {});
  /// Returns an attach request that frames have completed. Call it after `handle_datagram`.
  std::optional<IncomingAttach> take_attach_request() { return attaches_.take_request(); }
  /// Answers such a request. An accepted one also needs `add_connection`.
  void reply_to_attach(Instant now, ConnectionId id, std::vector<std::byte> reply);
  /// From now on, sends the attached connection each member list that differs from its sender's.
  void subscribe_to_members(Instant now, ConnectionId id, const std::string& group_name,
                            std::uint64_t digest);
  /// Schedules the next fragment of a member list. Call it when the shard's lists have changed.
  void schedule_member_lists(Instant now);

  /// Starts loading what the session points to into the cache.
  void prefetch_state() const;
  /// An error ends the session.
  Status handle_datagram(Instant now, const Datagram& datagram);
  /// Asks the sender, on every path, to answer at once; `get_receive_time` shows whether it does.
  /// Call it again after a round trip to allow for loss.
  void request_status(Instant now);

  /// Asks for `make_update` in the next exchange.
  void mark_changed();
  /// Notes that the sender's memory has shrunk, which may allow an admission.
  void handle_memory_release();
  AccountUpdate make_update(Instant now);
  void apply_grant(Instant now, const Grant& grant);
  /// Tells the sender at once if it holds conditional credit.
  void withdraw_conditional_credit(Instant now);
  /// Called periodically. An error ends the session.
  Status run_checks(Instant now);

  /// Returns when `send_control` is due.
  Instant get_control_time() const { return control_time_; }
  void send_control(Instant now, TransmitQueue& output);
  /// The packet also waits for BudgetState::reply_interval after the previous one.
  void schedule_control(Instant time);
  /// Detaches the remaining connections with `error`, and sends their last outcomes.
  void send_close(Instant now, const Error& error, TransmitQueue& output);

  std::vector<PathStatistics> get_path_statistics(Instant now) const;

 private:
  /// Takes the evidence of the sender's clock and of its leases from a packet with a status.
  void update_clocks(Instant now, Instant arrival_time);
  Status handle_frames(Instant now, const Datagram& datagram, std::uint8_t path_index);
  Status handle_connection_frames(Instant now);
  void handle_duplicate(Instant now, const Datagram& datagram, const PacketHeader& header);
  void handle_invalid_packet(Instant now, const Datagram& datagram, const PacketHeader& header);

  void schedule_urgent_control(Instant time);
  void fill_window(Instant now);
  std::uint8_t choose_reply_path() const;
  bool has_unsent_frames() const;
  /// Returns false if the path's address may not be sent to yet.
  bool send_control_packet(Instant now, std::uint8_t path_index, TransmitQueue& output,
                           const CloseFrame* close = nullptr);
  /// Sends what the first packet of a round has left. Returns false if the path allows no full one.
  bool send_further_packet(Instant now, std::uint8_t path_index, TransmitQueue& output);
  void send_outcome_packet(Instant now, std::uint8_t path_index, TransmitQueue& output);
  /// Sends a fragment if one is due, and schedules the next.
  void send_member_list(Instant now, std::uint8_t path_index, TransmitQueue& output);
  void commit_packet(PacketBuilder& builder, ReceiverPath& path);

  ShardContext& context_;
  SenderRecord& sender_;
  SessionId id_;
  AuthenticatedPeer peer_;
  /// The zero of the session clock.
  Instant start_time_;
  Instant receive_time_;
  /// When data last arrived, or the session began.
  Instant data_time_;
  LeaseEstimator lease_;
  SenderSessionClock sender_clock_;

  std::vector<ReceiverPath> paths_;
  SessionCredit credit_;
  ConnectionTable connections_;
  AttachResponder attaches_;
  MemberListPublisher member_lists_{context_.member_lists, connections_};

  /// The newest status.
  StatusFrame status_;
  /// When `status_` arrived.
  Instant status_time_;
  /// The status whose timestamp the windows echo: the newest one of the fastest path.
  struct Echo {
    Instant arrival_time;
    Duration timestamp{};
    std::uint8_t path_index = 0;
  };
  Echo echo_;
  /// Counts the repetitions of overdue outcomes.
  std::uint32_t overdue_round_count_ = 0;
  bool is_changed_ = false;

  /// What the sender was last told, or is about to be.
  WindowFrame window_;
  std::uint64_t next_packet_number_ = 0;
  Instant control_time_ = kNever;
  Instant control_send_time_;
  /// When a duplicate packet may next be answered.
  Instant duplicate_reply_time_ = Instant::min();
  std::uint32_t unacked_packet_count_ = 0;
  std::uint8_t latest_path_index_ = 0;
  /// A bit for each path that is owed a reply of its own.
  std::uint8_t probed_paths_ = 0;
  bool is_ping_due_ = false;
  std::vector<TrimmedFrame> trimmed_packets_;
};

}  // namespace pullwire
