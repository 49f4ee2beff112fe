// Timeouts that were computed during a long delay must not outlast it by much.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

/// Gateway 0 has only seen round trips of kMaxRoundTripTime when the delay ends.
class LongDelayTest : public WorldTest {
 protected:
  LongDelayTest() {
    add_gateways(2, {make_path(2ms, 100)});
    config_.deployment.outbox_name = "ledger";
  }

  void set_delay(std::optional<Duration> delay) {
    world_->get_environment().get_fabric().set_filter(
        [delay](const Flow& flow) { return flow.gateway == 0 ? delay : Duration(); });
  }
  void connect_with_delay() {
    start_world();
    world_->close_sender(0);
    world_->run_for(100ms);
    set_delay(kMaxRoundTripTime / 2);
    world_->start_sender(0);
    send_messages(0, 1, 100);
    world_->finish_work();
    world_->run_for(10s);
  }
};

TEST_F(LongDelayTest, RestartedSenderWaitsForOneRoundTripOfItsPredecessor) {
  connect_with_delay();
  world_->kill_sender(0);
  world_->run_for(kMaxRoundTripTime / 2);
  set_delay(0s);
  world_->start_sender(0);
  send_messages(0, 1, 100);
  expect_all_delivered_once(7s);
}

TEST_F(LongDelayTest, SenderWithAStandbyConnects) {
  config_.receipt_mode = ReceiptMode::database;
  config_.scenario.aggregators.standby = true;
  connect_with_delay();
  EXPECT_EQ(count_delivered(), 1U);
}

TEST_F(LongDelayTest, SenderLeavesAPausedReceiver) {
  config_.receipt_mode = ReceiptMode::database;
  config_.scenario.aggregators.standby = true;
  connect_with_delay();
  world_->run_for(30s);
  get_receiver().get_host().get_process().pause();
  world_->run_for(kMaxRoundTripTime / 2);
  set_delay(0s);
  send_messages(0, 1, 100);
  expect_all_delivered_once(6s);
  get_receiver().get_host().get_process().resume();
}

TEST_F(LongDelayTest, LateAnswersAfterAPauseDoNotDelayALaterFailover) {
  config_.receipt_mode = ReceiptMode::database;
  config_.scenario.aggregators.standby = true;
  start_world();
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    receiver.get_host().get_process().pause();
  }
  send_messages(0, 1, 100);
  world_->run_for(12s);
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    receiver.get_host().get_process().resume();
    world_->run_for(3s);
  }
  world_->run_for(40s);
  world_->kill_receiver(0);
  world_->kill_receiver(1);
  const std::size_t failure_count = get_sender().get_event_count(EventKind::connect_failed);
  send_messages(0, 1, 100);
  world_->run_for(2s);
  EXPECT_GE(get_sender().get_event_count(EventKind::connect_failed), failure_count + 2);
  world_->start_receiver(0);
  world_->start_receiver(1);
}

TEST_F(LongDelayTest, DeadSenderLosesItsMemoryOnceItIsSilent) {
  config_.deployment.max_message_size = config_.scenario.aggregators.memory_budget_bytes = 1_MiB;
  connect_with_delay();
  send_messages(0, 1, 1_MiB);
  for (int step = 0; step < 3000 && get_statistics().unconsumed_bytes == 0; ++step) {
    world_->run_for(10ms);
  }
  world_->kill_sender(0);
  world_->run_for(kMaxRoundTripTime / 2);
  send_messages(1, 1, 1_MiB);
  EXPECT_LT(world_->finish_work() / 1ms, 6'000);
}

/// The parameters are the round trip in milliseconds, and whether there is a standby.
class LongRoundTripTest : public WorldTest,
                          public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(LongRoundTripTest, MessagesAreDelivered) {
  const auto [milliseconds, has_standby] = GetParam();
  add_gateways(1, {make_path(milliseconds * 1ms, 100)});
  config_.receipt_mode = ReceiptMode::database;
  config_.scenario.aggregators.standby = has_standby;
  start_world();
  for (std::size_t count = 1; count <= 3; ++count) {
    send_messages(0, 1, 20_KiB);
    world_->run_for(20 * milliseconds * 1ms);
    EXPECT_EQ(count_delivered(), count);
  }
  EXPECT_LE(get_sender().get_event_count(EventKind::disconnected), has_standby ? 1U : 0U);
}

INSTANTIATE_TEST_SUITE_P(RoundTrips, LongRoundTripTest,
                         testing::Combine(testing::Values(2800, 4600, 6000, 8000),
                                          testing::Bool()));

}  // namespace
}  // namespace pullwire::sim
