#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class TcpPathTest : public WorldTest {
 protected:
  void SetUp() override { config_.deployment.uses_tcp = true; }

  void change_path(Duration at, std::optional<Duration> length, const lab::PathChange& change) {
    add_event(lab::EventKind::set_path, at, length).path_changes = {change};
  }

  static lab::PathSpec make_blocked_path() {
    lab::PathSpec path = make_path(30ms, 50);
    path.block_udp = true;
    return path;
  }

  std::size_t count_tcp_paths() {
    const SenderHost& host = get_sender().get_host();
    return std::ranges::count(
        host.get_core().get_statistics(host.read_clock()).connections.at(0).paths, true,
        &PathStatistics::tcp);
  }

  /// Counts the TCP segments, and polices UDP to one packet per `udp_interval_`.
  void install_filter() {
    world_->get_environment().get_fabric().set_filter(
        [this, release_time = Duration()](const Flow& flow) mutable -> std::optional<Duration> {
          if (flow.is_tcp) {
            ++segment_count_;
          } else if (release_time > get_elapsed() + 20 * udp_interval_) {
            return std::nullopt;
          } else {
            release_time = std::max(release_time, get_elapsed()) + udp_interval_;
          }
          return 0s;
        });
  }

  std::size_t segment_count_ = 0;
  Duration udp_interval_{};
};

TEST_F(TcpPathTest, SessionStartsOnTcpAndReturnsToUdp) {
  add_gateways(1, {make_blocked_path()});
  change_path(3s, std::nullopt, {.block_udp = false});
  start_world();
  expect_no_reconnect();
  run_steady_load(1500ms, 16_KiB);
  EXPECT_EQ(count_tcp_paths(), 1);
  run_steady_load(2s, 16_KiB);
  EXPECT_EQ(count_tcp_paths(), 0);
  expect_all_delivered_once(1s);
  EXPECT_LT(get_max_latency(), 500ms);
  expect_no_reconnect();
}

TEST_F(TcpPathTest, IdleSessionReturnsToUdp) {
  add_gateways(1, {make_blocked_path()});
  change_path(40s, std::nullopt, {.block_udp = false});
  start_world();
  world_->run_for(38s);
  EXPECT_EQ(count_tcp_paths(), 1);
  world_->run_for(8s);
  EXPECT_EQ(count_tcp_paths(), 0);
  expect_no_reconnect();
}

TEST_F(TcpPathTest, SessionOutlastsBlockedAndUndersizedUdp) {
  add_gateways(1, {make_path(30ms, 50)});
  change_path(2s, 20s, {.block_udp = true});
  change_path(32s, 20s, {.mtu = 1000});
  start_world();
  for (int round = 0; round < 2; ++round) {
    run_steady_load(20s, 4_KiB);
    EXPECT_EQ(count_tcp_paths(), 1);
    run_steady_load(10s, 4_KiB);
    EXPECT_EQ(count_tcp_paths(), 0);
  }
  expect_all_delivered_once(1s);
  EXPECT_LT(get_max_latency(), 3s);
  expect_no_reconnect();
}

TEST_F(TcpPathTest, SmallProbesDoNotEndTheTcpPath) {
  lab::PathSpec path = make_path(30ms, 50);
  path.mtu = 1000;
  add_gateways(1, {path});
  start_world();
  world_->run_for(1min);
  send_messages(0, 1, 16_KiB);
  expect_all_delivered_once(300ms);
}

TEST_F(TcpPathTest, TcpPathIsStripedWithTheUdpPathOfAnotherUplink) {
  add_gateways(1, {make_blocked_path(), make_path(30ms, 60)});
  start_world();
  run_steady_load(1s, 1_KiB);
  send_messages(0, 15, 1_MiB);
  expect_all_delivered_once(3s);
  EXPECT_EQ(count_tcp_paths(), 1);
  EXPECT_GT(std::min(get_offered_bytes(0), get_offered_bytes(1)), 4_MiB);
}

TEST_F(TcpPathTest, TcpFindsRoomAmongEightUplinks) {
  add_gateways(1, std::vector(kMaxPathCount, make_blocked_path()));
  start_world();
  run_steady_load(3s, 4_KiB);
  expect_all_delivered_once(1s);
  expect_no_reconnect();
}

TEST_F(TcpPathTest, TcpReplacesOneOfEightUndersizedUdpPaths) {
  add_gateways(1, std::vector(kMaxPathCount, make_path(30ms, 50)));
  for (std::uint32_t path = 0; path < kMaxPathCount; ++path) {
    add_event(lab::EventKind::set_path, 2s, 45s, path).path_changes = {{.mtu = 1000}};
  }
  start_world();
  world_->run_for(2s);
  send_messages(0, 1, 20_KiB);
  expect_all_delivered_once(10s);
  world_->run_for(45s);
  run_steady_load(3s, 4_KiB);
  EXPECT_EQ(count_tcp_paths(), 0);
  EXPECT_TRUE(get_path(kMaxPathCount - 1).usable);
  expect_no_reconnect();
}

