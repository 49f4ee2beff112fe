// The rows of a receipt store, their keys and their encoding. docs/contributors/storage-formats.md
// has the format.
#pragma once

#include <variant>

#include "store/receipts/fingerprint_chain.hpp"
#include "store/receipts/stream_receipts.hpp"
#include "store/receipts/tag_ranges.hpp"
#include "wire/attach.hpp"
#include "wire/gateway_report.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {

/// The first byte of a key. The values are stored and must not change.
enum class RowKind : char {
  member_load = 'a',
  gateway = 'b',
  connection = 'c',
  attempts = 'e',
  fingerprint_page = 'f',
  members = 'g',
  horizon = 'h',
  index = 'i',
  log = 'l',
  contest = 'm',
  reply_page = 'p',
  report = 'r',
  stream = 's',
  tags = 't',
  verdict_page = 'w',
};

/// The value of this row is PEM text, and not for `decode_row`. See RevocationStore.
inline constexpr const char* kRevocationRowKey = "v";

/// A message that an application has had, without a verdict, when an outbox attached that lacks it.
struct UnlistedMessage {
  MessageId id;
  /// The highest tag of all such messages.
  std::uint64_t max_tag = 0;
};

/// Changes only at an attach, a contest, a drain or the checkout of a new stream. Every write locks
/// it.
struct ConnectionRow {
  Ownership ownership;
  UniqueId instance_id;
  std::uint64_t attach_number = 0;
  /// Of the last accepted attach. See `make_attach_id`.
  UniqueId attach_id;
  std::optional<UniqueId> contest_mark;
  /// Set once `ownership` has ended in a drain.
  std::optional<IntervalSet> drained_sequences;
  /// The last `outbox_behind` report that was stored.
  std::optional<UniqueId> outbox_behind_id;
  /// Kept until an outbox lists it, or has synced its report.
  std::optional<UnlistedMessage> unlisted_message;
  /// As in the last accepted attach. Release 0.2.0 stored none, so a row without one may belong to
  /// any group.
  std::optional<std::string> group_name;
  /// Includes all of its streams that have a Checkout. Ascending.
  std::vector<StreamId> checked_out_streams;
  /// Orders the rows of one group among the unnamed outboxes of a sender. 0 in release 0.2.0.
  std::uint64_t creation_index = 0;
  /// Whether the outbox has synced an `outbox_behind` that an attach of this row has caused.
  bool has_reported_behind = false;
  /// The most recent one is the last.
  std::vector<FormerGroupTag> former_groups;
};

struct StoredReply {
  std::uint64_t sequence = 0;
  std::string bytes;
};

/// Written once, and deleted when the sender has stored all of its replies.
struct ReplyPageRow {
  std::vector<StoredReply> replies;
};

/// See StreamReplies.
struct ReplyIndex {
  ReplyPageRow recent;
  /// The smallest range around each page's sequences.
  std::vector<SequenceRange> pages;
  /// Contains every sequence whose reply was dropped.
  IntervalSet dropped;

  bool is_unused() const { return recent.replies.empty() && pages.empty() && dropped.empty(); }
};

/// What a stream had before its instance returned and so raised its index. The return alone adds no
/// message that another outbox could lack.
struct FormerPosition {
  std::uint64_t index = 0;
  std::uint64_t settled_end = 0;
};

/// A PendingMove that the row of its former stream has taken.
struct RecordedMove {
  std::uint64_t sequence = 0;
  std::uint32_t fingerprint = 0;
  UniqueId instance_id;
  std::uint64_t attach_number = 0;
};

/// A receipt log may have claims of the stream that its row lacks.
struct Checkout {
  UniqueId log_id;
  /// The claims follow the entry with this index.
  std::uint64_t index = 0;
  /// The lock of this connection ends the checkout.
  ConnectionKey connection;
};

/// Exists as long as its receipt log does.
struct LogRow {
  /// The earlier entries are folded.
  std::uint64_t first_index = 0;
};

