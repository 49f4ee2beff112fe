// The receiver's record of what its application has settled.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "pullwire/types.hpp"

namespace pullwire {

/// The values are stored and must not change.
enum class Verdict : std::uint8_t {
  consumed = 0,
  rejected = 1,
  forgotten = 2,  ///< Settled, but the verdict is no longer known. Senders hear `unknown`.
};

/// The unit that one receiver at a time owns in a store.
struct ConnectionKey {
  std::string sender_name;
  /// Starts with '@' if the application gave the outbox no name.
  std::string outbox_name;
  std::string connection_name;
  auto operator<=>(const ConnectionKey&) const = default;
};

/// One receiver's right to write the receipts of one connection.
struct Ownership {
  /// Rises with each change of the owner. The first is 1.
  std::uint64_t epoch = 0;
  /// Random, so that an epoch that a restored store issues again is a different ownership.
  UniqueId owner_token;
  /// The incarnation of the database, which a restart, a failover or a restore ends.
  std::uint64_t incarnation = 0;
  bool operator==(const Ownership&) const = default;
};

/// One verdict for consecutive messages of one stream, and the conditions for storing it.
struct Receipt {
  std::string sender_name;
  std::string outbox_name;
  std::string connection_name;
  /// The ownership under which the messages arrived.
  Ownership ownership;
  StreamId stream_id;
  /// The stream's first sequence.
  std::uint64_t first_sequence = 0;
  /// The store must already have a verdict for each of the stream's sequences below this.
  std::uint64_t min_watermark = 0;
  /// The sender has durable outcomes below this sequence.
  std::uint64_t completed_sequence = 0;
  SequenceRange sequences;
  Verdict verdict = Verdict::consumed;
  /// The tag of the last message in `sequences`.
  std::optional<std::uint64_t> tag;
  std::uint32_t rejection_code = 0;
  /// Arbitrary bytes.
  std::string rejection_reason;
  bool operator==(const Receipt&) const = default;
};

struct SenderReceipts {
  std::uint64_t epoch = 0;
  /// In any order.
  std::vector<Receipt> receipts;
  /// Set by a store that only one process can open, if no other receiver has owned the name since
  /// it was opened. Spares the 300 ms for which an owner with an epoch above 1 waits at first.
  bool is_first_owner = false;
};

/// Replaces the receipts of one stream whose `sequences.end <= below` with `summary`.
struct ReceiptCompaction {
  std::string sender_name;
  StreamId stream_id;
  std::uint64_t below = 0;
  std::vector<Receipt> summary;
};

/// Storage for receipts. Implement it to keep them in the application's own database.
/// Methods are called from several threads and may block, except for `commit_receipts` of a store
/// that is not durable, which the I/O threads call.
/// A failed call is retried, so each must be idempotent.
class PULLWIRE_API ReceiptStore {
 public:
  /// Receipts end with the process: after a restart, unconfirmed messages come again, flagged.
  static std::shared_ptr<ReceiptStore> in_memory();
  /// Opens or creates a checksummed log in `directory`, and locks it against other processes.
  static Result<std::shared_ptr<ReceiptStore>> in_directory(const std::filesystem::path& directory);

  virtual ~ReceiptStore() = default;

  /// Returns the random identifier drawn when the store was created.
  virtual UniqueId get_id() const = 0;
  /// Whether receipts outlive the process.
  virtual bool is_durable() const = 0;

  /// Makes `receiver_id` the owner of `sender_name`, raising its epoch if the owner changes, and
  /// then reads its receipts. No transaction that checked an older epoch may commit afterwards.
  /// The first epoch is 1. A store that only one receiver can use at a time may always return 1.
  virtual Result<SenderReceipts> attach_sender(const std::string& sender_name,
                                               const UniqueId& receiver_id) = 0;
  /// Reads the current epoch and receipts of `sender_name`.
  virtual Result<SenderReceipts> load_sender(const std::string& sender_name) = 0;
  /// Returns a number that changes whenever another receiver takes a name from `receiver_id`, and
  /// never returns to an earlier value. A receiver reads it every 150 ms while it hands messages
  /// over. Without a value, it calls `load_sender` that often for each active sender instead.
  virtual Result<std::optional<std::uint64_t>> count_takeovers(const UniqueId& /*receiver_id*/) {
    return std::optional<std::uint64_t>();
  }
  /// Adds `receipts`, skipping existing keys, then applies `compactions` in order, each atomically.
  /// Returns success only when all of it is durable.
  /// A store that can be rolled back while it is open returns `corrupt_storage`, and changes
  /// nothing, if a summary has a consumed or rejected sequence that the store lacks. The receiver
  /// then compares positions with those senders, which reports the loss.
  virtual Status commit_receipts(std::span<const Receipt> receipts,
                                 std::span<const ReceiptCompaction> compactions) = 0;
};

}  // namespace pullwire
