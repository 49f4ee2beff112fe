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

TEST_F(OutageTest, HeldMessageDoesNotSlowLaterFailovers) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.receipt_mode = ReceiptMode::database;
  config_.scenario.aggregators.standby = true;
  for (Duration time = 2s; time < 60s; time += 10s) {
    add_event(lab::EventKind::cut_path, time, 3s);
  }
  start_world();
  const auto set_settling = [this](bool is_settling) {
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      receiver.access_behavior().is_settling = is_settling;
    }
  };
  set_settling(false);
  send_messages(0, 1, 100);
  world_->run_for(50s);
  const auto disconnect_count = get_sender().get_event_count(EventKind::disconnected);
  world_->run_for(2500ms);
  EXPECT_GT(get_sender().get_event_count(EventKind::disconnected), disconnect_count);
  set_settling(true);
}

/// The parameter is the message's size. Its transfer takes 9 s for each MiB.
class OutageSeriesTest : public WorldTest, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(OutageSeriesTest, LargeMessageOutlastsOutagesThatLookLikeFailedReceivers) {
  add_gateways(1, {make_path(20ms, 1)});
  config_.receipt_mode = ReceiptMode::database;
  config_.scenario.aggregators.standby = true;
  const Duration timeout = 30s * (GetParam() / 512_KiB);
  for (Duration time = 2s; time < 2 * timeout; time += 2s) {
    add_event(lab::EventKind::cut_path, time, 700ms);
  }
  start_world();
  send_messages(0, 1, GetParam());
  expect_all_delivered_once(timeout);
}

INSTANTIATE_TEST_SUITE_P(Sizes, OutageSeriesTest, testing::Values(512_KiB, 3_MiB));

}  // namespace
}  // namespace pullwire::sim
