#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

using ShapingTest = WorldTest;

TEST_F(ShapingTest, WeightsDivideAContendedLink) {
  add_gateways(2, {make_path(20ms, 200)});
  config_.scenario.aggregators.link_bits_per_second = 40e6;
  config_.scenario.aggregators.link_buffer_bytes = 256_KiB;
  start_world();
  set_policy(0, {.weight = 3});
  send_messages(0, 500, 32_KiB);
  send_messages(1, 500, 32_KiB);
  // The first windows are equal, whatever the weights.
  world_->run_for(500ms);
  const std::array initial_counts{count_delivered(0), count_delivered(1)};
  world_->run_for(2500ms);
  EXPECT_NEAR(static_cast<double>(count_delivered(0)) / static_cast<double>(count_delivered(1)), 3,
              0.5);
  world_->run_for(500ms);
  EXPECT_NEAR(static_cast<double>(count_delivered(0) - initial_counts[0]) /
                  static_cast<double>(count_delivered(1) - initial_counts[1]),
              3, 0.5);
}

TEST_F(ShapingTest, TopUpsOfDistantSendersDoNotStarveANearOne) {
  add_gateways(1, {make_path(1ms, 100)});
  add_gateways(7, {make_path(100ms, 100)});
  config_.scenario.aggregators = {.link_bits_per_second = 8e6, .link_buffer_bytes = 256_KiB};
  config_.deployment.standing_credit = 16_MiB;
  start_world();
  for (std::size_t sender = 1; sender < 8; ++sender) {
    send_messages(sender, 2, 1_MiB);
  }
  send_messages(0, 100, 64_KiB);
  world_->run_for(10s);
  for (int second = 0; second < 20; second += 5) {
    const std::size_t previous_count = count_delivered(0);
    world_->run_for(5s);
    EXPECT_TRUE(count_delivered(0) > previous_count || previous_count == 100) << second;
  }
  world_->finish_work();
}

TEST_F(ShapingTest, NearSenderKeepsAShareOfAnOverloadedLink) {
  add_gateways(1, {make_path(2ms, 100)});
  add_gateways(40, {make_path(80ms, 100)});
  config_.scenario.aggregators = {.link_bits_per_second = 1e9, .link_buffer_bytes = 1_MiB};
  start_world();
  for (std::size_t sender = 0; sender <= 40; ++sender) {
    send_messages(sender, 120, 64_KiB);
  }
  world_->run_for(1s);
  const std::size_t near_count = count_delivered(0);
  const std::size_t total_count = count_delivered();
  world_->run_for(1s);
  const std::size_t mean_count = (count_delivered() - total_count) / 41;
  EXPECT_GT(count_delivered(0) - near_count, mean_count / 8);
}

TEST_F(ShapingTest, RateCapHoldsBackOneSenderOnly) {
  add_gateways(2, {make_path(20ms, 100)});
  config_.deployment.standing_credit = 64_KiB;
  start_world();
  set_policy(0, {.rate_cap = 1_MiB});
  send_messages(0, 500, 16_KiB);
  send_messages(1, 500, 16_KiB);
  world_->run_for(4s);
  EXPECT_NEAR(static_cast<double>(get_offered_bytes(0)), 4_MiB, 200_KiB);
  EXPECT_NEAR(static_cast<double>(count_delivered(0)), 245, 20);
  EXPECT_EQ(count_delivered(1), 500U);
}

TEST_F(ShapingTest, RateCapHoldsAcrossSessions) {
  constexpr std::uint64_t kRateCap = 10'000;
  constexpr std::uint64_t kSessionCount = 40;
  add_gateways(1, {make_path(2ms, 1000)});
  start_world();
  set_policy(0, {.rate_cap = kRateCap});
  for (const auto& [message_size, pause] : {std::pair(30'000U, 100ms), std::pair(3'000U, 10ms)}) {
    const Duration start_time = get_elapsed();
    for (std::uint64_t index = 0; index < kSessionCount; ++index) {
      world_->close_sender(0);
      world_->run_for(pause);
      world_->start_sender(0);
      send_messages(0, 1, message_size);
      expect_all_delivered_once(30s);
    }
    const std::uint64_t rate =
        kSessionCount * message_size * 1000 / ((get_elapsed() - start_time) / 1ms);
    EXPECT_LT(rate, kRateCap * 11 / 10);
    EXPECT_GT(rate, kRateCap / 2);
  }
}

TEST_F(ShapingTest, CreditFromBeforeARateCapDoesNotDelayTheNextSession) {
  add_gateways(1, {make_path(2ms, 1000)});
  // With a distant sender, the near one's grants are reserved long before their release.
  add_gateways(1, {make_path(200ms, 1000)});
  start_world();
  send_messages(0, 15, 1_MiB);
  world_->run_for(30ms);
  set_policy(0, {.rate_cap = 8000});
  world_->run_for(300ms);
  world_->kill_sender(0);
  world_->start_sender(0);
  send_messages(0, 1, 100);
  world_->run_for(3s);
  EXPECT_EQ(get_messages().back().outcome, Outcome::delivered);
}

class KilledSessionTest : public WorldTest, public testing::WithParamInterface<bool> {};

TEST_P(KilledSessionTest, TakesNoShareOfTheRateCap) {
  constexpr std::uint64_t kRateCap = 20'000;
  config_.scenario.durable = GetParam();
  add_gateways(1, {make_path(2ms, 1000)});
  start_world();
  set_policy(0, {.rate_cap = kRateCap});
  for (int count = 0; count < 5; ++count) {
    world_->run_for(200ms);
    world_->kill_sender(0);
    world_->start_sender(0);
  }
  // Without a directory outbox, the restarts leave the earlier connections attached.
  world_->run_for(GetParam() ? 1s : 10s);
  send_messages(0, 60, kRateCap / 4);
  // The standing credit leaves first.
  world_->run_for(1s);
  const std::size_t initial_count = count_delivered(0);
  world_->run_for(8s);
  EXPECT_NEAR(static_cast<double>(count_delivered(0) - initial_count), 30, 2);
}

