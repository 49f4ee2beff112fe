// One attached connection at the receiver: its messages from admission to their outcomes.
#pragma once

#include "base/scoped_count.hpp"
#include "receiver/ownership/attach_queue.hpp"
#include "receiver/session/admission.hpp"
#include "receiver/session/outcome_log.hpp"
#include "receiver/session/outcome_timer.hpp"

namespace pullwire {

class ReceiverSession;

/// Owned by its session. Registers itself with its sender and its record for as long as it exists.
class ReceiverConnection {
 public:
  ReceiverConnection(Instant now, ShardContext& context, ReceiverSession& session, ConnectionId id,
                     const AttachRequest& request, AcceptedAttach& accepted);
  ~ReceiverConnection();
  ReceiverConnection(const ReceiverConnection&) = delete;
  ReceiverConnection& operator=(const ReceiverConnection&) = delete;

  ConnectionId get_id() const { return id_; }
  ReceiverSession& get_session() const { return session_; }
  const ConnectionKey& get_key() const { return record_->get_source().key; }
  const FencedMessages::Attachment& get_attachment() const { return attachment_; }
  Admission& get_admission() { return admission_; }
  OutcomeLog& get_outcome_log() { return outcome_log_; }
  /// Returns the size of the oldest incomplete message, or 0.
  std::uint64_t get_oldest_size() const { return reassembly_.get_oldest_size(); }
  std::optional<std::uint64_t> find_oldest_partial() const {
    return reassembly_.find_oldest_partial();
  }
  bool has_gap_before(std::uint64_t sequence) const { return reassembly_.has_gap_before(sequence); }
  /// See Demand::pending_bytes.
  std::uint64_t get_pending_bytes() const {
    return status_.backlog.byte_count + status_.backlog.blocked_bytes;
  }
  bool has_durable_outbox() const { return has_durable_outbox_; }
  std::uint64_t get_admitted_sequence() const { return reassembly_.get_admitted_sequence(); }
  std::uint64_t get_received_bytes() const { return reassembly_.get_received_bytes(); }

  /// These take the connection's frames from its session. An error ends the session.
  Status handle_status(Instant now, const StatusFrame& session_status,
                       const ConnectionStatusFrame& status);
  void handle_waiting_list(Instant now, const WaitingFrame& frame);
  void handle_cancellation(Instant now, CancelFrame frame);
  /// `sender_start_time` is the zero of the frame's deadline, as a boot time.
  Status handle_data(Instant now, Instant sender_start_time, const DataFrame& frame);
  /// If `status` acknowledges the timed outcome run, returns a time before that run was sent.
  std::optional<Instant> take_acknowledged_time(const ConnectionStatusFrame& status);
  /// If `status` echoes the latest `pull_again`, returns the boot time of that call.
  std::optional<Instant> take_echoed_pull_time(const ConnectionStatusFrame& status);
  /// Invalidates the deadlines that have arrived until `time`.
  void record_clock_stop(Instant time);
  /// Until `expiry`, the sender cannot have moved to a receiver with another store.
  /// `earliest_arrival` is when the status would have arrived with the session's shortest delay.
  /// `extension` applies to a sender with one address, and may be negative.
  void extend_lease(Instant expiry, Instant earliest_arrival, Duration extension);
  /// Returns whether the sender has all outcomes of an attach that has deferred others.
  bool needs_further_attach() const { return status_.outcome_index >= reattach_outcome_index_; }
  /// The last call before the connection is destroyed, whichever end has detached it.
  void handle_detach(Instant now, const Error& error);

