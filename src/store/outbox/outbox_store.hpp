// The interface between the sender's protocol core and a durable outbox.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/interval_set.hpp"
#include "pullwire/outbox.hpp"

namespace pullwire {

/// The least that a message counts against `send_buffer` and `Outbox::max_size`, and what its
/// outcome counts against `send_buffer`.
inline constexpr std::uint64_t kMinMessageCharge = 256;

constexpr std::uint64_t get_message_charge(std::uint64_t size) {
  return std::max(size, kMinMessageCharge);
}

/// Sequence numbers of one connection continue across its streams.
///
/// A stream covers those from its `first_sequence` up to the next stream's.
struct StreamStart {
  StreamId stream_id;
  std::uint64_t first_sequence = 0;
  bool operator==(const StreamStart&) const = default;
};

struct StoredMessage {
  std::uint64_t sequence = 0;
  std::uint64_t tag = 0;
  bool is_ordered = true;
  SharedPayload payload;
  /// The stored payload failed its checksum, and `payload` is empty.
  bool is_damaged = false;
  /// `payload` ends with headers.
  bool has_headers = false;
  /// Microseconds since the Unix epoch; 0 is never.
  std::uint64_t expiry_time = 0;
  /// Set only by a read, which then leaves `payload` empty.
  Cancellation cancellation = Cancellation::none;
  /// Used only by a commit, which then does not lower `last_stored_tag` to `tag`.
  bool keeps_higher_tag = false;
  /// See MessageFingerprint::value. 0 if an earlier release stored the message.
  std::uint32_t fingerprint = 0;
  /// On the OutboxClock. 0 if an earlier release stored the message.
  std::uint64_t submit_time = 0;
  /// Set only by a read that leaves `payload` empty: the size that was stored.
  std::uint32_t omitted_size = 0;
  /// As in DataFrame.
  std::uint32_t saved_size = 0;

