// What a receiver asks of its receipt store. Each request is one transaction.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "pullwire/receipts.hpp"
#include "store/receipts/receipt_rows.hpp"
#include "wire/attach.hpp"
#include "wire/frames.hpp"

namespace pullwire {

/// The reports of a connection that the receiving application has not acknowledged.
struct PendingReports {
  ConnectionKey key;
  std::optional<RollbackReport> receipts_lost;
  std::optional<RollbackReport> outbox_behind;
  /// The row cannot be read, so nothing else is set.
  bool is_damaged = false;
};

struct AttachOperation {
  ConnectionKey key;
  AttachRequest request;
  /// This receiver's ownership, if it has one. While the store has the same, this receiver has
  /// already decided between the instances, so there is no contest.
  std::optional<Ownership> own_ownership;
  /// Whether `own_ownership` continues if the store still has it. Otherwise the epoch rises.
  bool keeps_ownership = false;
  /// Random. It becomes the owner token, the contest mark or the id of a report, as needed.
  UniqueId random_id;
  /// Whether no other receiver can be running on this store, which makes a contest needless.
  bool is_only_receiver = false;
  /// The contest mark that has stayed for the timeout. If the store still has it, the attach wins.
  std::optional<UniqueId> expired_contest_mark;
  std::optional<UnlistedMessage> unlisted_message;
  /// See ReceiverOptions::transactional.
  bool is_transactional = false;
};

struct AttachResult {
  /// Set if another instance owns the connection. Nothing else was changed or is set.
  std::optional<UniqueId> contest_mark;
  Ownership ownership;
  /// Whether the store knew no earlier owner of the connection or of a listed stream.
  bool is_first_owner = false;
  /// See `follows_unanswered_attach` in receipt_coverage.hpp.
  bool follows_unanswered_attach = false;
  /// The verdicts of the listed sequences that the request does not confirm, ascending.
  std::vector<OutcomeRun> outcomes;
  /// These three are as in AttachReply.
  std::optional<IntervalSet> drained_sequences;
  std::vector<StreamPosition> positions;
  std::optional<RollbackReport> receipts_lost;
  PendingReports pending_reports;
  /// See AttachReply::unlisted_tag.
  std::optional<std::uint64_t> unlisted_tag;
  /// As in AttachReply.
  std::vector<FingerprintRange> fingerprints;
  std::vector<StreamMove> moves;
  std::optional<std::size_t> stale_move_index;
  /// See AttachReply::max_handed_tag.
  std::optional<std::uint64_t> max_handed_tag;
  /// The tag row after the attach. Empty without increasing tags.
  TagRow tags;
  /// The connection of another unnamed outbox, whose ownership this attach has ended.
  std::optional<ConnectionKey> fenced_key;
  /// See AttachReply::group_connections.
  std::vector<std::string> group_connections;
  /// The connection's keys from before its outbox was named. This attach has ended their
  /// ownerships.
  std::vector<ConnectionKey> former_keys;
  /// Whether the attach went on without the damaged row of a stream that it does not list.
  bool has_damaged_stream = false;
  /// The ownership that the store had before this attach, and `ReceiptTransaction::read_lineage`.
  Ownership previous_ownership;
  std::uint64_t lineage = 0;
  /// Those that `outcomes` has as `forgotten` although a later attach may find their verdicts.
  IntervalSet deferred_sequences;
  /// Whether `StreamRow::had_nontransactional_owner` is set for a stream with unconfirmed messages.
  bool had_nontransactional_owner = false;
};

/// The part of a write that concerns one stream. The fields are as in Receipt.
struct StreamWrite {
  struct Entry {
    OutcomeRun run;
    std::optional<std::uint64_t> last_tag;
    std::optional<std::uint64_t> max_tag;
    /// The tags of the messages directly before the last one, ascending by sequence.
    std::vector<std::uint64_t> earlier_tags;
  };

