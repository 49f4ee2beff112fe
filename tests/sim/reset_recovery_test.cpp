// When resets end a session, and how soon its messages get through afterwards.
#include "lab/sim/fault_simulation.hpp"
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

using ResetRecoveryTest = WorldTest;

TEST(ResetSeedTest, SlowMessageOutlastsTheResetsOfAnotherHost) {
  EXPECT_EQ(simulate_faults(604814).violation, std::nullopt);
}

TEST_F(ResetRecoveryTest, ResetsFromAnotherHostDoNotRestartASlowMessage) {
  lab::PathSpec path = make_path(8ms, 6);
  path.loss = 0.1;
  add_gateways(1, {path});
  config_.scenario.aggregators.standby = true;
  config_.deployment.hides_standbys = true;
  config_.deployment.standing_credit = 0;
  config_.receipt_mode = ReceiptMode::transaction;
  start_world();
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    ReceiverHost& host = receiver.get_host();
    const std::string name = make_sender_name(0);
    host.access_shard(name).set_sender_policy(host.read_clock(), name, {.rate_cap = 8000});
  }
  send_messages(0, 1, 1_MiB);
  world_->run_for(200s);
  EXPECT_EQ(count_delivered(), 1U);
  expect_no_reconnect();
}

TEST_F(ResetRecoveryTest, ResetsFromAnotherHostShortenTheWaitForASilentReceiver) {
  add_gateways(1, {make_path(8ms, 100)});
  config_.scenario.aggregators.standby = true;
  config_.deployment.hides_standbys = true;
  config_.receipt_mode = ReceiptMode::transaction;
  start_world();
  const std::size_t index = get_receiver(0).get_event_count(EventKind::connected) != 0 ? 0 : 1;
  get_receiver(index).get_host().get_process().pause();
  send_messages(0, 1, 100);
  world_->run_for(5s);
  EXPECT_EQ(count_delivered(), 1U);
  get_receiver(index).get_host().get_process().resume();
}

TEST_F(ResetRecoveryTest, RestartedReceiverWithANewStoreCostsOnlyTheLease) {
  constexpr Duration kRoundTripTime = 20ms;
  constexpr Duration kQuietTime = kFailoverQuietTime + kSingleAddressLeaseMargin;
  add_gateways(1, {make_path(kRoundTripTime, 100), make_path(2 * kRoundTripTime, 100)});
  start_world();
  world_->kill_receiver(0);
  world_->start_receiver(0);
  send_messages(0, 1, 100);
  const Duration start_time = get_elapsed();
  const auto measure_time_until = [&](const auto& condition) {
    while (!condition() && get_elapsed() < start_time + 10s) {
      world_->run_for(1ms);
    }
    return get_elapsed() - start_time;
  };
  const Duration reset_time = measure_time_until(
      [&] { return get_sender().get_event_count(EventKind::disconnected) != 0; });
  // The first valid packet shows that the sender has finished its handshake.
  const Duration session_time =
      measure_time_until([&] { return get_statistics().packets_received != 0; });
  expect_all_delivered_once(kQuietTime + 1s);
  const Duration lease_wait = kQuietTime - session_time;
  EXPECT_GT(session_time, reset_time + kRoundTripTime);
  EXPECT_GT(get_max_latency(), kQuietTime + kRoundTripTime);
  EXPECT_LT(get_max_latency() - lease_wait, 12 * kRoundTripTime);
}

TEST_F(ResetRecoveryTest, DowntimeCountsTowardTheLease) {
  add_gateways(1, {make_path(20ms, 100)});
  start_world();
  world_->kill_receiver(0);
  send_messages(0, 1, 100);
  world_->run_for(2100ms);
  world_->start_receiver(0);
  expect_all_delivered_once(1s);
}

TEST_F(ResetRecoveryTest, SenderThatHearsNoAnswerDoesNotRenewTheLease) {
  add_gateways(1, {make_path(20ms, 100)});
  add_event(lab::EventKind::cut_path, 1100ms, 5s).direction = lab::CutDirection::down;
  start_world();
  get_receiver().access_behavior().is_receiving = false;
  send_messages(0, 1, 100);
  world_->run_for(2400ms);
  get_receiver().access_behavior().is_receiving = true;
  world_->run_for(10ms);
  EXPECT_EQ(get_messages()[0].flagged_count, 1U);
}

}  // namespace
}  // namespace pullwire::sim
