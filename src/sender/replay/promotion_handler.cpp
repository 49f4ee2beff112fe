#include "sender/replay/promotion_handler.hpp"

#include "base/interval_set_operations.hpp"

namespace pullwire {

void PromotionHandler::start(Promotion promotion) {
  PW_CHECK(state_ == State::idle);
  state_ = State::syncing_outcomes;
  promotion_ = std::move(promotion);
  // The store has not compared the confirmed sequences for which the request had no room.
  promotion_.lost_sequences.insert(
      {history_.get_omitted_sequence(), ledger_.get_progress().next_sequence});
  // The application has not had these outcomes, so their messages simply stay pending.
  ledger_.drop_backlog_outcomes();
}

void PromotionHandler::start_discard() {
  PW_CHECK(state_ == State::idle);
  state_ = State::storing_losses;
}

bool PromotionHandler::update_state(Instant now) {
  update_discard(now);
  if (state_ == State::syncing_outcomes && !ledger_.has_unsynced_outcomes()) {
    apply_plan(now);
    state_ = State::syncing_plan;
  }
  if (state_ == State::syncing_plan && ledger_.is_replay_plan_synced()) {
    store_generation(now);
    state_ = State::syncing_generation;
  }
  if (state_ == State::syncing_generation && ledger_.is_attach_state_synced()) {
    state_ = State::idle;
  }
  return state_ == State::idle;
}

// The losses are synced first: a store refuses a confirmed sequence that it lacks, unless the
// request has it as unreplayed.
void PromotionHandler::update_discard(Instant now) {
  const IntervalSet& damaged = ledger_.get_replay().get_damaged_sequences();
  if (state_ == State::storing_losses) {
    ConnectionGeneration generation = history_.get_generation();
    generation.unreplayed_sequences = limit_range_count(
        unite_sets(std::move(generation.unreplayed_sequences), damaged), kMaxRefusalRangeCount);
    history_.store_generation(now, std::move(generation));
    state_ = State::syncing_losses;
  }
  if (state_ == State::syncing_losses && ledger_.is_attach_state_synced() &&
      !ledger_.has_unsynced_outcomes()) {
    ledger_.apply_replay_plan(now, {.discarded_sequences = damaged});
    state_ = State::syncing_discard;
  }
  if (state_ == State::syncing_discard && ledger_.is_replay_plan_synced()) {
    state_ = State::idle;
  }
}

void PromotionHandler::apply_plan(Instant now) {
  const ConnectionGeneration& generation = history_.get_generation();
  const IntervalSet& replayed = ledger_.get_replay().get_sequences();
  const ReplayPlan plan = plan_replay(
      promotion_,
      {.generation = generation.value,
       .is_same_store = generation.store_id.value_or(promotion_.store_id) == promotion_.store_id,
       .listed_sequences = history_.get_listed_sequences(),
       .retained_sequences = context_.retention.is_enabled()
                                 ? context_.retention.get_summary(ledger_.get_name()).sequences
                                 : IntervalSet(),
       .replayed_sequences = replayed});
  // The request had these as unconfirmed, and a discard confirms them.
  promotion_.lost_sequences = unite_sets(promotion_.lost_sequences, replayed);
  // A failed replay has a verdict, and the store may not have its loss yet.
  promotion_.lost_sequences = unite_sets(promotion_.lost_sequences, history_.list_failed_replays());
  history_.close_lineage(now);
  history_.restore_lineage(now, promotion_.lineage);
  ledger_.apply_replay_plan(now, plan);
}

void PromotionHandler::store_generation(Instant now) {
  const IntervalSet unreplayed =
      intersect_sets(promotion_.lost_sequences, ledger_.get_confirmed_sequences());
  history_.store_generation(now, {promotion_.store_id, promotion_.generation,
                                  limit_range_count(unreplayed, kMaxRefusalRangeCount)});
}

}  // namespace pullwire
