// What an operator does to a receipt store after a failover or a restore.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "pullwire/receipts.hpp"

namespace pullwire {

/// What happens to the delivered messages that a store lacks.
enum class PromotionMode : std::uint8_t {
  /// After a failover. The senders send again those that they have retained.
  replay,
  /// After a deliberate restore. None is sent again, and the senders delete what they retain.
  discard,
};

/// Both are 0 in a store that was never promoted.
struct StoreGeneration {
  /// The time of the latest promotion, in microseconds since 1970. Each promotion raises it.
  std::uint64_t generation = 0;
  /// That of the latest promotion with PromotionMode::discard, or 0.
  std::uint64_t discard_generation = 0;
  bool operator==(const StoreGeneration&) const = default;
};

/// Messages that a promoted store lacks, and that their sender has not sent again.
struct LostMessages {
  ConnectionKey key;
  /// A stream id of zeros stands for the connection's earlier streams, which may be affected too.
  StreamRange range;
  /// The tag of the connection's last message before `range` that the store has.
  std::optional<std::uint64_t> previous_tag;
  /// No message of `range` has a higher tag.
  std::optional<std::uint64_t> max_tag;
  /// The store's generation when the loss was found.
  std::uint64_t generation = 0;
  bool operator==(const LostMessages&) const = default;
};

/// Declares that `store` replaces all its earlier states and copies. Ends every ownership, so that
/// each sender attaches again and compares its outbox with the store. Receivers may be running. It
/// can be repeated. A PostgreSQL replica or copy needs `postgres::promote_store` instead.
PULLWIRE_API Result<StoreGeneration> promote_store(ReceiptStore& store, PromotionMode mode);
PULLWIRE_API Result<StoreGeneration> read_store_generation(ReceiptStore& store);

/// Returns the unacknowledged losses of all senders that have attached since a promotion, those of
/// one connection together. They block nothing.
PULLWIRE_API Result<std::vector<LostMessages>> list_losses(ReceiptStore& store);
/// Deletes `losses`, which are from `list_losses`. After an error, call it again.
PULLWIRE_API Status acknowledge_losses(ReceiptStore& store, std::span<const LostMessages> losses);

}  // namespace pullwire
