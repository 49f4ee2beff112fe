#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

using PathTest = WorldTest;

TEST_F(PathTest, UnequalPathsAreStriped) {
  add_gateways(1, {make_path(20ms, 60), make_path(45ms, 40)});
  start_world();
  send_messages(0, 30, 1_MiB);
  // The faster path alone needs 4.2 s.
  expect_all_delivered_once(3600ms);
  EXPECT_GT(get_offered_bytes(1), 8_MiB);
}

TEST_F(PathTest, BackupPathCarriesPayloadOnlyWhileNoOtherWorks) {
  lab::PathSpec backup = make_path(5ms, 100);
  backup.backup = true;
  add_gateways(1, {make_path(30ms, 50), backup});
  add_event(lab::EventKind::cut_path, 3s, 2s);
  start_world();
  run_steady_load(2s, 16_KiB);
  EXPECT_LT(get_offered_bytes(1), 16_KiB);
  run_steady_load(5s, 16_KiB);
  const std::uint64_t bytes_after_return = get_offered_bytes(1);
  EXPECT_GT(bytes_after_return, 2_MiB);
  run_steady_load(2s, 16_KiB);
  EXPECT_LT(get_offered_bytes(1) - bytes_after_return, 16_KiB);
  expect_all_delivered_once(1s);
  expect_no_reconnect();
}

TEST_F(PathTest, RunsOfLossesDoNotIdleTheOnlyPath) {
  lab::PathSpec path = make_path(50ms, 20);
  path.loss = 0.08;
  path.loss_burst = 4;
  add_gateways(16, {path});
  start_world();
  world_->run_for(10s);
  expect_no_reconnect();
  run_steady_load(10s, 500);
  expect_all_delivered_once(20s);
  // The maximum is that of the longest run of losses, which has no bound.
  const auto late_count = std::ranges::count_if(get_messages(), [](const MessageHistory& message) {
    return message.outcome_time.value_or(1h) - message.accept_time > 300ms;
  });
  EXPECT_LT(late_count, std::ssize(get_messages()) / 20);
}

TEST_F(PathTest, SlowLineCarriesFewBytesOtherThanPayload) {
  lab::PathSpec path = make_path(50ms, 1);
  path.buffer = 2s;
  add_gateways(1, {path});
  start_world();
  send_messages(0, 2, 1_MiB);
  expect_all_delivered_once(20s);
  EXPECT_LT(get_offered_bytes(0), 2_MiB * 1094 / 1000);
}

class CutTest : public WorldTest, public testing::WithParamInterface<lab::CutDirection> {};

TEST_P(CutTest, TrafficFailsOverAndThePathReturns) {
  add_gateways(1, {make_path(10ms, 100), make_path(40ms, 50)});
  add_event(lab::EventKind::cut_path, 2s, 3s).direction = GetParam();
  start_world();
  run_steady_load(7s, 16_KiB);
  const std::uint64_t bytes_after_return = get_offered_bytes(0);
  run_steady_load(1s, 16_KiB);
  EXPECT_GT(get_offered_bytes(0) - bytes_after_return, 1_MiB);
  expect_all_delivered_once(1s);
  EXPECT_LT(get_max_latency(), 500ms);
  expect_no_reconnect();
}

TEST_P(CutTest, FirstPathMayBeDeadAtConnect) {
  add_gateways(1, {make_path(10ms, 100), make_path(40ms, 50)});
  add_event(lab::EventKind::cut_path, 0s, std::nullopt).direction = GetParam();
  start_world();
  expect_no_reconnect();
  run_steady_load(1s, 16_KiB);
  expect_all_delivered_once(1s);
}

INSTANTIATE_TEST_SUITE_P(Directions, CutTest,
                         testing::Values(lab::CutDirection::both, lab::CutDirection::up,
                                         lab::CutDirection::down));

TEST_F(PathTest, StrandedCreditIsWrittenOff) {
  add_gateways(1, {make_path(20ms, 100), make_path(40ms, 50)});
  add_event(lab::EventKind::cut_path, 1500ms, std::nullopt);
  start_world();
  send_messages(0, 12, 1_MiB);
  expect_all_delivered_once(5s);
  EXPECT_GT(get_statistics().credit.written_off, 64_KiB);
  expect_no_reconnect();
}

TEST_F(PathTest, NatRebindingKeepsTheSession) {
  add_gateways(1, {make_path(20ms, 100)});
  add_event(lab::EventKind::rebind_path, 1500ms, std::nullopt);
  add_event(lab::EventKind::rebind_path, 10s, std::nullopt);
  start_world();
  run_steady_load(1s, 16_KiB);
  world_->run_for(9s);
  run_steady_load(1s, 16_KiB);
  expect_all_delivered_once(1s);
  EXPECT_LT(get_max_latency(), 300ms);
  expect_no_reconnect();
}

TEST_F(PathTest, ProbingFindsEachPathsMtu) {
  std::vector<lab::PathSpec> paths(3, make_path(20ms, 20));
  paths[1].mtu = 1400;
  paths[2].mtu = 1280;
  add_gateways(1, paths);
  start_world();
  send_messages(0, 24, 1_MiB);
  expect_all_delivered_once(10s);
  for (std::uint32_t index = 0; index < paths.size(); ++index) {
    EXPECT_LE(get_path(index).mtu, paths[index].mtu);
    EXPECT_GT(get_path(index).mtu, paths[index].mtu - 60);
  }
}

