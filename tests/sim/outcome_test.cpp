#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

using OutcomeTest = WorldTest;

TEST_F(OutcomeTest, LostLastConsumptionAckIsRepeated) {
  add_gateways(1, {make_path(20ms, 100)});
  add_event(lab::EventKind::cut_path, 1900ms, 200ms).direction = lab::CutDirection::down;
  start_world();
  get_receiver().access_behavior().hold_time = {1s, 1s};
  send_messages(0, 1, 2_KiB);
  world_->run_for(1099ms);
  ASSERT_TRUE(get_messages().at(0).stored_verdict);
  ASSERT_FALSE(get_messages().at(0).outcome);
  expect_all_delivered_once(500ms);
  expect_no_reconnect();
}

TEST_F(OutcomeTest, CloseDuringTheFirstTransmissionGivesNotDelivered) {
  add_gateways(1, {make_path(20ms, 100)});
  start_world();
  send_messages(0, 1, 4_MiB);
  world_->run_for(100ms);
  world_->close_sender(0);
  world_->run_for(1s);
  EXPECT_EQ(get_messages().at(0).outcome, Outcome::not_delivered);
  EXPECT_EQ(get_statistics().unconsumed_bytes, 0U);
}

TEST_F(OutcomeTest, CloseAfterTheTransmissionGivesUnknown) {
  add_gateways(1, {make_path(20ms, 100)});
  start_world();
  get_receiver().access_behavior().hold_time = {5s, 5s};
  send_messages(0, 1, 4_MiB);
  world_->run_for(2s);
  world_->close_sender(0);
  world_->run_for(1s);
  EXPECT_EQ(get_messages().at(0).outcome, Outcome::unknown);
}

TEST_F(OutcomeTest, StoredMessageStaysPendingAtClose) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.scenario.durable = true;
  start_world();
  send_messages(0, 1, 4_MiB);
  world_->run_for(100ms);
  world_->close_sender(0);
  world_->run_for(1s);
  EXPECT_EQ(get_messages().at(0).outcome, std::nullopt);
  world_->start_sender(0);
  world_->run_for(10ms);
  expect_all_delivered_once(2s);
}

TEST_F(OutcomeTest, UnorderedMessageOvertakesALongOne) {
  add_gateways(1, {make_path(20ms, 20)});
  start_world();
  send_messages(0, 1, 4_MiB);
  send_messages(0, 1, 2_KiB);
  get_sender().send_message({.size = 2048, .is_ordered = false});
  expect_all_delivered_once(5s);
  EXPECT_LT(get_messages()[2].first_handed_time, get_messages()[0].first_handed_time);
  EXPECT_GE(get_messages()[1].first_handed_time, get_messages()[0].first_handed_time);
}

TEST_F(OutcomeTest, LongUnorderedMessageDelaysNoOther) {
  add_gateways(1, {make_path(20ms, 20)});
  start_world();
  get_sender().send_message({.size = 4_MiB, .is_ordered = false});
  send_messages(0, 1, 2_KiB);
  expect_all_delivered_once(5s);
  EXPECT_LT(get_messages()[1].first_handed_time, get_messages()[0].first_handed_time);
}

TEST_F(OutcomeTest, ReleasedMessagesComeAgainFlaggedAndFirst) {
  add_gateways(2, {make_path(20ms, 100)});
  start_world();
  get_receiver().access_behavior() = {
      .batch_size = 3, .batch_interval = 20ms, .release_probability = 0.5};
  run_steady_load(1s, 2_KiB);
  world_->finish_work(10s);
  std::uint32_t repeat_count = 0;
  for (const MessageHistory& message : get_messages()) {
    EXPECT_EQ(message.flagged_count, message.handed_count - 1);
    repeat_count += message.flagged_count;
  }
  EXPECT_GT(repeat_count, 100U);
}

class DrainTest : public WorldTest, public testing::WithParamInterface<ReceiptMode> {};

TEST_P(DrainTest, PlannedRestartUnderLoadRepeatsNothing) {
  add_gateways(5, {make_path(20ms, 100), make_path(50ms, 20)});
  config_.receipt_mode = GetParam();
  start_world();
  get_receiver().access_behavior().hold_time = {5ms, 50ms};
  run_steady_load(500ms, 16_KiB);
  get_receiver().get_host().begin_drain();
  run_steady_load(500ms, 16_KiB);
  ASSERT_FALSE(get_receiver().get_host().get_process().is_alive());
  world_->start_receiver(0);
  run_steady_load(500ms, 16_KiB);
  expect_all_delivered_once(2s);
  // Only a drain record proves what was not handed over, and a store in memory keeps none.
  if (GetParam() != ReceiptMode::memory) {
    EXPECT_EQ(std::ranges::count(get_messages(), 1U, &MessageHistory::flagged_count), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Stores, DrainTest,
                         testing::Values(ReceiptMode::memory, ReceiptMode::directory,
                                         ReceiptMode::transaction));

TEST_F(OutcomeTest, StandbyTakesOverAndFencesAPausedPrimary) {
  add_gateways(3, {make_path(20ms, 100)});
  config_.receipt_mode = ReceiptMode::transaction;
  config_.scenario.aggregators.standby = true;
  start_world();
  get_receiver().access_behavior().hold_time = {50ms, 50ms};
  run_steady_load(500ms, 2_KiB);
  get_receiver().get_host().get_process().pause();
  expect_no_reconnect();
  world_->finish_work(2s);
  get_receiver().get_host().get_process().resume();
  run_steady_load(500ms, 2_KiB);
  EXPECT_GT(get_receiver().get_fenced_count(), 0U);
}

TEST_F(OutcomeTest, DelayedPacketDoesNotRenewTheLeaseOfAFormerPrimary) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.receipt_mode = ReceiptMode::transaction;
  config_.scenario.aggregators.standby = true;
  start_world();
  world_->get_environment().get_fabric().set_filter(
      [](const Flow& flow) { return flow.receiver == 0 ? 5s : 0s; });
  send_messages(0, 1, 2_KiB);
  world_->run_for(10s);
  expect_all_delivered_once(1s);
}

}  // namespace
}  // namespace pullwire::sim
