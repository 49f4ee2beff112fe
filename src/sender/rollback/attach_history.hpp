// What one connection carries from attach to attach: its owner's token, and its rollback reports.
#pragma once

#include <map>

#include "sender/messages/message_ledger.hpp"
#include "sender/rollback/listed_streams.hpp"
#include "sender/rollback/own_streams.hpp"
#include "sender/rollback/transfer_tracker.hpp"
#include "wire/attach.hpp"

namespace pullwire {

/// Returns whether `reply`, to an attach that listed `streams`, shows messages that the outbox
/// has no record of. An unlisted stream is the outbox's own only if `own_streams` has it, or a
/// listed stream follows it in the store: the attach of that one has compared all before it.
bool is_outbox_behind(const std::vector<StreamRange>& streams, const AttachReply& reply,
                      const OwnStreams& own_streams = {});

/// Writes the attach requests, and decides from each reply which messages may be repeats. A durable
/// outbox keeps its state.
class AttachHistory {
 public:
  /// Reports a stored `outbox_behind` again unless it was acknowledged.
  AttachHistory(Instant now, SenderContext& context, MessageLedger& ledger,
                std::string connection_name);

  /// The caller sets the fields that depend on the receiver.
  AttachRequest make_request(bool is_diagnostic);
  /// Takes the reply to the latest request that was not a diagnostic.
  void apply_reply(Instant now, const AttachReply& reply);
  /// For a tag probe, whose ledger has no earlier stream. Sets `get_missing_tag`, and stores
  /// nothing.
  void apply_probe_reply(const AttachReply& reply);
  /// The connection can transmit nothing without a further attach. If its receiver has fallen
  /// silent, `last_answer_time` is when it last answered, and otherwise `Instant::min()`.
  ///
  /// The sender cannot tell this from a revert of its memory, after which the discarded run has
  /// transmitted any of its messages. Only that receiver, or its drain, can rule it out.
  void record_detach(Instant last_answer_time);
  TransferTracker& get_transfer() { return transfer_; }
  /// Flags the messages that were waiting for a receiver which then fell silent.
  void handle_close();
  /// Call it before the ledger gets `runs`, so that no outcome is synced without its verdict.
  void record_verdicts(Instant now, std::span<const OutcomeRun> runs);
  /// Returns whether a further attach must take an `outbox_behind` to the receipt store.
  bool has_unstored_report() const { return state_.outbox_behind && !state_.is_report_stored; }

  /// Returns whether the outbox has synced every `outbox_behind`, and each change of the store or
  /// to an owner without transactions. Until then nothing may be transmitted: a receipt would
  /// remove the evidence from the store, and a restart would take a missing receipt for a proof.
  bool check_report_synced() {
    has_unsynced_report_ &= !ledger_.is_attach_state_synced();
    return !has_unsynced_report_;
  }
  /// Returns whether the latest request had no room for confirmed ranges that a further attach
  /// must now bring to the receiver.
  bool has_omitted_ranges() const {
    return ledger_.get_progress().completed_sequence >= omitted_sequence_;
  }
  /// Adds to the ledger's ambiguous sequences, and stores them: a later attach must not take the
  /// outcome of one for a proof. `check_report_synced` also waits for that record.
  void add_ambiguous_sequences(Instant now, const IntervalSet& sequences);
  bool can_add_move() const { return state_.moves.size() < kMaxPendingMoveCount; }
  /// Stores a move that follows from the latest reply. Call it before the ledger makes the move.
  /// Each request has it until its messages are completed.
  void add_move(Instant now, const StreamMove& move, std::uint64_t end_sequence,
                const UniqueId& instance_id);
  /// Returns an element of the latest request's `moves`, or null.
  const PendingMove* find_requested_move(std::size_t index) const;
  /// Stores that a pending move also follows from the latest reply.
  void renew_move(Instant now, const StreamMove& move, const UniqueId& instance_id);
  /// Has the next requests ask for the verdict `forgotten` for `sequences`. Returns whether the
  /// latest one has already done so.
  bool abandon_sequences(const IntervalSet& sequences);
  bool is_abandoned(std::uint64_t sequence) const {
    return abandoned_sequences_.contains(sequence);
  }
  /// Returns one past the last message that a receiver with an earlier store, or an earlier
  /// state of this one, may have had.
  std::uint64_t get_former_store_end() const { return state_.former_store_end; }
  bool has_reply() const { return answered_attach_number_ != 0; }
  /// Makes the next attach a first one, whose reply is checked for `outbox_behind`. Requires that
  /// the outbox has synced every outcome by then.
  void restart_attaches() { answered_attach_number_ = 0; }
  std::uint64_t get_attach_number() const { return attach_number_; }
  void skip_attach_numbers(std::uint64_t count) { attach_number_ += count; }

