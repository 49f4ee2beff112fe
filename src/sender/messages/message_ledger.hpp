// The life of one connection's messages: acceptance, storage, outcome and acknowledgement.
#pragma once

#include "sender/messages/backlog_meter.hpp"
#include "sender/messages/cancellation_tracker.hpp"
#include "sender/messages/payload_swapper.hpp"
#include "wire/attach.hpp"

namespace pullwire {

/// With a durable outbox, a message is synced before it is sent and an outcome before it is
/// reported, so that no restart can give a message a second outcome. Its SendQueue is then a
/// window of `send_buffer` bytes, and later messages wait on the disk.
class MessageLedger {
 public:
  MessageLedger(Instant now, SenderContext& context, std::uint32_t connection_index,
                const ConnectionConfig& config, RecoveredConnection recovered);

  const std::string& get_name() const { return name_; }
  Priority get_priority() const { return queue_.get_priority(); }
  SendQueue& get_queue() { return queue_; }
  const SendQueue& get_queue() const { return queue_; }
  const RecoveredState& get_recovered_state() const { return recovered_state_; }
  /// Returns the recovered messages whose tags `get_recovered_state` lacks.
  const IntervalSet& get_unlisted_sequences() const { return unlisted_sequences_; }
  SendProgress get_progress() const {
    return {next_sequence_, stored_sequence_, queue_.get_first_sequence()};
  }
  std::uint64_t count_pending_messages() const { return meter_.get_message_count(); }
  const BacklogMeter& get_backlog_meter() const { return meter_; }
  void set_input_backlog(Instant now, const InputBacklog& input) { meter_.set_input(now, input); }
  const std::optional<UniqueId>& get_store_id() const { return store_id_; }
  std::optional<std::uint64_t> get_last_stored_tag() const { return last_stored_tag_; }
  /// See StoredPassedTag. The first is constant.
  std::optional<std::uint64_t> get_recovered_passed_tag() const { return recovered_passed_tag_; }
  std::optional<std::uint64_t> get_passed_tag() const { return passed_tag_; }
  /// It is synced in its order among the messages of all connections.
  void store_passed_tag(Instant now, std::optional<std::uint64_t> tag);

  Status check_capacity(std::uint64_t size);
  Result<MessageId> submit_message(Instant now, SharedPayload payload, const SendOptions& options,
                                   std::uint32_t saved_size = 0);
  /// Returns false if `run` must be applied again, as for a message that is not stored yet.
  bool apply_outcomes(Instant now, const OutcomeRun& run);
  void acknowledge_outcome(Instant now, std::uint64_t sequence);
  bool has_unacknowledged_outcomes() const { return !unacknowledged_.empty(); }
  /// Until `expiry_time`, lets the messages below `end_sequence` enter the window although
  /// unacknowledged outcomes fill it, because a caller that waits for them may acknowledge nothing
  /// meanwhile. Returns whether any of them is only on the disk.
  bool extend_flush(std::uint64_t end_sequence, Instant expiry_time) {
    flush_sequence_ = std::max(flush_sequence_, end_sequence);
    flush_expiry_time_ = expiry_time;
    return get_backlog_scope() == SendBudget::Scope::messages;
  }
  /// Returns whether each accepted message below `end_sequence` has its completion.
  bool is_flushed(std::uint64_t end_sequence) const {
    return !queue_.has_unreported_message(end_sequence) &&
           !backlog_.has_message_below(end_sequence);
  }
  std::uint64_t get_unstored_tag(std::uint64_t sequence) const {
    return unstored_messages_[sequence - stored_sequence_].tag;
  }
  /// Takes back a message that is not stored yet. It is never sent, and gets no completion.
  void withdraw_message(std::uint64_t sequence);
  bool was_withdrawn(std::uint64_t sequence) const { return all_withdrawals_.contains(sequence); }
  /// Returns whether the connection has accepted `id`, in a stream that it still knows.
  bool has_accepted(const MessageId& id) const {
    return id.sequence >= streams_.front().first_sequence && id.sequence < next_sequence_ &&
           get_accepted_id(id.sequence) == id;
  }
  void cancel_message(Instant now, std::uint64_t sequence);
  bool is_cancellation_unsynced(std::uint64_t sequence) const {
    return cancellations_.is_unsynced(sequence);
  }
  /// Returns when it should next be called.
  Instant expire_messages(Instant now);