INSTANTIATE_TEST_SUITE_P(Outboxes, KilledSessionTest, testing::Bool());

/// Sender 0 spends hundreds of kilobytes of conditional credit before it hears of a withdrawal.
class OverdraftTest : public WorldTest {
 protected:
  OverdraftTest() {
    add_gateways(2, {make_path(200ms, 400)});
    start_world();
    world_->run_for(2s);
    send_messages(0, 4, 100'000);
    world_->run_for(2s);
  }

  void expect_delivery_after_burst() {
    world_->run_for(3s);
    const std::size_t delivered_count = count_delivered(0);
    send_messages(0, 1, 2'000);
    world_->run_for(7s);
    EXPECT_GT(count_delivered(0), delivered_count);
  }
};

TEST_F(OverdraftTest, NewRateCapDoesNotStallTheSender) {
  send_messages(0, 9, 100'000);
  world_->run_for(50ms);
  set_policy(0, {.rate_cap = 8000});
  expect_delivery_after_burst();
}

TEST_F(OverdraftTest, LowerLinkRateDoesNotStallTheSender) {
  ReceiverCore& core = get_receiver().get_host().access_core();
  send_messages(0, 600, 50'000);
  world_->run_for(400ms);
  ASSERT_TRUE(core.set_link_rate(24'000));
  send_messages(1, 600, 50'000);
  expect_delivery_after_burst();
  ASSERT_TRUE(core.set_link_rate(100_mbit));
}

TEST_F(ShapingTest, WeightsDivideMemoryAmongLargeMessages) {
  constexpr std::uint64_t kMessageSize = 1_MiB;
  constexpr std::uint32_t kSenderCount = 6;
  add_gateways(kSenderCount, {make_path(2ms, 1000)});
  config_.deployment.max_message_size = 1_MiB;
  config_.scenario.aggregators.memory_budget_bytes = 4_MiB;
  start_world();
  // The application takes 4 MiB/s.
  get_receiver().access_behavior() = {.batch_size = 1,
                                      .batch_interval = Duration(1s) / (4_MiB / kMessageSize)};
  for (std::uint32_t sender = 0; sender < kSenderCount; ++sender) {
    set_policy(sender, {.weight = sender % 2 == 0 ? 10U : 1U});
    send_messages(sender, 10_MiB / kMessageSize, kMessageSize);
  }
  world_->run_for(7s);
  EXPECT_GT(count_delivered(0), 3 * count_delivered(1));
}

TEST_F(ShapingTest, WeightedLargeMessagesDoNotStarveSmallOnes) {
  add_gateways(7, {make_path(2ms, 1000)});
  config_.deployment.max_message_size = 1_MiB;
  config_.scenario.aggregators.memory_budget_bytes = 4_MiB;
  start_world();
  get_receiver().access_behavior() = {.batch_size = 1, .batch_interval = 100ms};
  for (std::uint32_t sender = 1; sender < 7; ++sender) {
    set_policy(sender, {.weight = 10});
    send_messages(sender, 15, 1_MiB);
  }
  world_->run_for(500ms);
  send_messages(0, 3, 60_KiB);
  world_->run_for(5s);
  EXPECT_EQ(count_delivered(0), 3U);
}

TEST_F(ShapingTest, LiftedRateCapHoldsNothingBack) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.deployment.standing_credit = 0;
  start_world();
  set_policy(0, {.rate_cap = 1000});
  send_messages(0, 1, 4_MiB);
  world_->run_for(100ms);
  set_policy(0, {});
  expect_all_delivered_once(1s);
}

TEST_F(ShapingTest, PausedSenderWaitsUntilItIsResumed) {
  add_gateways(2, {make_path(20ms, 100)});
  start_world();
  set_policy(0, {.paused = true});
  run_steady_load(1s, 2_KiB);
  world_->run_for(60s);
  EXPECT_EQ(count_delivered(0), 0U);
  EXPECT_EQ(count_delivered(1), 100U);
  set_policy(0, {});
  expect_all_delivered_once(1s);
  expect_no_reconnect();
}

TEST_F(ShapingTest, PausedReceiverAdmitsNothing) {
  add_gateways(2, {make_path(20ms, 100)});
  start_world();
  get_receiver().get_host().access_core().set_paused(true);
  run_steady_load(1s, 2_KiB);
  world_->run_for(60s);
  EXPECT_EQ(get_receiver().get_host().take_peak_unconsumed_bytes(), 0U);
  get_receiver().get_host().access_core().set_paused(false);
  expect_all_delivered_once(1s);
  expect_no_reconnect();
}

TEST_F(ShapingTest, TrimmedPacketsAreReportedAndSentAgain) {
  add_gateways(20, {make_path(20ms, 100)});
  config_.scenario.aggregators = {
      .link_bits_per_second = 100e6, .link_buffer_bytes = 64_KiB, .trimming = true};
  config_.deployment.standing_credit = 4_MiB;
  start_world();
  for (std::size_t sender = 0; sender < 20; ++sender) {
    send_messages(sender, 1, 64_KiB);
  }
  expect_all_delivered_once(3s);
  EXPECT_GT(get_statistics().trimmed_packets, 20U);
}

}  // namespace
}  // namespace pullwire::sim
