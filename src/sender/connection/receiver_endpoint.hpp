// The session to one receiver, which all connections that use that receiver share.
#pragma once

#include "sender/connection/attachment.hpp"
#include "sender/connection/failover_policy.hpp"
#include "sender/connection/handshake_limiter.hpp"
#include "sender/connection/move_policy.hpp"
#include "sender/connection/reset_detector.hpp"
#include "sender/connection/response_timeout.hpp"
#include "sender/connection/store_monitor.hpp"
#include "sender/connection/tcp_fallback.hpp"
#include "sender/session/black_hole_detector.hpp"

namespace pullwire {

Error make_silence_error(Duration silence);

/// Opens a session when an attachment needs one, and closes it when none has for a while. The
/// handshake carries the first attach, and frames carry the others.
class ReceiverEndpoint {
 public:
  ReceiverEndpoint(SenderContext& context, const ResolvedReceiver& receiver);

  /// Returns the configuration by which connections find it.
  const ResolvedReceiver& get_receiver() const { return receiver_; }
  /// Returns whether the addresses may lead to more than one running receiver.
  bool has_several_hosts() const;
  /// Asks for a lookup of the receiver's host names.
  void request_addresses() const;
  void set_addresses(const std::vector<Address>& addresses);
  /// Follows a change of the uplinks, addresses or credentials.
  void update_routes(Instant now);

  /// Null while there is none.
  SenderSession* get_session() const { return session_.get(); }
  /// Returns when the session's latest protected packet arrived; Instant::min() before the first.
  Instant get_receive_time() const { return receive_time_; }
  ReceiverState get_state(Instant now) const;
  /// Returns the larger of the recurring pauses that the receiver and the sender have measured.
  Duration get_recurring_pause(Instant now) const;
  /// Requires a session. The next packet counts as a pause for as long as it is later than
  /// `due_time`, even if all connections have left by then.
  void expect_answer(Instant due_time) { answer_due_time_ = std::min(answer_due_time_, due_time); }
  /// The receiver has refused a move. Until `time`, no connection asks to leave a slow one for it.
  void postpone_moves(Instant time) { move_retry_time_ = time; }
  bool has_refused_move(Instant now) const { return now < move_retry_time_; }
  /// Has no report while there is no session.
  const StoreMonitor& get_store_monitor() const { return store_monitor_; }
  /// Tells the receiver, and ends every attachment that has been requested.
  void close_session(Instant now, const Error& error);
  /// Ends the session without a further packet, since its keys may have sealed that number before.
  void end_reverted_session(Instant now, RevertedEnd end);

  /// `attachment` must outlive `remove_attachment`, or its own end.
  void add_attachment(Attachment& attachment);
  bool has_attachments() const { return !attachments_.empty(); }
  bool has_attached_connection() const;
  /// Detaches it with `error`, unless it has ended.
  void remove_attachment(Instant now, Attachment& attachment, const Error& error);
  /// Returns, once, whether an attachment has got a reply or has ended, or the session has fallen
  /// silent.
  bool take_change_flag() { return std::exchange(has_change_, false); }

  /// Returns whether a connection has asked for something that the next `poll_transmit` does.
  bool has_request() const {
    return has_change_ || close_packets_.get_byte_count() != 0 ||
           (session_ && session_->has_request()) ||
           std::ranges::any_of(attachments_,
                               [](const Attachment* attachment) { return !attachment->reply; });
  }

  /// Returns false if `datagram` is not a valid one of this receiver.
  bool handle_datagram(Instant now, const Datagram& datagram);
  Instant poll_transmit(Instant now, TransmitQueue& output);
  void close(Instant now, TransmitQueue& output);

 private:
  struct Handshake {
    std::unique_ptr<ClientHandshake> client;
    Attachment* attachment;
    Instant start_time;
    HandshakeSlots::Slot slot;
    /// When it gives up `slot`, so that a silent or hung receiver delays no other.
    Instant release_time;
  };

  /// Returns up to `max_count` UDP routes, those to the session's address first.
  std::vector<Route> list_routes(std::size_t max_count) const;
  bool is_backup(const Route& route) const;
  bool has_tcp_uplinks() const;
  /// Gives the session its current routes, and restarts a handshake.
  void update_paths(Instant now);
  void handle_packet(Instant now, const ReceiverPacket& packet);
  void handle_reply(Instant now, Attachment& attachment, Result<AttachReply> reply);
  /// A session that no other connection uses ends, so that a handshake can find another address.
  void handle_refusal(Instant now, Attachment& attachment, const Error& error);
  void end_attachment(Instant now, Attachment& attachment, const Error& error);
  /// Requires a session. See AttachHistory::record_detach.
  void record_detach(const Attachment& attachment) const;
  void end_session(Instant now, const Error& error);

  /// Sends the requests that are due in the session. Returns when it should next be called.
  Instant start_attaches(Instant now);
  /// Returns `now` if it has ended `attachment` instead, and a later time if it must wait for a
  /// slot.
  Instant start_handshake(Instant now, Attachment& attachment);
  void finish_handshake(Instant now, Result<CompletedHandshake> result);
  /// These return when they should next be called.
  Instant check_session(Instant now);
  Instant check_attach_timeouts(Instant now);

  SenderContext& context_;
  ResolvedReceiver receiver_;
  std::vector<Address> addresses_;
  bool have_addresses_changed_ = false;
  std::vector<Attachment*> attachments_;
  bool has_change_ = false;
  bool has_had_session_ = false;
  HandshakeLimiter handshake_limiter_{context_};
  ResponseTimeout response_timeout_;

  /// Both exist only for `Attachment::needs_handshake`.
  std::optional<Handshake> handshake_;
  /// An unanswered handshake whose attachment has ended. An overloaded receiver may have done its
  /// work for it, so the next attachment continues it.
  std::optional<Handshake> suspended_handshake_;
  std::unique_ptr<SenderSession> session_;
  /// These describe `session_`.
  Address session_address_;
  SessionParameters parameters_;
  Instant expiry_time_;
  Instant receive_time_ = Instant::min();
  /// See `expect_answer`.
  Instant answer_due_time_ = kNever;
  Instant detach_time_;
  Instant move_retry_time_ = Instant::min();
  bool is_silent_ = false;
  StoreMonitor store_monitor_;
  ResetDetector reset_detector_;
  BlackHoleDetector black_hole_detector_;
  std::optional<TcpFallback> tcp_fallback_;
  /// Close frames that wait for the next `poll_transmit`.
  TransmitQueue close_packets_;
};

/// Returns how long messages wait at `target`, which has a session, up to kMaxSuspicionTime. A move
/// there gains nothing from a shorter outage, and adds to an overload.
Duration estimate_move_cost(const ReceiverEndpoint& target);

/// Returns the index of the answering receiver that should replace the one at `own_index`: the
/// first with a working store, no lasting wait and another connection of this sender; otherwise the
/// first with a working store; otherwise the first.
std::optional<std::size_t> select_failover_target(std::span<ReceiverEndpoint* const> endpoints,
                                                  std::size_t own_index);

}  // namespace pullwire
