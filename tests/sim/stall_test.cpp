// Conditions under which a sender once waited long, or for ever, with a working path.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

using StallTest = WorldTest;

TEST_F(StallTest, FramesThatTheEchoOfTheirRevocationOvertakesDoNotRevokeForEver) {
  add_gateways(1, {make_path(14ms, 1.5), make_path(600ms, 1.5)});
  config_.scenario.gateways[0].paths[0].backup = true;
  config_.scenario.gateways[0].send_buffer_bytes = 64_KiB;
  config_.deployment.max_message_size = 4_KiB;
  config_.deployment.standing_credit = 16_MiB;
  config_.scenario.aggregators.memory_budget_bytes = 8_KiB;
  start_world();
  world_->run_for(2s);
  send_messages(0, 30, 4_KiB);
  expect_all_delivered_once(40s);
  EXPECT_LT(get_statistics().revocations, 10U);
}

/// The parameter is whether a connection waits for memory, without which nothing is revoked.
class SharedCreditTest : public WorldTest, public testing::WithParamInterface<bool> {};

TEST_P(SharedCreditTest, ConnectionsThatShareTheCreditOfOneSessionAreNotRevoked) {
  constexpr std::uint32_t kConnectionCount = 8;
  add_gateways(1, {make_path(20ms, 100)});
  config_.scenario.aggregators.count = kConnectionCount;
  if (GetParam()) {
    config_.deployment.max_message_size = 128_KiB;
    config_.scenario.aggregators.memory_budget_bytes = 6'000'000;
  }
  config_.receipt_mode = ReceiptMode::database;
  config_.has_one_database = config_.deployment.has_mutual_standbys = true;
  start_world();
  for (std::uint32_t index = 1; index < kConnectionCount; ++index) {
    world_->kill_receiver(index);
  }
  set_policy(0, {.rate_cap = 50'000});
  world_->run_for(20s);
  for (std::uint32_t index = 0; index < kConnectionCount; ++index) {
    get_sender().send_message({.size = 100'000, .aggregator = index});
  }
  expect_all_delivered_once(30s);
  // The first packet of the message that must wait is trimmed.
  EXPECT_EQ(get_statistics().revocations, GetParam() ? 1U : 0U);
}

INSTANTIATE_TEST_SUITE_P(Waiters, SharedCreditTest, testing::Bool());

/// The parameter is the seed.
class StaleDelayTest : public WorldTest, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(StaleDelayTest, PathThatRemembersALongDelayDoesNotHoldUpAFailover) {
  add_gateways(8, {make_path(1ms, 100), make_path(2ms, 100), make_path(8ms, 100)});
  config_.scenario.seed = GetParam();
  config_.receipt_mode = ReceiptMode::database;
  config_.scenario.aggregators.standby = true;
  start_world();
  run_steady_load(100ms, 20_KiB);
  // A suspend that the clock does not count shifts the one-way delays of each path in turn.
  for (ObservedSender& sender : world_->get_senders()) {
    sender.get_host().get_process().begin_suspend();
  }
  world_->run_for(3s);
  for (std::uint32_t sender = 0; sender < 8; ++sender) {
    world_->end_sender_suspend(sender);
    run_steady_load(300ms, 100);
  }
  get_receiver().get_host().get_process().pause();
  run_steady_load(10ms, 100);
  EXPECT_LT(world_->finish_work() / 1ms, 16'000);
  get_receiver().get_host().get_process().resume();
}

INSTANTIATE_TEST_SUITE_P(Seeds, StaleDelayTest, testing::Range<std::uint64_t>(1, 4));

/// The parameter is the path's random loss.
class LongPathTest : public WorldTest, public testing::WithParamInterface<double> {};

TEST_P(LongPathTest, RecoversFromTheOverflowOfItsFirstBurst) {
  lab::PathSpec path = make_path(600ms, 2.5);
  path.loss = GetParam();
  path.buffer = path.loss == 0 ? 6ms : 22ms;
  path.jitter = 10ms;
  add_gateways(8, {path});
  config_.deployment.standing_credit = 16_MiB;
  start_world();
  for (std::size_t sender = 0; sender < 8; ++sender) {
    send_messages(sender, 1, 512_KiB);
  }
  expect_all_delivered_once(30s);
}

INSTANTIATE_TEST_SUITE_P(Losses, LongPathTest, testing::Values(0.0, 0.1));

}  // namespace
}  // namespace pullwire::sim