  StreamId stream_id;
  std::uint64_t first_sequence = 0;
  std::uint64_t min_watermark = 0;
  std::uint64_t completed_sequence = 0;
  /// A sequence that already has a verdict keeps it.
  std::vector<Entry> entries;
  /// Sequences whose verdicts, if any, are only read.
  IntervalSet lookups;
  /// Sequences above `completed_sequence` whose outcomes the sender will not lose either.
  IntervalSet synced_sequences;
  /// Those of the messages of `entries`, as arguments of FingerprintChain::add_messages.
  std::vector<std::pair<SequenceRange, MessageFingerprint>> fingerprints;
};

/// Fenced: it changes nothing unless `ownership` and every `min_watermark` hold.
struct WriteOperation {
  ConnectionKey key;
  Ownership ownership;
  std::vector<StreamWrite> streams;
  /// Removes this contest mark, because the owning instance has answered.
  std::optional<UniqueId> refuted_contest_mark;
  /// Ends the ownership after the entries are stored. See AttachReply::drained_sequences.
  std::optional<IntervalSet> drained_sequences;
  /// With `drained_sequences`, raises the epoch by 1 instead of storing them. Another instance then
  /// still needs a contest, also at a receiver of release 0.3.0.
  bool is_transfer = false;
};

struct WriteResult {
  bool is_fenced = false;
  /// The write has changed nothing, because another transaction has its connection. Repeat it with
  /// `write_blocked_receipts`.
  bool is_blocked = false;
  /// For each of `streams`, the verdicts that stand for its entries and lookups.
  std::vector<std::vector<OutcomeRun>> outcomes;
  /// By about how many bytes the rows of those streams have grown.
  std::int64_t row_growth = 0;
};

/// Adds `ranges` to the connection's tag row, and replaces the reservation of `owner_token`. Not
/// fenced.
struct TagOperation {
  ConnectionKey key;
  UniqueId owner_token;
  std::vector<TagRange> ranges;
  std::optional<TagRange> reservation;
};

/// Reads only, takes no lock and waits for none.
struct CheckOperation {
  ConnectionKey key;
  Ownership ownership;
  /// Sequences that had verdicts in the store. If one lacks it now, the result is fenced.
  std::vector<StreamRange> stored_ranges;
  bool needs_tags = false;
  /// The `stored_ranges` of the previous check, if they were others. While the rows have these, the
  /// verdicts that may be in a receipt log are left to the next check, which saves reading the log.
  std::optional<std::vector<StreamRange>> previous_ranges;
};

struct CheckResult {
  bool is_fenced = false;
  std::optional<UniqueId> contest_mark;
  std::uint64_t incarnation = 0;
  /// Empty unless `needs_tags`.
  TagRow tags;
};

/// An application has acknowledged the report `report_id`. Needs no ownership.
struct ReportAcknowledgement {
  ConnectionKey key;
  UniqueId report_id;
  /// Whether it is the sending application's `receipts_lost`.
  bool is_from_sender = false;
};

/// A key occurs at most once in a request. Each result has the index of its operation.
/// The outer error fails the whole request, which may or may not have been committed, and can be
/// repeated. An inner error refuses one attach, which then has changed nothing.
Result<std::vector<Result<AttachResult>>> attach_connections(
    ReceiptStore& store, std::span<const AttachOperation> operations);
Result<std::vector<WriteResult>> write_receipts(ReceiptStore& store,
                                                std::span<const WriteOperation> operations);
/// Like `write_receipts`, but waits longer for the lock of a connection's row.
Result<std::vector<WriteResult>> write_blocked_receipts(ReceiptStore& store,
                                                        std::span<const WriteOperation> operations);
Result<std::vector<CheckResult>> check_ownerships(ReceiptStore& store,
                                                  std::span<const CheckOperation> operations);
/// A key may occur more than once. Each result is the row after its operation, or nothing if the
/// row that the attach created is gone or damaged.
Result<std::vector<std::optional<TagRow>>> write_tags(ReceiptStore& store,
                                                      std::span<const TagOperation> operations);
/// Stores `acknowledgements`, and then returns the reports that are still pending in the store.
Result<std::vector<PendingReports>> exchange_reports(
    ReceiptStore& store, std::span<const ReportAcknowledgement> acknowledgements);
/// Like `exchange_reports`, but lists and returns no report.
Result<std::vector<PendingReports>> store_acknowledgements(
    ReceiptStore& store, std::span<const ReportAcknowledgement> acknowledgements);

}  // namespace pullwire
