// Pauses and slow requests that are no fault move no connection. A dead member still loses its own.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class NeedlessFailoverTest : public WorldTest {
 protected:
  static constexpr std::uint32_t kMemberCount = 6;
  /// Each shard needs four connections for a lasting wait.
  static constexpr std::uint32_t kGatewayCount = 16;

  NeedlessFailoverTest() {
    add_gateways(kGatewayCount, {make_path(20ms, 100)});
    config_.scenario.aggregators.count = kMemberCount;
    config_.scenario.aggregators.group = true;
    config_.receipt_mode = ReceiptMode::transaction;
    config_.has_one_database = true;
  }

  /// Lets each gateway send on each connection every 50 ms.
  void run_load(Duration duration) {
    for (Duration time{}; time < duration; time += 50ms) {
      for (ObservedSender& sender : world_->get_senders()) {
        for (std::uint32_t index = 0; index < config_.scenario.count_flows(); ++index) {
          sender.send_message({.size = 100, .aggregator = index, .is_ordered = false});
        }
      }
      world_->run_for(50ms);
    }
  }

  void pause_member(std::uint32_t index, Duration duration) {
    get_receiver(index).get_host().get_process().pause();
    run_load(duration);
    get_receiver(index).get_host().get_process().resume();
  }

  /// Only the library's requests wait. The application's transactions still commit.
  void pause_store_requests(std::uint32_t index, Duration duration) {
    get_receiver(index).get_host().pause_store();
    run_load(duration);
    get_receiver(index).get_host().resume_store();
  }

  /// Every application holds each message for `hold_time`.
  void start_busy_group(Duration hold_time, Duration load_time) {
    start_world();
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      receiver.access_behavior().hold_time = {hold_time, hold_time};
    }
    run_load(load_time);
  }

  std::size_t count_connections(std::uint32_t index) {
    return get_receiver(index).get_host().collect_statistics(true).connections.size();
  }

  std::uint64_t count_failovers() {
    std::uint64_t count = 0;
    for (ObservedSender& sender : world_->get_senders()) {
      count += sender.get_failover_count();
    }
    return count;
  }
};

TEST_F(NeedlessFailoverTest, SendersLearnFromThePausesThatMadeThemLeave) {
  start_world();
  for (std::uint32_t index = 0; index < 3; ++index) {
    run_load(5s);
    pause_member(index, 300ms);
  }
  run_load(5s);
  const std::uint64_t failover_count = count_failovers();
  ASSERT_GE(failover_count, kGatewayCount);
  // These members have never paused, so their own reports cannot warn of it.
  for (std::uint32_t index = 3; index < kMemberCount; ++index) {
    pause_member(index, 300ms);
    run_load(5s);
  }
  EXPECT_EQ(count_failovers(), failover_count);
}

TEST_F(NeedlessFailoverTest, OnePauseDoesNotDelayALaterFailover) {
  start_world();
  run_load(1s);
  pause_member(0, 400ms);
  run_load(5s);
  const std::uint64_t failover_count = count_failovers();
  world_->kill_receiver(1);
  run_load(250ms);
  EXPECT_EQ(count_failovers(), failover_count + kGatewayCount);
}

TEST_F(NeedlessFailoverTest, BusyGroupOutlastsAPauseAndLeavesADeadMember) {
  start_busy_group(1s, 4s);
  pause_member(0, 700ms);
  run_load(5s);
  EXPECT_EQ(count_failovers(), 0U);
  const std::size_t connection_count = count_connections(1);
  world_->kill_receiver(1);
  run_load(1500ms);
  EXPECT_EQ(count_failovers(), connection_count);
}

TEST_F(NeedlessFailoverTest, StandbySessionOutlastsARecurringPause) {
  config_.scenario.aggregators.lane_count = 1;
  start_world();
  const auto pause_all_members = [&] {
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      receiver.get_host().get_process().pause();
    }
    run_load(1s);
    std::uint64_t handshake_count = 0;
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      receiver.get_host().get_process().resume();
      handshake_count += receiver.get_host().collect_statistics().handshakes;
    }
    run_load(3s);
    return handshake_count;
  };
  run_load(5s);
  for (int round = 0; round < 4; ++round) {
    pause_all_members();
  }
  const std::uint64_t handshake_count = pause_all_members();
  for (int round = 0; round < 8; ++round) {
    EXPECT_EQ(pause_all_members(), handshake_count);
  }
}

TEST_F(NeedlessFailoverTest, SlowCheckBesideCommitsIsNoOutage) {
  start_world();
  for (std::uint32_t index = 0; index < kMemberCount; ++index) {
    run_load(1050ms);
    pause_store_requests(index, 1200ms);
  }
  run_load(1s);
  EXPECT_EQ(count_failovers(), 0U);
}

TEST_F(NeedlessFailoverTest, CheckThatHangsBesideCommitsIsAnOutage) {
  start_world();
  run_load(1s);
  pause_store_requests(0, 2s);
  EXPECT_EQ(count_failovers(), kGatewayCount);
}

TEST_F(NeedlessFailoverTest, BusyGroupOutlastsAShortOutageOfOneStore) {
  start_busy_group(2500ms, 6s);
  pause_store_requests(0, 2s);
  run_load(1s);
  EXPECT_EQ(count_failovers(), 0U);
  const std::size_t connection_count = count_connections(1);
  pause_store_requests(1, 3500ms);
  EXPECT_EQ(count_failovers(), connection_count);
}

}  // namespace
}  // namespace pullwire::sim