  /// Returns whether tags tell the messages that may be resubmissions.
  bool flags_resubmissions() const;
  const std::optional<std::uint64_t>& get_tag_ceiling() const { return state_.tag_ceiling; }
  /// From now on, the ledger flags the messages whose tags are at most the highest ceiling so far.
  void raise_tag_ceiling(Instant now, std::optional<std::uint64_t> ceiling);

  /// The highest ConnectionStatusFrame::lease_extension that a receiver may still rely on.
  Duration get_lease_extension() const { return state_.lease_extension; }
  void store_lease_extension(Instant now, Duration extension);

  /// The record is an encoded GroupRecord.
  const std::vector<std::byte>& get_group_record() const { return state_.group_record; }
  const std::string& get_group_name() const { return group_name_; }
  void join_group(Instant now, std::string group_name, std::vector<std::byte> record);
  void store_group_record(Instant now, std::vector<std::byte> record);
  /// See AttachRequest::is_group_assumed.
  void mark_group_assumed() { is_group_assumed_ = true; }
  /// Like `join_group` and `mark_group_assumed`, but stores nothing.
  void assume_group(std::string group_name) {
    group_name_ = std::move(group_name);
    mark_group_assumed();
  }
  void confirm_group() { is_group_assumed_ = false; }
  /// Returns the highest tag of this connection that the outbox has lacked.
  const std::optional<std::uint64_t>& get_missing_tag() const { return state_.missing_tag; }
  /// Returns, once, the `AttachReply::group_connections` of the latest reply that had any.
  std::vector<std::string> take_group_connections() {
    return std::exchange(group_connections_, {});
  }
  bool has_group_connections() const { return !group_connections_.empty(); }
  /// Returns the record in the attach state of a connection that is not open.
  static std::vector<std::byte> read_group_record(std::span<const std::byte> attach_state) {
    return decode_state(attach_state).group_record;
  }

  static std::optional<std::uint64_t> read_missing_tag(std::span<const std::byte> attach_state) {
    return decode_state(attach_state).missing_tag;
  }

  /// Returns whether that connection has ever reported `outbox_behind`.
  static bool was_behind(std::span<const std::byte> attach_state) {
    return decode_state(attach_state).outbox_behind.has_value();
  }

  /// The application has taken every event so far.
  void mark_reports_seen();
  /// Acknowledges the reports that were seen. Returns whether there was one.
  bool acknowledge_reports(Instant now);
  /// Takes back the acknowledgement of an `outbox_behind` that flags messages, unless the wall
  /// clock was before `data_time` at that report. Returns whether it is unacknowledged then.
  bool reopen_report(Instant now, std::chrono::system_clock::time_point data_time);
  bool is_loss_acknowledged(const AttachReply& reply) const {
    return reply.receipts_lost && reply.receipts_lost->id == state_.acknowledged_loss_id;
  }

