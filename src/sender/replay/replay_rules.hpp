// The decisions of a replay, as pure functions. See docs/contributors/replay.md.
#pragma once

#include "store/outbox/outbox_store.hpp"
#include "wire/connection_lineage.hpp"

namespace pullwire {

/// The answer of a store whose generation is not the connection's.
struct Promotion {
  UniqueId store_id;
  std::uint64_t generation = 0;
  std::uint64_t discard_generation = 0;
  /// See GenerationRefusal.
  IntervalSet lost_sequences;
  /// The connection's lineage in the promoted store.
  ConnectionLineage lineage;
};

/// What one connection has when it learns of a promotion.
struct ReplayConditions {
  /// The latest generation that the connection has stored.
  std::uint64_t generation = 0;
  /// Whether that generation is of the promoted store.
  bool is_same_store = false;
  /// The sequences of the streams that the attach has listed.
  IntervalSet listed_sequences;
  /// The finished messages that the outbox retains, and those that an earlier replay has reopened.
  IntervalSet retained_sequences;
  IntervalSet replayed_sequences;
};

/// At most one of the two sets has sequences.
struct ReplayPlan {
  IntervalSet reopened_sequences;
  IntervalSet discarded_sequences;
};

ReplayPlan plan_replay(const Promotion& promotion, const ReplayConditions& conditions);

/// The retained outcome of a reopened message, in a size that does not depend on its reply.
struct PreviousOutcome {
  explicit PreviousOutcome(const StoredOutcome& stored);

  Outcome outcome;
  bool is_silent;
  std::uint64_t reply_digest;
};

/// Returns the record that ends the replay of a message, for which the store has `outcome`. Its
/// `changed_from` is set if the application must hear of it. Otherwise the outbox keeps the
/// previous outcome. `may_have_effect` is whether the store may have applied the message.
StoredOutcome merge_outcomes(const PreviousOutcome& previous, StoredOutcome outcome,
                             bool may_have_effect);

}  // namespace pullwire