TEST_F(TcpPathTest, TcpIsFoundAlthoughDeadUplinksTakeTheFreePaths) {
  add_gateways(1, std::vector(kMaxPathCount - 1, make_path(30ms, 50)));
  add_event(lab::EventKind::cut_path, 2s, 60s);
  for (std::uint32_t path = 1; path < kMaxPathCount - 1; ++path) {
    add_event(lab::EventKind::set_path, 2s, 60s, path).path_changes = {{.mtu = 1000}};
  }
  start_world();
  world_->run_for(2s);
  send_messages(0, 1, 20_KiB);
  expect_all_delivered_once(15s);
}

TEST_F(TcpPathTest, HandshakeFindsALossyRouteBesideFasterUndersizedOnes) {
  config_.deployment.uses_tcp = false;
  std::vector paths(3, make_path(5ms, 50));
  paths[0].mtu = paths[1].mtu = 500;
  paths[2].rtt = 50ms;
  paths[2].loss = 0.1;
  add_gateways(50, paths);
  start_world();
  run_steady_load(10ms, 100);
  expect_all_delivered_once(20s);
}

TEST_F(TcpPathTest, UndersizedRoutesDoNotTakeEveryRetransmissionOfAHandshake) {
  constexpr std::size_t kSenderCount = 400;
  config_.deployment.uses_tcp = false;
  std::vector paths(3, make_path(5ms, 50));
  paths[0].mtu = paths[1].mtu = 500;
  paths[2].rtt = 50ms;
  paths[2].loss = 0.25;
  add_gateways(kSenderCount, paths);
  start_world();
  run_steady_load(10ms, 100);
  world_->run_for(10s);
  // About 1 remains, and 13 if the routes take no turns.
  EXPECT_LE(kSenderCount - count_delivered(), 5U);
  world_->finish_work(200s);
}

TEST_F(TcpPathTest, BlackHoleWithoutTcpIsReported) {
  config_.deployment.uses_tcp = false;
  add_gateways(1, {make_path(30ms, 50)});
  change_path(2s, 30s, {.mtu = 1000});
  start_world();
  world_->run_for(2s);
  send_messages(0, 1, 20_KiB);
  world_->run_for(25s);
  EXPECT_EQ(get_sender().get_event_count(EventKind::disconnected), 1U);
}

TEST_F(TcpPathTest, ShortOutageOpensNoConnection) {
  add_gateways(1, {make_path(30ms, 50)});
  add_event(lab::EventKind::cut_path, 2s, 700ms);
  start_world();
  install_filter();
  run_steady_load(5s, 16_KiB);
  EXPECT_EQ(segment_count_, 0);
}

TEST_F(TcpPathTest, ThrottledUdpIsBypassedUntilTheThrottleEnds) {
  add_gateways(1, {make_path(30ms, 50)});
  start_world();
  install_filter();
  udp_interval_ = 10ms;
  run_steady_load(30s, 4_KiB);
  EXPECT_EQ(count_tcp_paths(), 1);
  EXPECT_GT(count_delivered(), get_messages().size() - 50);
  udp_interval_ = 0s;
  run_steady_load(40s, 4_KiB);
  EXPECT_EQ(count_tcp_paths(), 0);
  expect_all_delivered_once(1s);
}

TEST_F(TcpPathTest, SlowLineGetsOneShortTrial) {
  add_gateways(1, {make_path(30ms, 4)});
  start_world();
  install_filter();
  send_messages(0, 15, 1_MiB);
  world_->run_for(6s);
  const std::size_t trial_count = segment_count_;
  EXPECT_GT(trial_count, 0);
  expect_all_delivered_once(32s);
  EXPECT_EQ(segment_count_, trial_count);
}

TEST_F(TcpPathTest, UrgentLaneEndsATrialAndPostponesTheNext) {
  config_.scenario.load.urgent_fraction = 1;
  lab::PathSpec path = make_path(30ms, 1);
  path.buffer = 200ms;
  add_gateways(1, {path});
  start_world();
  install_filter();
  send_messages(0, 2400, 16'000);
  world_->run_for(3s);
  ASSERT_EQ(count_tcp_paths(), 1);
  get_sender().send_message({.size = 100, .priority = Priority::high});
  world_->run_for(100ms);
  EXPECT_EQ(count_tcp_paths(), 0);
  world_->run_for(10s);
  const std::size_t trial_count = segment_count_;
  world_->run_for(4min);
  EXPECT_EQ(segment_count_, trial_count);
  world_->run_for(1min);
  EXPECT_GT(segment_count_, trial_count);
  expect_all_delivered_once(3min);
}

}  // namespace
}  // namespace pullwire::sim