  std::uint32_t get_original_size() const {
    return static_cast<std::uint32_t>(payload.bytes.size()) + omitted_size + saved_size;
  }
};

/// Replaces the StoredMessage with the same sequence.
struct StoredOutcome {
  std::uint64_t sequence = 0;
  std::uint64_t tag = 0;
  Outcome outcome = Outcome::unknown;
  std::uint32_t rejection_code = 0;
  std::string rejection_reason;
  /// The application does not get this outcome, so it counts as acknowledged.
  bool is_silent = false;
  std::string reply;
  bool is_reply_dropped = false;
  Cancellation cancellation = Cancellation::none;
};

/// Deletes the StoredOutcome with the same sequence.
struct StoredAcknowledgement {
  std::uint64_t sequence = 0;
};

/// Deletes the pending messages among `sequences`. Each stays pending as a cancellation, because
/// its receiver must be told to skip it. It may take the place of a message that was never stored.
struct StoredCancellation {
  SequenceRange sequences;
};

/// Marks stored messages as never to be sent again. They stay pending, and get completions.
struct StoredCancelRequest {
  SequenceRange sequences;
  Cancellation cause = Cancellation::requested;
};

/// Replaces the tag of the last stored message, which has been cancelled.
struct StoredLastTag {
  std::optional<std::uint64_t> tag;
};

/// The lowest tag that the messages of this connection's priority have passed while a message of
/// the other priority with that tag had been refused, so that the application may still have to
/// send it. Replaces the previous one.
struct StoredPassedTag {
  std::optional<std::uint64_t> tag;
};

/// The receipt store that the connection last attached to.
struct StoredReceiptStoreId {
  UniqueId id;
};

/// State of the attach protocol, which the outbox does not interpret. Replaces the previous one.
struct StoredAttachState {
  std::vector<std::byte> bytes;
};

/// The member list of a group, kept with its lane 0. The outbox does not interpret it. Replaces the
/// previous one. Unlike the attach state, no later commit restates it.
struct StoredMemberList {
  std::vector<std::byte> bytes;
};

/// The names under which the whole outbox is used. Its record belongs to no connection.
struct OutboxNames {
  /// Empty in an outbox of log format 1 or 2, until a receiver has accepted an attach.
  std::string sender_name;
  /// Empty for an unnamed outbox.
  std::string outbox_name;
  bool operator==(const OutboxNames&) const = default;
};

/// Describes damage that the application has not heard of; empty if there is none. Its record
/// belongs to no connection.
struct StoredDamageReport {
  std::string text;
};

/// The messages of a connection that damage has destroyed, until the application has heard of them.
/// Replaces the previous one.
struct StoredDamagedRanges {
  std::vector<StreamRange> ranges;
};

/// Relates the OutboxClock to the wall clock. Without this record they are equal. It belongs to no
/// connection, and replaces the previous one. All times are in microseconds.
struct StoredClock {
  std::uint64_t time = 0;
  std::uint64_t wall_time = 0;
  /// The messages without a `submit_time` were submitted before this. 0 if it is not known yet.
  std::uint64_t legacy_submit_time = 0;
};

struct OutboxIdentity {
  /// Drawn when the outbox was created; copies of it have the same.
  UniqueId log_id;
  OutboxNames names;
};

/// A StreamStart precedes its stream's first message, and messages come in sequence order.
struct OutboxRecord {
  std::string connection_name;
  std::variant<StreamStart, StoredMessage, StoredOutcome, StoredAcknowledgement, StoredCancellation,
               StoredLastTag, StoredReceiptStoreId, StoredAttachState, OutboxNames,
               StoredDamageReport, StoredCancelRequest, StoredDamagedRanges, StoredClock,
               StoredMemberList, StoredPassedTag>
      change;
};

/// How many streams an outbox remembers that have neither a message nor an outcome left.
inline constexpr std::size_t kFinishedStreamCount = 8;

/// Describes the pending messages of a connection. The times are as in StoredMessage.
struct StoredBacklog {
  std::uint64_t byte_count = 0;
  std::uint64_t first_submit_time = 0;
  std::uint64_t last_submit_time = 0;
};

struct RecoveredConnection {
  /// Oldest first, each with at least one sequence: every stream from the oldest one with a
  /// message or an outcome, and up to kFinishedStreamCount before that one.
  std::vector<StreamStart> streams;
  /// One past the last message ever stored.
  std::uint64_t next_sequence = 0;
  std::optional<std::uint64_t> last_stored_tag;
  std::optional<UniqueId> receipt_store_id;
  std::vector<std::byte> attach_state;
  /// The sequences without an outcome: messages, which stay on the disk, and cancellations.
  IntervalSet pending_messages;
  IntervalSet cancellations;
  /// The tags of `pending_messages`, unless they are too many to be read while opening.
  std::optional<std::vector<std::uint64_t>> pending_tags;
  /// In sequence order.
  std::vector<StoredOutcome> outcomes;
  std::vector<StreamRange> damaged_ranges;
  /// No pending message at or above this is known to be unordered.
  std::uint64_t unordered_end = 0;
  StoredBacklog backlog;
  std::vector<std::byte> member_list;
  std::optional<std::uint64_t> passed_tag;
};

/// By connection name, what counts against `Outbox::max_size`: the charges of the pending messages
/// and of all others that share a segment file with one.
using OutboxUsage = std::map<std::string, std::uint64_t>;

struct RecoveredOutbox {
  /// By connection name.
  std::map<std::string, RecoveredConnection> connections;
  OutboxUsage usage;
  StoredDamageReport damage_report;
  StoredClock clock;
};

/// Asks for the pending messages among `sequences`, oldest first.
struct OutboxRead {
  std::string connection_name;
  SequenceRange sequences;
  /// Bounds the sum of their charges.
  std::uint64_t max_charge = 0;
  bool may_first_exceed_bound = false;
  /// Messages whose `expiry_time` is not after this read as expired.
  std::uint64_t current_time = 0;
  /// Also asks for the fingerprints of these messages.
  std::vector<std::uint64_t> fingerprint_sequences;
  /// Whether a few unreadable blocks of a segment count as damage instead of failing the read.
  bool skips_unreadable_blocks = false;
};

struct OutboxReadResult {
  std::vector<StoredMessage> messages;
  /// A pending message below this that `messages` lacks is lost, together with its tag.
  std::uint64_t end_sequence = 0;
  /// The charge of the message at `end_sequence` if it exceeded the bound, and otherwise 0.
  std::uint64_t next_charge = 0;
  /// The `submit_time` of that message.
  std::uint64_t next_submit_time = 0;
  /// For each of `fingerprint_sequences`, and each lost message; 0 if the outbox has none.
  std::map<std::uint64_t, std::uint32_t> fingerprints;
};

/// Messages of one connection that must not be sent, although an unfinished or failed commit may
/// have put them on the disk.
struct Withdrawal {
  std::string connection_name;
  /// The first message that is not known to be stored, and the last stored tag before it.
  MessageId first_unstored_id;
  IntervalSet sequences;
  std::optional<std::uint64_t> last_stored_tag;
  /// As in StoredMessage. It is equal for all withdrawals of one sender.
  bool keeps_higher_tag = true;
  /// The commit that is in doubt may have cleared its StoredPassedTag.
  std::optional<std::uint64_t> passed_tag;
};

/// Not thread-safe. Its reads see the last successful commit, and fail only with `storage`.
class OutboxStore {
 public:
  virtual ~OutboxStore() = default;

  /// Blocks until `records` are durable, atomically. Records without a message need no free space.
  virtual Status commit_records(std::span<const OutboxRecord> records) = 0;
  /// Returns whether the last commit, which failed, can still be recovered after a crash. The next
  /// successful commit, even one without records, ends that.
  virtual bool may_hold_failed_commit() const = 0;
  /// Only a commit with a record of the connection changes it.
  virtual std::uint64_t get_usage(const std::string& connection_name) const = 0;
  /// Reads the headers of the first segment, and of those whose pending size the journal lacks. An
  /// unreadable one counts with its charge.
  virtual StoredBacklog measure_backlog(const std::string& connection_name) = 0;
  /// Lets the next opening cancel `withdrawals`, which replace those of earlier calls. It does not
  /// sync, and may run while another thread is in any other method.
  virtual Status note_withdrawals(std::span<const Withdrawal> withdrawals) = 0;
  /// Writes the journal again from memory if it was cut short. Each commit does so too.
  virtual Status repair_journal() = 0;

  virtual Result<OutboxReadResult> read_messages(const OutboxRead& read) = 0;
  /// Implements `Sender::read_outbox`.
  /// `current_time` is as in OutboxRead.
  virtual Result<std::vector<OutboxEntry>> read_entries(const std::string& connection_name,
                                                        std::uint64_t first_sequence,
                                                        std::uint64_t current_time = 0) = 0;
  /// Returns the tags of the messages and unacknowledged outcomes among `sequences`, in order.
  virtual Result<std::vector<std::uint64_t>> read_tags(const std::string& connection_name,
                                                       const IntervalSet& sequences) = 0;
};

}  // namespace pullwire
