#include "tests/sim/world_fixture.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire::sim {
namespace {

using MemoryTest = WorldTest;

// A sanitizer needs minutes for the 2.5 GB of the full count.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr std::size_t kIncastSenderCount = 60;
#else
constexpr std::size_t kIncastSenderCount = 600;
#endif

TEST_F(MemoryTest, LargestMessagesFromAllSendersAtOnceFitASmallBudget) {
  add_gateways(kIncastSenderCount, {make_path(10ms, 1000)});
  config_.scenario.aggregators.memory_budget_bytes = 32_MiB;
  start_world();
  for (std::size_t sender = 0; sender < kIncastSenderCount; ++sender) {
    send_messages(sender, 1, 4_MiB);
  }
  expect_all_delivered_once(20s);
  EXPECT_LE(get_receiver().get_host().take_peak_unconsumed_bytes(), 32_MiB);
  expect_no_reconnect();
}

TEST_F(MemoryTest, ApplicationStalledForTenTimesEveryTimeoutKeepsItsSenders) {
  add_gateways(3, {make_path(20ms, 100), make_path(50ms, 20)});
  config_.scenario.aggregators.memory_budget_bytes = 4_MiB;
  start_world();
  get_receiver().access_behavior().is_settling = false;
  for (std::size_t sender = 0; sender < 3; ++sender) {
    send_messages(sender, 20, 1_MiB);
  }
  world_->run_for(10 * kReceiverIdleTimeout);
  EXPECT_EQ(count_delivered(), 0U);
  EXPECT_LE(get_receiver().get_host().take_peak_unconsumed_bytes(), 4_MiB);
  get_receiver().access_behavior().is_settling = true;
  expect_all_delivered_once(20s);
  expect_no_reconnect();
  EXPECT_GT(get_sender().get_event_count(EventKind::writable), 0U);
}

TEST_F(MemoryTest, SilentSendersLoseTheirReservations) {
  add_gateways(5, {make_path(20ms, 100)});
  config_.scenario.aggregators.memory_budget_bytes = 4_MiB;
  start_world();
  for (std::size_t sender = 1; sender < 5; ++sender) {
    send_messages(sender, 1, 4_MiB);
  }
  world_->run_for(150ms);
  ASSERT_EQ(get_statistics().unconsumed_bytes, 4_MiB);
  for (std::size_t sender = 1; sender < 5; ++sender) {
    get_sender(sender).get_host().get_process().pause();
  }
  send_messages(0, 1, 4_MiB);
  world_->run_for(5s);
  EXPECT_EQ(count_delivered(0), 1U);
  EXPECT_GT(get_statistics().revocations, 0U);
  for (std::size_t sender = 1; sender < 5; ++sender) {
    get_sender(sender).get_host().get_process().resume();
  }
  expect_all_delivered_once(10s);
}

TEST_F(MemoryTest, LargestMessageAtOneMbitFinishesUnderMemoryPressure) {
  add_gateways(1, {make_path(50ms, 1)});
  add_gateways(4, {make_path(20ms, 20)});
  config_.scenario.aggregators.memory_budget_bytes = 8_MiB;
  start_world();
  get_receiver().access_behavior().hold_time = {1s, 1s};
  for (std::size_t sender = 1; sender < 5; ++sender) {
    send_messages(sender, 80, 1_MiB);
  }
  world_->run_for(1s);
  send_messages(0, 1, 4_MiB);
  world_->run_for(45s);
  EXPECT_EQ(count_delivered(0), 1U);
  EXPECT_LT(count_delivered(), 4 * 80U) << "the pressure ended too early";
  EXPECT_GT(count_delivered(), 45U);
  get_receiver().access_behavior().hold_time = {};
}

TEST_F(MemoryTest, SlowSendersTakeTurnsInTheirPool) {
  add_gateways(4, {make_path(50ms, 1)});
  config_.deployment.max_message_size = 1_MiB;
  config_.scenario.aggregators.memory_budget_bytes = 2_MiB;
  start_world();
  for (std::size_t sender = 0; sender < 4; ++sender) {
    send_messages(sender, 8, 1_MiB);
  }
  world_->run_for(60s);
  for (std::uint32_t sender = 0; sender < 4; ++sender) {
    EXPECT_GE(count_delivered(sender), 1U) << "sender " << sender;
  }
  world_->finish_work();
}

TEST_F(MemoryTest, DeadSenderDoesNotKeepTheSlowPool) {
  add_gateways(2, {make_path(50ms, 0.5)});
  config_.deployment.max_message_size = 512_KiB;
  config_.scenario.aggregators.memory_budget_bytes = 1_MiB;
  start_world();
  send_messages(1, 4, 512_KiB);
  world_->run_for(3s);
  send_messages(0, 4, 512_KiB);
  while (count_delivered(1) < 2) {
    world_->run_for(100ms);
  }
  world_->run_for(1500ms);
  world_->kill_sender(0);
  EXPECT_LT(world_->finish_work(), 20s);
}

TEST_F(MemoryTest, PayloadWithoutRoomIsTrimmedAndPulledLater) {
  add_gateways(8, {make_path(40ms, 100)});
  config_.deployment.max_message_size = 256_KiB;
  config_.scenario.aggregators.memory_budget_bytes = 1_MiB;
  start_world();
  for (std::size_t sender = 0; sender < 8; ++sender) {
    send_messages(sender, 1, 256_KiB);
  }
  expect_all_delivered_once(5s);
  EXPECT_GT(get_statistics().trimmed_packets, 0U);
  EXPECT_LE(get_receiver().get_host().take_peak_unconsumed_bytes(), 1_MiB);
}

TEST_F(MemoryTest, QuotaBoundsOneSenderOnly) {
  add_gateways(2, {make_path(20ms, 100)});
  start_world();
  set_policy(0, {.memory_quota = 256_KiB});
  get_receiver().access_behavior().is_settling = false;
  send_messages(0, 20, 64_KiB);
  send_messages(1, 20, 64_KiB);
  world_->run_for(3s);
  EXPECT_EQ(get_statistics().unconsumed_bytes, 256_KiB + 20 * 64_KiB);
  get_receiver().access_behavior().is_settling = true;
  expect_all_delivered_once(5s);
}

}  // namespace
}  // namespace pullwire::sim
