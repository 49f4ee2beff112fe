// The interface between the sender's protocol core and a durable outbox.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "pullwire/types.hpp"

namespace pullwire {

/// Sequence numbers of one connection continue across its streams: a stream covers those from
/// its `first_sequence` up to the next stream's.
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
};

/// Replaces the StoredMessage with the same sequence.
struct StoredOutcome {
  std::uint64_t sequence = 0;
  std::uint64_t tag = 0;
  Outcome outcome = Outcome::unknown;
  std::uint32_t rejection_code = 0;
  std::string rejection_reason;
};

/// Deletes the StoredOutcome with the same sequence.
struct StoredAcknowledgement {
  std::uint64_t sequence = 0;
};

/// The receipt store that the connection last attached to.
struct StoredReceiptStoreId {
  UniqueId id;
};

/// State of the attach protocol, which the outbox does not interpret. Replaces the previous one.
struct StoredAttachState {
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

struct OutboxIdentity {
  /// Drawn when the outbox was created; copies of it have the same.
  UniqueId log_id;
  OutboxNames names;
};

/// A StreamStart precedes its stream's first message, and messages come in sequence order.
struct OutboxRecord {
  std::string connection_name;
  std::variant<StreamStart, StoredMessage, StoredOutcome, StoredAcknowledgement,
               StoredReceiptStoreId, StoredAttachState, OutboxNames>
      change;
};

/// How many streams an outbox remembers that have neither a message nor an outcome left.
inline constexpr std::size_t kFinishedStreamCount = 8;

struct RecoveredConnection {
  /// Oldest first, each with at least one sequence: every stream from the oldest one with a
  /// message or an outcome, and up to kFinishedStreamCount before that one.
  std::vector<StreamStart> streams;
  /// One past the last message ever stored.
  std::uint64_t next_sequence = 0;
  std::optional<std::uint64_t> last_stored_tag;
  std::optional<UniqueId> receipt_store_id;
  std::vector<std::byte> attach_state;
  /// Both in sequence order.
  std::vector<StoredMessage> pending_messages;
  std::vector<StoredOutcome> outcomes;
};

/// By connection name.
using RecoveredOutbox = std::map<std::string, RecoveredConnection>;

/// Not thread-safe.
class OutboxStore {
 public:
  virtual ~OutboxStore() = default;
  /// Blocks until `records` are durable. A crash keeps a prefix of them. After a failure the
  /// next call must begin with the same records.
  virtual Status commit_records(std::span<const OutboxRecord> records) = 0;
};

}  // namespace pullwire