  /// After a revert of the sender's memory, moves the messages from `first_sequence` to the end of
  /// their stream to a new one, and flags all pending ones. The application keeps seeing the ids
  /// that it was given.
  /// Copies of the outbox that pass the same nonzero `fingerprint` choose the same stream, and so
  /// find each other's receipts. Returns a new instance id.
  UniqueId restart_stream(Instant now, std::uint64_t first_sequence, std::uint32_t fingerprint);
  /// Returns the stream of `sequence`, or the oldest one if that is forgotten.
  const StreamStart& get_stream(std::uint64_t sequence) const;
  /// Returns the sequences of that stream. Those of the last one end at kMaxCounter.
  SequenceRange get_stream_sequences(std::uint64_t sequence) const;
  /// Returns the fingerprint of a message, or 0 if it has none or it was not kept. Returns
  /// nothing until the outbox has read it.
  std::optional<std::uint32_t> request_fingerprint(std::uint64_t sequence);
  void clear_requested_fingerprints() { requested_fingerprints_.clear(); }
  /// A receiver may have other messages with the ids of `sequences`, so their verdicts become
  /// `unknown`, except for the verdict of a message's own cancellation.
  void set_ambiguous_sequences(IntervalSet sequences) {
    ambiguous_sequences_ = std::move(sequences);
  }
  bool is_ambiguous(std::uint64_t sequence) const {
    return ambiguous_sequences_.contains(sequence);
  }
  /// The verdicts of `sequences` come without a matching fingerprint. They count only for messages
  /// that a release without fingerprints has stored.
  void mark_unproven(Interval sequences) { unproven_sequences_.insert(sequences); }
  /// Returns whether the outbox has that stream. Until then the connection must not attach.
  bool is_stream_synced() const { return unsynced_streams_.empty(); }
  /// Returns whether an attach cannot list the stream for new messages.
  bool has_excess_streams() const { return streams_.size() > max_stream_count_; }
  /// Lets attaches omit the finished streams. Call it before the first attach or message.
  void allow_stream_gaps();

  // For the OutboxScheduler.
  void handle_committed_record(Instant now, const OutboxRecord& record);
  /// Follows each commit, also a failed one.
  void finish_commit(Instant now);
  void set_outbox_usage(std::uint64_t usage) { budget_.set_outbox_usage(usage); }
  std::uint64_t get_outbox_share() const { return budget_.get_outbox_share(); }
  /// Returns false if `plan_read` has nothing to do until the ledger sets
  /// `SenderContext::may_need_read`.
  bool may_need_read() const {
    return !backlog_.empty() || queue_.has_unloaded_messages() || !requested_fingerprints_.empty();
  }
  /// Returns the read of the requested fingerprints, or one that would refill the window, if any.
  std::optional<OutboxRead> plan_read();
  void handle_read(Instant now, const OutboxRead& read, const OutboxReadResult& result);
  /// The application has got every `storage_damaged` event so far.
  void acknowledge_damage(Instant now);
  /// Gives an outcome to a message that a closed sender will not store.
  void drop_unstored_message(const StoredMessage& message);
  /// Withdraws a message whose commit is in doubt, and reports `unknown`, unless it was withdrawn.
  void abandon_message(const StoredMessage& message);
  Withdrawal get_withdrawal() const {
    return {name_,
            {streams_.back().stream_id, stored_sequence_},
            doubtful_withdrawals_,
            last_stored_tag_,
            context_.has_increasing_tags,
            passed_tag_};
  }
  bool is_withdrawal_in_doubt(std::uint64_t sequence) const {
    return doubtful_withdrawals_.contains(sequence);
  }

  /// Returns the last value of `store_attach_state`, from this run or an earlier one.
  const std::vector<std::byte>& get_attach_state() const { return attach_state_; }
  /// Replaces the attach state. It is synced no later than anything that is stored after this call.
  void store_attach_state(Instant now, std::vector<std::byte> state);
  /// Returns whether `get_attach_state` would survive a restart; always true without a disk.
  bool is_attach_state_synced() const { return unsynced_attach_state_count_ == 0; }
  /// Stores the sender's name in an outbox that has none. Call it when an attach was accepted.
  void confirm_sender_name(Instant now);

  /// Oldest first, at most kMaxAttachStreams besides those that an attach may omit. The range of
  /// the last one ends at kMaxCounter.
  std::vector<StreamRange> list_streams() const;
  /// Returns the sequences whose outcomes the sender has.
  IntervalSet get_confirmed_sequences() const;
  /// Returns one past the last message that a receiver may have had, from this sender or from a
  /// copy of its outbox.
  std::uint64_t get_exposed_sequence() const;

  // A flag is permanent, and makes every later frame of its message carry `may_repeat`.
  /// Flags those of `sequences` that have been accepted.
  void flag_sequences(const IntervalSet& sequences);
  /// Flags what was accepted until `time` and is stored, or may be after a failed write.
  void flag_stored_messages(Instant time = kNever);
  /// Flags every pending message whose tag is at most `ceiling`, and every such message that is
  /// accepted until the next call. UINT64_MAX flags all, and an empty `ceiling` none.
  void flag_tags_through(std::optional<std::uint64_t> ceiling);

  /// Takes the properties of the receiver that has accepted an attach.
  void set_receiver(Instant now, const UniqueId& store_id, std::uint64_t max_message_size);
  /// Gives an outcome to each message of an outbox in memory.
  void close();

