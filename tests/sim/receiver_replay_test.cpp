// What a receiver does and reports after a promotion.
#include "tests/sim/replay_fixture.hpp"

namespace pullwire::sim {
namespace {

class ReceiverReplayTest : public ReplayTest {
 protected:
  std::uint32_t count_events(EventKind kind) { return get_receiver().get_event_count(kind); }
  void wait_for_event(EventKind kind) {
    run_until([&] { return count_events(kind) != 0; });
  }
};

TEST_F(ReceiverReplayTest, OnlyTheRejectionOfAReplayedMessageIsAChangedOutcome) {
  start_world();
  const RowMap replica = send_unreplicated_messages(2);
  get_receiver().access_behavior().reject_fraction = 1;
  fail_over_and_promote(replica);
  wait_for_event(EventKind::outcome_changed);
  send_messages(kOriginal, 3, 100);
  world_->finish_work(30s);
  EXPECT_EQ(count_events(EventKind::outcome_changed), 2U);
}

TEST_F(ReceiverReplayTest, AReplayThatSucceedsRaisesNoReport) {
  start_world();
  fail_over_and_promote(send_unreplicated_messages(2));
  world_->finish_work(30s);
  for (const EventKind kind : {EventKind::outcome_changed, EventKind::receipts_lost,
                               EventKind::promotion_required, EventKind::store_superseded}) {
    EXPECT_EQ(count_events(kind), 0U) << to_string(kind);
  }
}

TEST_F(ReceiverReplayTest, ARestoreThatKeepsTheIdentityAsksForAPromotion) {
  start_world();
  world_->fail_over_database(send_unreplicated_messages(2), {.keeps_identity = true});
  wait_for_event(EventKind::promotion_required);
  ASSERT_TRUE(world_->promote_database(PromotionMode::discard));
  wait_for_event(EventKind::receipts_lost);
  world_->finish_work(30s);
  EXPECT_EQ(count_events(EventKind::receipts_lost), 1U);
}

TEST_F(ReceiverReplayTest, APayloadFromBeforeThePromotionDoesNotReviveARejectedMessage) {
  config_.scenario.aggregators.standby = true;
  start_world();
  world_->run_for(1s);
  const RowMap replica = get_database().take_backup();
  get_receiver(kPrimary).access_behavior().is_receiving = false;
  get_receiver(kStandby).access_behavior().reject_fraction = 1;
  send_messages(kOriginal, 1, 100);
  world_->run_for(100ms);
  // The primary is fenced and keeps the payload. Its next attach fails, but its session stays.
  get_database().restart();
  run_until_event(get_receiver(kPrimary), EventKind::disconnected);
  const std::shared_ptr<ReceiptStore> database =
      get_receiver(kPrimary).get_host().get_config().shared_store;
  const auto failing_store =
      std::make_shared<ApplicationStore>(world_->get_environment().make_random());
  failing_store->set_faults({.refusal = 1});
  get_receiver(kPrimary).get_host().switch_store(failing_store);
  world_->finish_work(2s);
  get_receiver(kPrimary).access_behavior().is_receiving = true;
  fail_over_and_promote(replica);
  get_receiver(kPrimary).get_host().switch_store(database);
  get_receiver(kStandby).get_host().switch_store(failing_store);
  run_until_event(get_receiver(kPrimary), EventKind::connected);
  // The cancellation is lost, and a later message arrives first.
  isolate_pairs({{kOriginal, kPrimary}});
  world_->run_for(15ms);
  isolate_pairs({});
  send_messages(kOriginal, 1, 100);
  world_->finish_work(30s);
  EXPECT_EQ(list_applied_tags(), std::vector<Tag>{1});
  get_receiver(kStandby).get_host().switch_store(database);
}

}  // namespace
}  // namespace pullwire::sim
