// When a running gateway evicts its retained messages.
#include <gmock/gmock.h>

#include "tests/sim/replay_fixture.hpp"

namespace pullwire::sim {
namespace {

class EvictionTest : public ReplayTest {
 protected:
  EvictionTest() { config_.scenario.retention = 32s; }

  ConnectionStatistics get_connection() {
    const SenderHost& host = get_sender().get_host();
    return host.get_core().get_statistics(host.read_clock()).connections.at(0);
  }

  /// Restarts the gateway with a wall clock that is `error` ahead, and lets it attach.
  void restart_with_clock_error(Duration error) {
    get_sender().get_host().set_wall_clock_error(error);
    restart_original();
    world_->run_for(2s);
  }
};

TEST_F(EvictionTest, IdleGatewayEvictsSoonAfterTheRetention) {
  start_world();
  send_unreplicated_messages(3);
  world_->run_for(30s);
  EXPECT_EQ(get_connection().retained_messages, 3U);
  world_->run_for(5s);
  EXPECT_EQ(get_connection().retained_messages, 0U);
  EXPECT_EQ(get_connection().retained_bytes, 0U);
  EXPECT_EQ(get_connection().replay_window, 32s);
}

TEST_F(EvictionTest, GatewayThatWasPausedDuringAFailoverEvictsNothing) {
  start_world();
  const RowMap replica = send_unreplicated_messages(3);
  world_->run_for(1s);
  get_sender().get_host().get_process().pause();
  fail_over_and_promote(replica);
  world_->run_for(100s);
  get_sender().get_host().get_process().resume();
  world_->finish_work(30s);
  EXPECT_THAT(list_applied_tags(), testing::ElementsAre(0, 1, 2));
  // The replay has started their retention again.
  world_->run_for(40s);
  EXPECT_EQ(get_connection().retained_messages, 0U);
}

TEST_F(EvictionTest, GatewayThatStartsWithItsClockAheadEvictsNothingEarly) {
  start_world();
  const RowMap replica = send_unreplicated_messages(3);
  // Each start also sees a message that the previous one stored with its wrong clock.
  for (const Duration error : {1h, 1h, 48h}) {
    restart_with_clock_error(error);
    send_and_wait();
  }
  EXPECT_EQ(get_connection().retained_messages, 6U);
  fail_over_and_promote(replica);
  world_->finish_work(30s);
  EXPECT_THAT(list_applied_tags(), testing::SizeIs(6));
}

TEST_F(EvictionTest, RetainedMessagesKeepTheirAgeAcrossARestart) {
  start_world();
  send_and_wait();
  world_->run_for(20s);
  send_and_wait();
  restart_with_clock_error(1h);
  EXPECT_EQ(get_connection().retained_messages, 2U);
  world_->run_for(14s);
  EXPECT_EQ(get_connection().retained_messages, 1U);
  world_->run_for(20s);
  EXPECT_EQ(get_connection().retained_messages, 0U);
}

TEST_F(EvictionTest, ClockThatIsAheadAtAStartDoesNotWidenTheReplayWindow) {
  config_.scenario.retention = 0s;
  start_world();
  send_and_wait();
  get_sender().get_host().set_retention(32s);
  restart_original();
  send_and_wait();
  world_->run_for(5s);
  send_and_wait();
  // The first message is not retained, and its outcome is less than 10 s old.
  restart_with_clock_error(1h);
  EXPECT_GT(get_connection().replay_window, 5s);
  EXPECT_LT(get_connection().replay_window, 10s);
}

}  // namespace
}  // namespace pullwire::sim
