// Outages of one direction, and long series of outages.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

using OutageTest = WorldTest;

TEST_F(OutageTest, OutcomesWithRepliesLeaveAReplyPathThatIsCutOneWay) {
  add_gateways(1, {make_path(600ms, 100), make_path(20ms, 100)});
  config_.scenario.gateways[0].paths[1].backup = true;
  add_event(lab::EventKind::cut_path, 5s, std::nullopt).direction = lab::CutDirection::down;
  // The answers to the backup path's probes bring all acks in time.
  start_world();
  get_receiver().access_behavior().reply_fraction = 1;
  run_steady_load(10s, 100);
  expect_all_delivered_once(3s);
  EXPECT_LT(get_max_latency(), 3s);
}

TEST_F(OutageTest, LargeMessageOutlastsOutagesThatLookLikeFailedReceivers) {
  add_gateways(1, {make_path(20ms, 1)});
  config_.receipt_mode = ReceiptMode::database;
  config_.scenario.aggregators.standby = true;
  for (Duration time = 2s; time < 60s; time += 2s) {
    add_event(lab::EventKind::cut_path, time, 700ms);
  }
  start_world();
  send_messages(0, 1, 512_KiB);
  expect_all_delivered_once(30s);
}

}  // namespace
}  // namespace pullwire::sim