 private:
  struct State {
    std::optional<UniqueId> owner_token;
    /// From the same reply. Release 0.3.0 stored none.
    std::optional<std::uint64_t> transactional_epoch;
    /// One past the last message that an earlier owner may have had without transactions, or with
    /// another store.
    std::uint64_t uncovered_end = 0;
    std::optional<UniqueId> acknowledged_loss_id;
    /// The latest one, whether the receipt store has it, and whether it was acknowledged.
    std::optional<RollbackReport> outbox_behind;
    bool is_report_stored = false;
    bool is_report_acknowledged = false;
    /// The wall clock when it was raised, as microseconds since 1970, or 0.
    std::uint64_t report_time = 0;
    /// Whether it was raised without an outbox name, and no attach has had a name since.
    bool has_unnamed_report = false;
    /// Whether it was raised under a name for the streams of an unnamed outbox.
    bool has_withheld_tags = false;
    /// The highest tag that may have taken effect without the outbox knowing.
    std::optional<std::uint64_t> tag_ceiling;
    /// Unlike `tag_ceiling`, it has no tag of another connection.
    std::optional<std::uint64_t> missing_tag;
    std::vector<std::byte> group_record;
    /// The settled ends that an `outbox_behind` has reported and the outbox lacks, the latest last.
    std::vector<MessageId> reported_ends;
    ListedStreams listed_streams;
    OwnStreams own_streams;
    /// Of the streams in `outbox_behind`, until it is acknowledged.
    std::map<StreamId, FurtherTags> further_tags;
    VerdictSummary verdicts{.first_sequence = kMaxCounter};
    Duration lease_extension{};
    IntervalSet ambiguous_sequences;
    std::vector<PendingMove> moves;
    std::uint64_t former_store_end = 0;
  };

  static State decode_state(std::span<const std::byte> bytes);
  std::vector<std::byte> encode_state() const;
  void store_state(Instant now) { ledger_.store_attach_state(now, encode_state()); }
  /// Returns whether it has changed the summary.
  bool add_verdict(SequenceRange sequences, Verdict verdict);
  /// Drops the ambiguous sequences of finished streams, and joins the other completed ones.
  void compact_ambiguous_sequences();
  /// The new store may have other messages with the ids that the former one has had.
  void record_store_change(Instant now);
  /// Call it before the ledger takes the store id of `reply`.
  void record_owner_kind(const AttachReply& reply);
  void flag_possible_repeats(Instant now, const AttachReply& reply);
  bool is_reported(const StreamPosition& position) const;
  /// A name separates the outbox's streams from other outboxes', so `reply` may show some that
  /// preceded those of a full report. They belong to the same restore, and count as reported.
  void record_earlier_streams(const AttachReply& reply);
  /// Raises `outbox_behind` if `reply` shows that the outbox lacks more than was reported.
  void compare_positions(Instant now, AttachReply reply);
  void record_outbox_behind(const AttachReply& reply);
  void report_outbox_behind();

  SenderContext& context_;
  MessageLedger& ledger_;
  std::string connection_name_;
  std::string group_name_;
  bool is_group_assumed_ = false;
  std::vector<std::string> group_connections_;
  State state_;
  /// Whether the connection's last attach was made by a release without owner tokens.
  bool is_migrated_;
  /// One past the last message of the earlier starts.
  std::uint64_t recovered_end_;
  /// Both clocks at the construction.
  Instant start_time_;
  std::chrono::system_clock::time_point wall_start_time_;
  std::uint64_t attach_number_ = 0;
  /// As in AttachRequest.
  std::uint64_t answered_attach_number_ = 0;
  /// One past the last message that was accepted before the latest detach.
  std::uint64_t detached_end_ = 0;
  /// The highest argument of `record_detach` since the latest reply.
  Instant last_answer_time_ = Instant::min();
  /// One past the last pending message that the receiver of the latest reply had acked at a detach.
  std::uint64_t acked_end_ = 0;
  bool has_unsynced_report_ = false;
  IntervalSet abandoned_sequences_;
  TransferTracker transfer_;
  /// The latest request that was not a diagnostic.
  AttachRequest request_;
  /// The end of its last confirmed range, if it had no room for further ones.
  std::uint64_t omitted_sequence_ = UINT64_MAX;
  /// The latest `receipts_lost` that became an event, and the reports that the application has
  /// seen.
  std::optional<UniqueId> reported_loss_id_;
  std::optional<UniqueId> seen_loss_id_;
  std::optional<UniqueId> seen_outbox_behind_id_;
};

}  // namespace pullwire