  ConnectionStatistics get_statistics(Instant now) const;

 private:
  MessageId get_message_id(std::uint64_t sequence) const;
  /// Returns the id that `submit_message` returned, which `restart_stream` does not change.
  MessageId get_accepted_id(std::uint64_t sequence) const;
  /// Moves the first message of the backlog to the window, as a cancellation unless `stored` has
  /// its payload. `lost_fingerprint` is that of a message whose record is destroyed, if it is
  /// known.
  void load_message(Instant now, const StoredMessage* stored, std::uint32_t lost_fingerprint = 0);
  /// Returns what counts against the window for the next message to be read.
  SendBudget::Scope get_backlog_scope() const;
  std::uint64_t get_max_read_charge() const;
  /// Returns the first missing payload's sequence, or else the backlog's first one.
  std::uint64_t get_read_sequence() const;
  /// Takes the missing payloads from `result`, and appends the ids of those that it lacks to
  /// `damaged`.
  void reload_payloads(const OutboxRead& read, const OutboxReadResult& result,
                       std::vector<StreamRange>& damaged);
  void queue_message(OutgoingMessage message);
  void answer_message(Instant now, const OutgoingMessage& message, const OutcomeRun& run);
  std::uint32_t get_unstored_size(std::uint64_t sequence) const {
    return unstored_messages_[sequence - stored_sequence_].size;
  }
  void handle_stored_sequence(Instant now, const StoredMessage* message);
  void report_damage(std::vector<StreamRange> ranges);
  void store_damage(Instant now, const std::vector<StreamRange>& ranges);
  void report_outcome(const StoredOutcome& outcome);
  void add_audit_record(const StoredOutcome& outcome);
  void complete_message(const StoredOutcome& outcome);
  void signal_writable();

  SenderContext& context_;
  std::uint32_t connection_index_;
  std::string name_;
  SendBudget budget_;
  /// The backlog starts at the queue's next sequence.
  MessageBacklog backlog_;
  SendQueue queue_;
  BacklogMeter meter_;
  CancellationTracker cancellations_{context_, connection_index_, name_, queue_, budget_};
  PayloadSwapper swapper_{queue_, budget_};
  std::uint64_t next_sequence_;
  std::uint64_t stored_sequence_;
  struct UnstoredMessage {
    std::uint64_t tag = 0;
    std::uint32_t size = 0;
  };
  /// Those from `stored_sequence_` on.
  RingBuffer<UnstoredMessage> unstored_messages_;
  /// The arguments of `extend_flush`.
  std::uint64_t flush_sequence_ = 0;
  Instant flush_expiry_time_;
  std::optional<std::uint64_t> last_stored_tag_;
  std::optional<std::uint64_t> recovered_passed_tag_;
  std::optional<std::uint64_t> passed_tag_ = recovered_passed_tag_;
  /// Those of this run.
  IntervalSet all_withdrawals_;
  /// Withdrawn messages that are in the commit that is out.
  IntervalSet withdrawn_;
  /// Withdrawn messages that a commit may have written, until their cancellations are synced.
  IntervalSet doubtful_withdrawals_;
  /// Withdrawn messages that the latest commit has stored, until `finish_commit`.
  IntervalSet stored_withdrawals_;
  /// The other messages that it has stored, until `finish_commit` reports them.
  std::vector<StreamRange> stored_ranges_;
  /// The charge of the backlog's first message, if a read has shown it.
  std::uint64_t next_read_charge_ = 0;
  /// Oldest first; the last takes new messages.
  std::vector<StreamStart> streams_;
  std::size_t max_stream_count_ = kMaxAttachStreams;
  /// The former ids of the messages that `restart_stream` has moved, oldest first.
  std::vector<StreamRange> moved_ranges_;
  /// The stream starts of the latest `restart_stream` that the outbox has yet to sync, in order.
  std::deque<StreamStart> unsynced_streams_;
  std::uint32_t last_fingerprint_ = 0;
  /// By sequence; empty until it is read.
  std::map<std::uint64_t, std::optional<std::uint32_t>> requested_fingerprints_;
  IntervalSet ambiguous_sequences_;
  IntervalSet unproven_sequences_;
  std::optional<UniqueId> store_id_;
  std::vector<std::byte> attach_state_;
  std::uint32_t unsynced_attach_state_count_ = 0;
  std::optional<std::uint64_t> flagged_tag_ceiling_;
  RecoveredState recovered_state_;
  IntervalSet unlisted_sequences_;
  IntervalSet unacknowledged_;
  /// See StoredDamagedRanges.
  std::vector<StreamRange> damaged_ranges_;
  /// The sequences that this run has reported as damaged.
  IntervalSet reported_damage_;
  ConnectionStatistics statistics_;
};

}  // namespace pullwire