TEST_F(PathTest, MtuBlackHoleIsDetected) {
  add_gateways(1, {make_path(20ms, 100)});
  add_event(lab::EventKind::set_path, 3s, std::nullopt).path_changes = {{.mtu = 1280}};
  start_world();
  run_steady_load(1900ms, 16_KiB);
  ASSERT_GT(get_path(0).mtu, 1400U);
  run_steady_load(3s, 16_KiB);
  expect_all_delivered_once(1s);
  EXPECT_LE(get_path(0).mtu, 1280U);
  EXPECT_LT(get_max_latency(), 2s);
  expect_no_reconnect();
}

TEST_F(PathTest, PathThatDropsEvenBasePacketsIsAvoidedUntilItPassesThem) {
  add_gateways(1, {make_path(10ms, 100), make_path(40ms, 50)});
  add_event(lab::EventKind::set_path, 500ms, 5s).path_changes = {{.mtu = 1128}};
  start_world();
  run_steady_load(1s, 16_KiB);
  const std::uint64_t bytes_after_detection = get_offered_bytes(0);
  run_steady_load(3s, 16_KiB);
  EXPECT_LT(get_offered_bytes(0) - bytes_after_detection, 64_KiB);
  run_steady_load(5s, 16_KiB);
  EXPECT_GT(get_offered_bytes(0), 2_MiB);
  expect_all_delivered_once(1s);
  EXPECT_LT(get_max_latency(), 300ms);
}

TEST_F(PathTest, OverdueDataLeavesAPathThatSlowsDown) {
  add_gateways(1, {make_path(20ms, 50), make_path(40ms, 20)});
  add_event(lab::EventKind::set_path, 2s, std::nullopt).path_changes = {
      {.up_bits_per_second = 300'000, .buffer = 10s}};
  start_world();
  for (int count = 0; count < 16; ++count) {
    send_messages(0, 1, 244_KiB);
    world_->run_for(250ms);
  }
  expect_all_delivered_once(1s);
  EXPECT_LT(get_max_latency(), 600ms);
}

TEST_F(PathTest, NewDataAvoidsALossyPathUntilItRecovers) {
  add_gateways(1, {make_path(20ms, 100), make_path(45ms, 50)});
  add_event(lab::EventKind::set_path, 2s, 4s).path_changes = {{.loss = 0.4}};
  start_world();
  run_steady_load(2s, 16_KiB);
  const std::uint64_t bytes_after_detection = get_offered_bytes(0);
  run_steady_load(3s, 16_KiB);
  EXPECT_LT(get_offered_bytes(0) - bytes_after_detection, 512_KiB);
  run_steady_load(4s, 16_KiB);
  const std::uint64_t bytes_after_recovery = get_offered_bytes(0);
  run_steady_load(1s, 16_KiB);
  EXPECT_GT(get_offered_bytes(0) - bytes_after_recovery, 1_MiB);
  expect_all_delivered_once(1s);
}

TEST_F(PathTest, LongerRouteLeavesTheRateEstimate) {
  add_gateways(1, {make_path(20ms, 100)});
  add_event(lab::EventKind::set_path, 2s, std::nullopt).path_changes = {{.rtt = 200ms}};
  start_world();
  for (int count = 0; count < 20; ++count) {
    send_messages(0, 1, 40_KiB);
    world_->run_for(150ms);
  }
  expect_all_delivered_once(1s);
  EXPECT_GT(get_path(0).rate, 50_mbit);
  EXPECT_LT(*get_messages().back().outcome_time - get_messages().back().accept_time, 250ms);
}

TEST_F(PathTest, IdleSessionsSendNoMtuProbes) {
  add_gateways(1, {make_path(20ms, 100)});
  start_world();
  const std::uint64_t handshake_bytes = get_offered_bytes(0);
  world_->run_for(130s);
  EXPECT_LT(get_offered_bytes(0) - handshake_bytes, 4000);
  expect_no_reconnect();
}

TEST_F(PathTest, SmallMessagesSharePackets) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.host_model.sender_tick = 1us;
  start_world();
  const std::uint64_t previous_count = get_path(0).packets;
  for (int count = 0; count < 2000; ++count) {
    send_messages(0, 1, 8);
    world_->run_for(5us);
  }
  expect_all_delivered_once(1s);
  EXPECT_LT(get_path(0).packets - previous_count, 200);
}

TEST_F(PathTest, Ipv6WorksAtItsMinimumMtu) {
  lab::PathSpec path = make_path(20ms, 100);
  path.mtu = 1280;
  add_gateways(1, {path});
  config_.deployment.uses_ipv6 = true;
  start_world();
  send_messages(0, 2, 4_MiB);
  expect_all_delivered_once(2s);
  EXPECT_TRUE(get_path(0).remote_address.starts_with("[fd00:"));
}

}  // namespace
}  // namespace pullwire::sim
