#include "sender/replay/replay_rules.hpp"

#include "base/interval_set_operations.hpp"
#include "sender/connection/group_routing.hpp"

namespace pullwire {

ReplayPlan plan_replay(const Promotion& promotion, const ReplayConditions& conditions) {
  ReplayPlan plan;
  if (!conditions.is_same_store || conditions.generation < promotion.discard_generation) {
    // Also those that the store has: a later failover may lose their verdicts, and which of them it
    // had is not known then.
    plan.discarded_sequences =
        unite_sets(conditions.retained_sequences, conditions.replayed_sequences);
  } else {
    plan.reopened_sequences =
        intersect_sets(intersect_sets(promotion.lost_sequences, conditions.listed_sequences),
                       conditions.retained_sequences);
  }
  return plan;
}

PreviousOutcome::PreviousOutcome(const StoredOutcome& stored)
    : outcome(stored.outcome), is_silent(stored.is_silent), reply_digest(hash_name(stored.reply)) {}

StoredOutcome merge_outcomes(const PreviousOutcome& previous, StoredOutcome outcome,
                             bool may_have_effect) {
  const bool was_delivered = previous.outcome == Outcome::delivered;
  const bool is_delivered = outcome.outcome == Outcome::delivered;
  // A store drops a reply once the outbox has had it.
  const bool has_other_reply = is_delivered && !outcome.is_reply_dropped &&
                               hash_name(outcome.reply) != previous.reply_digest;
  // A message that was not delivered has travelled as a cancellation. Its verdict is no change,
  // unless the store cannot rule out an effect.
  const bool has_become_unknown = may_have_effect && outcome.outcome == Outcome::unknown &&
                                  previous.outcome != Outcome::unknown;
  if (!previous.is_silent &&
      (was_delivered != is_delivered || has_other_reply || has_become_unknown)) {
    outcome.changed_from = previous.outcome;
  } else {
    outcome = {.sequence = outcome.sequence, .tag = outcome.tag, .outcome = previous.outcome};
  }
  outcome.is_silent = previous.is_silent;
  outcome.is_replayed = true;
  return outcome;
}

}  // namespace pullwire
