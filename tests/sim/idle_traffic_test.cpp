// What the keep-alives of an idle gateway cost, and what they still achieve.
#include "tests/sim/idle_traffic_fixture.hpp"

namespace pullwire::sim {
namespace {

using IdleTrafficTest = IdleTrafficFixture;

class IdleGroupSizeTest : public IdleTrafficFixture,
                          public testing::WithParamInterface<std::uint32_t> {
 protected:
  void SetUp() override { use_group(GetParam()); }
};

TEST_P(IdleGroupSizeTest, GatewayWithABackupStaysWithinTheBudget) {
  add_gateway_with_backup();
  start_world();
  world_->run_for(30s);
  expect_traffic_within_budget(10min);
  EXPECT_EQ(get_sender().get_event_count(EventKind::disconnected), 0U);
  EXPECT_EQ(get_receiver().get_event_count(EventKind::disconnected), 0U);
  const ReceiverStatistics statistics = get_receiver().get_host().collect_statistics(true);
  for (const PathStatistics& path : statistics.connections.at(0).paths) {
    EXPECT_TRUE(path.usable);
  }
}

TEST_F(IdleTrafficTest, GatewayWithLossyUplinksOverIpv6StaysWithinTheBudget) {
  use_group(8);
  add_gateways(1, {make_path(80ms, 4), make_path(90ms, 4), make_path(120ms, 1)});
  config_.scenario.gateways[0].paths[2].backup = true;
  for (lab::PathSpec& path : config_.scenario.gateways[0].paths) {
    path.loss = 0.02;
    path.jitter = 10ms;
  }
  config_.deployment.uses_ipv6 = true;
  config_.deployment.uses_tcp = true;
  start_world();
  world_->run_for(2min);
  expect_traffic_within_budget(40min);
}

TEST_P(IdleGroupSizeTest, MessageTakesOneRoundTripAfterThePrimaryUplinkHasFailed) {
  add_gateway_with_backup();
  // The backup's NAT has forgotten its binding by then.
  add_event(lab::EventKind::rebind_path, 199s, std::nullopt, 1);
  add_event(lab::EventKind::cut_path, 200s, std::nullopt);
  start_world();
  // The first session to notice the outage tells the others.
  world_->run_for(204s + GetParam() * 1s);
  send_messages(0, GetParam(), 100);
  expect_all_delivered_once(1s);
  EXPECT_LT(get_max_latency(), 90ms);
  EXPECT_EQ(get_sender().get_event_count(EventKind::disconnected), 0U);
}

INSTANTIATE_TEST_SUITE_P(MemberCounts, IdleGroupSizeTest, testing::Values(1, 8, 32));

TEST_F(IdleTrafficTest, GatewayWithLanesProbesItsMemberEverySixSecondsWithinTheBudget) {
  use_group(32);
  config_.scenario.aggregators.lane_count = 8;
  add_gateway_with_backup();
  start_world();
  world_->run_for(30s);
  expect_traffic_within_budget(10min);
  for (std::uint32_t index = 0; index < 32; ++index) {
    world_->kill_receiver(index);
  }
  world_->run_for(8s);
  EXPECT_GT(get_sender().get_event_count(EventKind::disconnected), 0U);
  for (std::uint32_t index = 0; index < 32; ++index) {
    world_->start_receiver(index);
  }
}

TEST_F(IdleTrafficTest, EverySessionOfEightKeepsANatBindingOf30Seconds) {
  use_group(8);
  add_gateway_with_backup();
  start_world();
  std::vector<Duration> send_times(8, get_elapsed());
  Duration max_gap{};
  Fabric& fabric = world_->get_environment().get_fabric();
  fabric.set_observer([&](const Flow& flow, lab::Direction direction, auto&&...) {
    if (flow.path == 0 && direction == lab::Direction::up) {
      max_gap = std::max(max_gap,
                         get_elapsed() - std::exchange(send_times[flow.receiver], get_elapsed()));
    }
  });
  world_->run_for(10min);
  fabric.set_observer({});
  EXPECT_GT(std::ranges::min(send_times), get_elapsed() - 30s);
  EXPECT_LT(max_gap, 30s);
}

TEST_F(IdleTrafficTest, ReceiverEndsASilentSessionAfterItsAnnouncedInterval) {
  use_group(8);
  add_gateway_with_backup();
  start_world();
  world_->run_for(2min);
  world_->kill_sender(0);
  world_->run_for(1min);
  EXPECT_EQ(get_receiver().get_event_count(EventKind::disconnected), 1U);
}

TEST_F(IdleTrafficTest, LossyBackupOfABusyGatewayStaysWithinItsBudget) {
  add_gateway_with_backup();
  config_.scenario.gateways[0].paths[1].loss = 0.2;
  start_world();
  std::function<void()> send_next = [&] {
    if (get_elapsed() < 10min) {
      send_messages(0, 1, 100);
      world_->get_environment().get_loop().schedule_after(500ms, send_next);
    }
  };
  send_next();
  world_->run_for(30s);
  EXPECT_LE(measure_traffic(10min).backup, kMaxMonthlyBackupBytes);
}

TEST_F(IdleTrafficTest, BurstsOfOtherGatewaysCostAnIdleOneNothing) {
  add_gateway_with_backup();
  add_gateways(40, {make_path(20ms, 100)});
  config_.scenario.aggregators.link_bits_per_second = 200e6;
  start_world();
  world_->run_for(30s);
  std::function<void()> send_burst = [&] {
    if (get_elapsed() < 90s) {
      for (std::size_t sender = 1; sender <= 40; ++sender) {
        send_messages(sender, 1, 100'000);
      }
      world_->get_environment().get_loop().schedule_after(1s, send_burst);
    }
  };
  send_burst();
  EXPECT_LE(measure_traffic(61s).total, kMaxMonthlyBytes);
}

}  // namespace
}  // namespace pullwire::sim