/// Created by the first accepted attach that lists the stream, or that has a move out of it.
struct StreamRow {
  /// Returns StreamPosition::index.
  std::uint64_t get_position_index() const {
    return former_position && former_position->settled_end == receipts.settled_end
               ? former_position->index
               : index;
  }

  /// Empty if an earlier release stored the stream under several names.
  std::string sender_name;
  /// Empty until an attach lists the stream.
  std::string outbox_name;
  /// Follows the order in which the outbox lists its streams, whichever gets a receipt first.
  /// 0 while the row has only `moves`.
  std::uint64_t index = 0;
  /// No earlier release has evicted a receipt at or above this sequence.
  std::uint64_t trusted_sequence = kMaxCounter;
  StreamReceipts receipts;
  ReplyIndex replies;
  std::optional<FormerPosition> former_position;
  /// Of the messages that were consumed or rejected.
  FingerprintChain fingerprints;
  /// The latest sequences that got the verdict `forgotten` while they were pending at a sender, as
  /// by a withdrawal. Another copy of the outbox may have had their true verdicts before a restore.
  IntervalSet undecided_sequences;
  /// Oldest first. None is ever removed, not even by a purge.
  std::vector<RecordedMove> moves;
  std::optional<Checkout> checkout;
  /// Whether a receiver without transactions has attached with the stream, or one of which the
  /// store has no record. One of its hand-overs may then have had an effect without a receipt here.
  bool had_nontransactional_owner = false;

  void add_undecided_sequences(const IntervalSet& sequences) {
    for (const Interval& range : sequences) {
      undecided_sequences.insert(range);
    }
    if (const std::size_t count = undecided_sequences.size(); count > kMaxSummaryRangeCount) {
      undecided_sequences.erase(
          {0, undecided_sequences.begin()[count - kMaxSummaryRangeCount].begin});
    }
  }
};

/// Trimmed verdicts of consecutive sequences. Written once.
struct VerdictPageRow {
  std::vector<OutcomeRun> runs;
};

/// Runs that were trimmed from `StreamRow::fingerprints`. Written once.
struct FingerprintPageRow {
  FingerprintChain fingerprints;
};

/// Has only a key, which orders a stream among the latest ones. Created when a first message is
/// consumed or rejected, so that starts without one displace no stream.
struct IndexRow {};

/// Exists while one of the applications has not acknowledged a report.
struct ReportRow {
  ConnectionKey key;
  std::optional<RollbackReport> sender_loss;
  std::optional<RollbackReport> receiver_loss;
  std::optional<RollbackReport> outbox_behind;

  bool is_empty() const { return !sender_loss && !receiver_loss && !outbox_behind; }
};

/// What an earlier release left of the streams of one sender name that it evicted. Never changes.
struct HorizonRow {
  /// None of them had a verdict at or above this sequence.
  std::uint64_t end_sequence = 0;
  /// None of their ids had a later start time.
  std::uint64_t start_tick = 0;
};

/// The store has at most one. See ContestState.
struct ContestRow {
  UniqueId latest_mark;
};

/// One hand-over of a suspect. See SuspectIsolator.
struct DeliveryAttempt {
  MessageId message_id;
  /// These two identify the attempt.
  UniqueId owner_token;
  std::uint64_t attempt_number = 0;
  bool operator==(const DeliveryAttempt&) const = default;
};

struct StoredAttempt {
  DeliveryAttempt attempt;
  /// As in ApplicationTraits.
  std::string receiver_identity;
  /// Set by a later process of that receiver. Until then, its process may only be slow or cut off.
  bool has_process_ended = false;
};

/// The store has at most one.
struct AttemptRow {
  /// The unfinished ones, the oldest first.
  std::vector<StoredAttempt> attempts;
};

struct GroupList {
  std::string group_name;
  MemberList list;
  /// The members that have added themselves, and so keep their own addresses current.
  std::vector<std::string> joined_names;
  bool operator==(const GroupList&) const = default;
};

