// Outcomes reach their sender under loss, reordering, a small return MTU and a slow outbox.
#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {
namespace {

/// The receiver has 1 MB of replies for gateway 0 at once.
class ReplyBacklogTest : public WorldTest {
 protected:
  void expect_replies_within(const lab::PathSpec& path, Duration timeout) {
    add_gateways(1, {path});
    start_world();
    get_receiver().access_behavior().reply_fraction = 1;
    send_messages(0, 3000, 10);
    expect_all_delivered_once(timeout);
    EXPECT_LT(get_max_latency(), timeout);
    lab::Network& network = world_->get_environment().get_fabric().get_network();
    EXPECT_LT(network.get_access_link(0, 0, lab::Direction::down).get_counters().bytes, 2'000'000U);
  }
};

TEST_F(ReplyBacklogTest, FillsASlowDownlinkWithoutFloodingIt) {
  expect_replies_within(make_path(100ms, 2), 8s);
}

TEST_F(ReplyBacklogTest, PassesABufferThatIsSmallerThanABurst) {
  lab::PathSpec path = make_path(600ms, 1.5);
  path.down_bits_per_second = 400e6;
  expect_replies_within(path, 20s);
}

TEST_F(ReplyBacklogTest, RandomLossRepeatsOnlyWhatWasLost) {
  lab::PathSpec path = make_path(100ms, 100);
  path.loss = 0.1;
  expect_replies_within(path, 3s);
}

TEST_F(ReplyBacklogTest, ReorderedFramesAreAcknowledged) {
  lab::PathSpec path = make_path(20ms, 100);
  path.reorder = 0.3;
  expect_replies_within(path, 1s);
}

using ReturnPathTest = WorldTest;

TEST_F(ReturnPathTest, RepliesTakeTcpIfUdpReturnsOnlySmallPackets) {
  config_.deployment.uses_tcp = true;
  add_gateways(1, {make_path(20ms, 100)});
  start_world();
  world_->get_environment().get_fabric().set_max_return_size(600);
  get_receiver().access_behavior().reply_fraction = 1;
  run_steady_load(20s, 100);
  expect_all_delivered_once(5s);
  EXPECT_LT(get_max_latency(), 5s);
  expect_no_reconnect();
}

/// The parameter is the uplink's rate in kbit/s.
class WaitingListTest : public WorldTest, public testing::WithParamInterface<int> {};

TEST_P(WaitingListTest, RepeatedListsDoNotDisplaceTheData) {
  lab::PathSpec path = make_path(1ms, GetParam() / 1000.0);
  path.buffer = 5ms;
  path.loss = 0.02;
  add_gateways(1, {path});
  config_.deployment.max_message_size = 32_KiB;
  config_.scenario.aggregators.memory_budget_bytes = 64_KiB;
  start_world();
  send_messages(0, 3000, 200);
  expect_all_delivered_once(30s);
  EXPECT_LT(get_offered_bytes(0), 3 * 3000 * 200U);
}

INSTANTIATE_TEST_SUITE_P(Rates, WaitingListTest, testing::Values(1000, 2800));

using SlowOutboxTest = CloneTest;

TEST_F(SlowOutboxTest, OutcomeThatArrivesWhileItsMessageFailsToSyncComesAgain) {
  start_world();
  send_and_wait();
  world_->run_for(1s);
  lab::FakeDisk& disk = get_sender().get_host().get_disk();
  disk.set_faults({.sync_failure_probability = 1});
  send_messages(kOriginal, 1, 100);
  isolate_pairs({{kOriginal, kPrimary}});
  start_clone();
  run_until([&] { return get_messages().back().stored_verdict == Verdict::consumed; });
  world_->kill_sender(kClone);
  isolate_pairs({});
  run_until([&] { return get_sender().get_event_count(EventKind::connected) == 2; });
  world_->run_for(1s);
  disk.set_faults({});
  const SenderCore& core = get_sender().get_host().get_core();
  run_until([&] { return core.get_progress(0).completed_sequence == 2; });
  expect_all_delivered_once(1s);
}

}  // namespace
}  // namespace pullwire::sim
