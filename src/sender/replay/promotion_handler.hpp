// Takes one connection from the news of a promotion to its next attach.
#pragma once

#include "sender/rollback/attach_history.hpp"

namespace pullwire {

/// The outbox syncs the reopened or discarded messages first, and the generation afterwards. After
/// a crash in between, the store reports the promotion again.
class PromotionHandler {
 public:
  PromotionHandler(SenderContext& context, MessageLedger& ledger, AttachHistory& history)
      : context_(context), ledger_(ledger), history_(history) {}

  /// Takes the store's answer to the history's latest request. The connection must be detached.
  void start(Promotion promotion);
  /// Discards the damaged messages of a replay, so that the next attach lists them as losses. The
  /// connection must have detached from a store that has no verdicts for them.
  void start_discard();
  /// Returns whether the connection may attach. Call it after each commit until it does.
  bool update_state(Instant now);

 private:
  enum class State : std::uint8_t {
    idle,
    syncing_outcomes,
    syncing_plan,
    syncing_generation,
    // These follow `start_discard`.
    storing_losses,
    syncing_losses,
    syncing_discard,
  };

  void apply_plan(Instant now);
  void store_generation(Instant now);
  void update_discard(Instant now);

  SenderContext& context_;
  MessageLedger& ledger_;
  AttachHistory& history_;
  State state_ = State::idle;
  Promotion promotion_;
};

}  // namespace pullwire