  /// Takes a verdict that the store has.
  void report_outcome(Instant now, OutcomeRun run);
  /// Has the sender transmit `sequences` again, which were complete and have been dropped.
  void pull_again(Instant now, const IntervalSet& sequences);
  void deliver_complete_messages() { reassembly_.deliver_complete_messages(); }
  /// Takes `sequences` for received, because they have verdicts.
  FingerprintChain& get_history() { return reassembly_.get_history(); }
  void skip_messages(SequenceRange sequences) { reassembly_.skip_messages(sequences); }
  /// Drops all incomplete messages; a live sender sends them again.
  void revoke_window(Instant now);
  /// Returns the window, which the sender is about to be told.
  /// Returns false for an idle connection that has had its window since its latest status.
  bool needs_window() const {
    return has_new_input_ || status_.limiter != Limiter::none || outcome_log_.size() != 0 ||
           admission_.is_window_outdated();
  }
  ConnectionWindowFrame make_window(Instant now);
  bool has_waiting_unordered() const { return status_.has_waiting_unordered; }

  /// Adds the longest wait since the previous call to the shard's DelayReport. See
  /// `SessionCredit::is_congested`.
  void report_wait(Instant now, bool is_congested);

  ConnectionStatistics get_statistics(Instant now) const;

 private:
  /// A reverted sender can take the ack of its discarded run's packet for that of its own, and then
  /// never retransmits it. Revokes the window if the latest statuses show that.
  void check_false_ack(Instant now);
  /// See ConnectionWindowFrame::is_throttled.
  bool is_throttled(Instant now) const;
  /// Returns the first sequence that the sender may not use yet.
  std::uint64_t get_end_sequence() const;
  /// Returns the first sequence whose entry in a waiting list is ignored.
  std::uint64_t get_admission_end() const;
  void append_outcome(OutcomeRun run);
  /// Lets the store drop the replies and rejections that the sender has synced.
  void handle_synced_outcomes(std::uint64_t synced_index, std::uint64_t completed_sequence);
  /// Lets the FencedMessages of the previous attach arrive again. The sender must be transmitting.
  void restore_messages(Instant now);
  void count_sender_entries(Instant now, std::size_t frame_count);

  ShardContext& context_;
  const ScopedCount attached_count_{context_.attached_connection_count};
  ReceiverSession& session_;
  SenderRecord& sender_;
  const std::shared_ptr<ConnectionRecord> record_;
  ConnectionId id_;
  const bool has_durable_outbox_;
  const FencedMessages::Attachment attachment_;
  /// Whether a status or data has arrived since the latest window.
  bool has_new_input_ = true;
  bool has_fenced_messages_;
  /// The `receipts_lost` report of the attach reply, until the sender acknowledges it.
  std::optional<UniqueId> loss_report_id_;
  /// The sequences that the sender has confirmed or that are in the outcome log.
  IntervalSet reported_;
  std::uint64_t reported_count_;
  /// The stored size of each rejection that the sender has not completed, and their sum.
  std::map<std::uint64_t, std::size_t> rejection_sizes_;
  std::size_t rejection_bytes_ = 0;
  Reassembly reassembly_;
  Admission admission_;
  OutcomeLog outcome_log_;
  OutcomeTimer outcome_timer_;
  /// The attach, or the latest time at which the application throttled the connection.
  Instant wait_start_time_;
  std::uint64_t reattach_outcome_index_ = UINT64_MAX;
  /// No run from `timed_outcome_index_` on was sent before `timed_outcome_time_`.
  std::uint64_t timed_outcome_index_ = 0;
  std::optional<Instant> timed_outcome_time_;
  /// The window epoch of the latest `pull_again`, and its boot time until the sender echoes it.
  std::uint64_t timed_epoch_ = 0;
  std::optional<Instant> timed_pull_time_;

  /// The newest status, its number and its arrival.
  ConnectionStatusFrame status_;
  std::uint64_t status_number_ = 0;
  Instant status_time_;
  /// Since when the sender has waited for the outcome of a message that is incomplete here.
  std::optional<Instant> false_ack_time_;
  /// The earliest time at which the status of the latest packet may have been sent.
  Instant status_send_time_;
  std::uint64_t completed_sequence_;
  /// The later sequences whose outcomes the sender has synced, and how many replies and rejections
  /// among them the store has not been told of.
  IntervalSet synced_;
  std::size_t unwritten_synced_count_ = 0;
};

}  // namespace pullwire
