// A complete message on its way to the application and back.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/buffer_pool.hpp"
#include "base/time.hpp"
#include "pullwire/receipts.hpp"

namespace pullwire {

struct StreamRecord;

/// What application threads may read about one sender name.
struct SenderIdentity {
  std::string name;
  std::uint32_t shard_index = 0;
  /// The epoch that this receiver last obtained from the receipt store.
  std::atomic<std::uint64_t> epoch = 0;
  /// Discarded messages that the shard still counts as handed over. A session that starts meanwhile
  /// skips them, so every other message is discarded too.
  std::atomic<std::uint32_t> unseen_discard_count = 0;
  /// Rises when the shard sees a discarded message; deliveries of earlier generations are
  /// discarded.
  std::atomic<std::uint32_t> generation = 0;
  /// Until when the sender cannot have moved to a receiver with another store.
  std::atomic<Instant> lease_expiry = kNever;
  /// The round of the OwnerLease in which the delivery queue last found `epoch` in the store.
  std::uint64_t verified_round = 0;
};

enum class Settlement : std::uint8_t {
  unsettled,
  /// The verdict is set, and the receipt must be stored.
  needs_receipt,
  /// The verdict is set, and the receipt is in the store.
  committed,
  /// Dropped without a verdict; the sender still has the message.
  discarded,
};

struct Delivery {
  std::shared_ptr<SenderIdentity> sender;
  /// For the shard's thread only.
  StreamRecord* stream = nullptr;
  MessageId id;
  std::uint64_t stream_index = 0;
  std::uint64_t tag = 0;
  std::uint64_t epoch = 0;
  std::uint32_t generation = 0;
  Buffer payload;
  bool is_redelivered = false;
  /// Whether this receiver's application has seen the message.
  bool was_handed_over = false;
  /// Position in the order of first hand-overs.
  std::uint64_t ticket = 0;
  /// The round and the end of the OwnerLease under which it left the delivery queue.
  std::uint64_t lease_round = 0;
  Instant owner_lease_expiry;

  Settlement settlement = Settlement::unsettled;
  Verdict verdict = Verdict::consumed;
  std::uint32_t rejection_code = 0;
  std::string rejection_reason;

  /// Truncates `reason` to kMaxReasonSize.
  void settle(Settlement kind, Verdict new_verdict, std::uint32_t code = 0,
              std::string_view reason = {});
  Receipt make_receipt(Verdict receipt_verdict, std::uint32_t code = 0,
                       std::string_view reason = {}) const;
};

using DeliveryList = std::vector<std::unique_ptr<Delivery>>;

}  // namespace pullwire
