// What the list of gateways shows of a replay.
#include "store/fleet/fleet_reports.hpp"
#include "tests/sim/replay_fixture.hpp"

namespace pullwire::sim {
namespace {

class FleetReplayTest : public ReplayTest {
 protected:
  GatewayStatus read_status() {
    return read_gateways(get_database(), get_sender().get_host().read_true_wall_clock())->at(0);
  }
};

TEST_F(FleetReplayTest, TheListShowsEachStepOfAReplay) {
  start_world();
  world_->run_for(3s);
  const RowMap replica = send_unreplicated_messages(5);
  world_->run_for(15s);
  EXPECT_EQ(read_status().retained_messages, 5U);
  EXPECT_EQ(read_status().replay_window, 1h);

  world_->kill_sender(kOriginal);
  get_receiver().access_behavior().is_receiving = false;
  fail_over_and_promote(replica);
  EXPECT_TRUE(read_status().promotion_pending);

  world_->start_sender(kOriginal);
  run_until([&] { return !read_status().promotion_pending; });
  EXPECT_EQ(read_status().replay_pending_messages, 5U);
  EXPECT_FALSE(read_status().is_replay_complete());

  // The end is reported before the next periodic report.
  get_receiver().access_behavior().is_receiving = true;
  world_->run_for(kGatewayReportInterval - 2s);
  EXPECT_TRUE(read_status().is_replay_complete());
  EXPECT_EQ(list_applied_tags().size(), 5U);
}

}  // namespace
}  // namespace pullwire::sim