/// The store has at most one, so that a receiver reads one row whatever groups its senders name.
struct MemberRow {
  /// Ascending by name. No list is empty.
  std::vector<GroupList> groups;
  bool operator==(const MemberRow&) const = default;
};

/// What one shard of a listed member carries.
struct MemberLoadRow {
  /// Identifies the receiver among those that have, or had, the member's certificate.
  WallTime start_time;
  WallTime report_time;
  std::uint64_t connection_count = 0;
};

/// The latest report of one outbox. The times are by the clocks of receivers.
struct GatewayRow {
  std::string receiver_name;
  WallTime first_contact_time;
  WallTime contact_time;
  bool has_durable_outbox = false;
  GatewayReport report;
};

/// `std::monostate` stands for a row that does not exist.
using RowContent =
    std::variant<std::monostate, ConnectionRow, StreamRow, IndexRow, ReportRow, HorizonRow,
                 ReplyPageRow, TagRow, VerdictPageRow, FingerprintPageRow, ContestRow, LogRow,
                 MemberRow, MemberLoadRow, GatewayRow, AttemptRow>;

/// For a connection row or a report row.
std::string make_row_key(RowKind kind, const ConnectionKey& key);
/// Returns the prefix of the connection rows of the outbox of `key`.
std::string make_outbox_prefix(const ConnectionKey& key);
/// Returns the prefix of the connection rows of all unnamed outboxes of the sender. Requires that
/// the outbox of `key` is one.
std::string make_unnamed_prefix(const ConnectionKey& key);
/// The key of a horizon row, and the prefix of a sender's connection, index and report rows.
std::string make_sender_key(RowKind kind, std::string_view sender_name);
std::string make_stream_key(const StreamId& stream_id);
std::string make_log_key(const UniqueId& log_id);
std::string make_gateway_key(std::string_view sender_name, std::string_view outbox_name);
std::string make_load_key(std::string_view receiver_name, WallTime start_time,
                          std::uint32_t shard_index);
std::string make_reply_key(const StreamId& stream_id, std::uint64_t first_sequence);
/// The keys of one stream sort by `end_sequence`.
std::string make_verdict_key(const StreamId& stream_id, std::uint64_t end_sequence);
/// The keys of one stream sort by `end_sequence`.
std::string make_fingerprint_key(const StreamId& stream_id, std::uint64_t end_sequence);
/// All unnamed outboxes share a tag row.
std::string make_tag_key(const ConnectionKey& key);
/// Returns the key of the tag row that covers the stream of an index row.
std::string convert_to_tag_key(std::string_view index_key);
/// Returns the prefix of the index rows that an attach of `key` reads. All unnamed outboxes share
/// it. Migrated streams have an empty outbox name and connection name.
std::string make_index_prefix(const ConnectionKey& key);
/// Keys with one prefix sort by descending `index`.
std::string make_index_key(const ConnectionKey& key, std::uint64_t index,
                           const StreamId& stream_id);
/// Takes the key of a stream row or an index row. That of a log row gives the log's id.
StreamId get_key_stream_id(std::string_view key);
/// Takes the key of a connection row, or that of a gateway row, which has no connection name.
ConnectionKey decode_connection_key(std::string_view key);
/// Takes the key of a verdict page.
std::uint64_t get_key_end_sequence(std::string_view key);
RowRange make_prefix_range(const std::string& prefix, std::size_t max_count);

/// The value is empty for `std::monostate`.
StoredRow encode_row(std::string key, std::uint64_t version, const RowContent& content);
/// Returns nothing if the row is damaged. The checksum covers `key` and the version too.
std::optional<RowContent> decode_row(std::string_view key, const StoredRow& row);
/// Returns the checksum that ends a value, after `body`.
std::uint32_t compute_checksum(std::string_view key, std::uint64_t version, std::string_view body);

}  // namespace pullwire
