// Messages that the application cannot process.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class RetryTest : public WorldTest, public testing::WithParamInterface<ReceiptMode> {
 protected:
  RetryTest() { config_.receipt_mode = GetParam(); }

  void fail_messages(std::uint32_t sender) {
    get_receiver().access_behavior().failing_shares[make_sender_name(sender)] = 1;
  }

  void TearDown() override {
    get_receiver().access_behavior().failing_shares.clear();
    WorldTest::TearDown();
  }
};

TEST_P(RetryTest, FailingMessageDelaysNoOtherSender) {
  add_gateways(3, {make_path(20ms, 100)});
  start_world();
  get_receiver().access_behavior().batch_size = 1;
  fail_messages(0);
  send_messages(0, 1, 2_KiB);
  world_->run_for(15ms);
  run_steady_load(20s, 2_KiB);
  world_->run_for(100ms);
  EXPECT_LT(get_max_latency(1), 30ms);
  EXPECT_LT(get_max_latency(2), 30ms);
  EXPECT_GT(get_messages()[0].handed_count, 10U);
  EXPECT_LT(get_messages()[0].handed_count, 30U);
  EXPECT_GT(get_receiver().get_event_count(EventKind::delivery_failing), 0U);
}

TEST_P(RetryTest, FailingUnorderedMessageDelaysNothingOfItsSender) {
  add_gateways(1, {make_path(20ms, 100)});
  start_world();
  fail_messages(0);
  get_sender().send_message({.size = 100, .is_ordered = false});
  world_->run_for(10s);
  get_receiver().access_behavior().failing_shares.clear();
  send_messages(0, 1, 100);
  world_->run_for(30ms);
  EXPECT_EQ(get_messages()[0].outcome, std::nullopt);
  EXPECT_EQ(get_messages()[1].outcome, Outcome::delivered);
}

TEST_P(RetryTest, StuckSendersLeaveMemoryForAHealthyOne) {
  constexpr std::uint32_t kStuckCount = 17;
  add_gateways(kStuckCount + 1, {make_path(20ms, 1000)});
  config_.deployment.max_message_size = 256_KiB;
  config_.scenario.aggregators.memory_budget_bytes = 4_MiB;
  start_world();
  for (std::uint32_t sender = 0; sender < kStuckCount; ++sender) {
    fail_messages(sender);
    send_messages(sender, 8, 256_KiB);
  }
  world_->run_for(10s);
  for (int count = 0; count < 20; ++count) {
    send_messages(kStuckCount, 1, 256_KiB);
    world_->run_for(500ms);
  }
  EXPECT_EQ(count_delivered(kStuckCount), 20U);
  EXPECT_LT(get_max_latency(kStuckCount), 500ms);
}

TEST_P(RetryTest, RetriesThatSaturateTheApplicationTakeTurnsWithOtherMessages) {
  add_gateways(2, {make_path(20ms, 100)});
  config_.deployment.max_message_size = 64_KiB;
  config_.scenario.aggregators.memory_budget_bytes = 4_MiB;
  start_world();
  get_receiver().access_behavior().batch_interval = 20ms;
  fail_messages(0);
  for (int count = 0; count < 300; ++count) {
    get_sender().send_message({.size = 2048, .is_ordered = false});
  }
  for (int count = 0; count < 20; ++count) {
    world_->run_for(500ms);
    send_messages(1, 1, 2_KiB);
  }
  world_->run_for(500ms);
  EXPECT_LT(get_max_latency(1), 200ms);
}

TEST_P(RetryTest, SmallFailingMessageLeavesRoomForALargestOne) {
  add_gateways(2, {make_path(20ms, 100)});
  config_.deployment.max_message_size = 64_KiB;
  config_.scenario.aggregators.memory_budget_bytes = 64_KiB;
  start_world();
  fail_messages(0);
  send_messages(0, 1, 100);
  world_->run_for(100ms);
  send_messages(1, 1, 64_KiB);
  world_->run_for(1s);
  EXPECT_EQ(count_delivered(1), 1U);
}

TEST_P(RetryTest, EvictedMessageThatIsDueWaitsForABusyApplication) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.deployment.max_message_size = 64_KiB;
  config_.deployment.max_delivery_count = 20;
  config_.scenario.aggregators.memory_budget_bytes = 64_KiB;
  start_world();
  get_receiver().access_behavior().batch_interval = 1s;
  fail_messages(0);
  send_messages(0, 1, 100);
  world_->finish_work(60s);
  EXPECT_LE(get_statistics().revocations, get_messages()[0].handed_count);
}

TEST_P(RetryTest, ShortSeriesOfRetriesDoesNotRepeatALongTransfer) {
  add_gateways(1, {make_path(20ms, 100)});
  start_world();
  set_policy(0, {.rate_cap = 200'000, .memory_quota = 1});
  fail_messages(0);
  get_sender().send_message({.size = 1_MiB, .is_ordered = false});
  send_messages(0, 1, 1_MiB);
  while (get_elapsed() < 20s && (get_messages().empty() || get_messages()[0].handed_count == 0)) {
    world_->run_for(10ms);
  }
  world_->run_for(1s);
  get_receiver().access_behavior().failing_shares.clear();
  world_->run_for(1s);
  EXPECT_EQ(count_delivered(), 1U);
}

TEST_P(RetryTest, DeliveryLimitEndsInARejection) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.deployment.max_delivery_count = 5;
  start_world();
  fail_messages(0);
  send_messages(0, 3, 100);
  world_->finish_work(2s);
  for (const MessageHistory& message : get_messages()) {
    EXPECT_EQ(message.outcome, Outcome::rejected);
    EXPECT_EQ(message.handed_count, 5U);
  }
}

INSTANTIATE_TEST_SUITE_P(Stores, RetryTest,
                         testing::Values(ReceiptMode::memory, ReceiptMode::transaction));

}  // namespace
}  // namespace pullwire::sim
