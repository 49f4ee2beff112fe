// How long an urgent message waits behind each kind of backlog, and what the others keep.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

constexpr Duration kMaxExtraDelay = 100ms;

class PriorityTest : public WorldTest {
 protected:
  PriorityTest() {
    config_.scenario.load.urgent_fraction = 1;
    config_.scenario.aggregators.link_bits_per_second = 1e9;
    config_.scenario.durable = true;
    config_.receipt_mode = ReceiptMode::directory;
    config_.deployment.max_message_size = 4_MiB;
  }

  void send_urgent(std::size_t sender, std::size_t count, std::uint32_t size,
                   std::uint32_t aggregator = 0) {
    for (std::size_t index = 0; index < count; ++index) {
      get_sender(sender).send_message(
          {.size = size, .aggregator = aggregator, .priority = Priority::high});
    }
  }

  bool is_urgent(const MessageHistory& message) const {
    return config_.scenario.is_urgent_flow(message.aggregator);
  }

  std::size_t count_delivered(std::uint32_t sender, Priority priority) const {
    return std::ranges::count_if(get_messages(), [&](const MessageHistory& message) {
      return message.outcome == Outcome::delivered && message.sender == sender &&
             is_urgent(message) == (priority == Priority::high);
    });
  }

  /// Lets sender 0 send `count` urgent messages, `interval` apart. Returns the longest time from
  /// the call to the outcome.
  Duration measure_urgent_latency(std::size_t count, Duration interval, std::uint32_t size = 2000) {
    Duration latency{};
    for (std::size_t index = 0; index < count; ++index) {
      const Duration start_time = get_elapsed();
      const std::size_t first_tag = get_messages().size();
      send_urgent(0, 1, size);
      world_->run_for(interval);
      const auto messages = std::span(get_messages()).subspan(first_tag);
      const auto message = std::ranges::find_if(
          messages, [&](const auto& other) { return other.sender == 0 && is_urgent(other); });
      latency = std::max(latency, message != messages.end()
                                      ? message->outcome_time.value_or(1h) - start_time
                                      : 1h);
    }
    RecordProperty("latency_ms_" + std::to_string(measurement_count_++),
                   std::to_string(to_seconds(latency) * 1000));
    return latency;
  }

  void slow_down_application(std::size_t batch_size, Duration batch_time) {
    ConsumerBehavior& behavior = get_receiver().access_behavior();
    behavior.batch_size = batch_size;
    behavior.batch_interval = batch_time;
  }
  void speed_up_application() { get_receiver().access_behavior() = {}; }

 private:
  int measurement_count_ = 0;
};

/// The parameter is the size of the backlog's messages.
class UplinkPriorityTest : public PriorityTest,
                           public testing::WithParamInterface<std::uint32_t> {};

TEST_P(UplinkPriorityTest, UrgentMessagePassesABacklog) {
  add_gateways(1, {make_path(20ms, 10)});
  config_.scenario.gateways[0].send_buffer_bytes = 32_MiB;
  start_world();
  measure_urgent_latency(1, 1s);
  const Duration idle_latency = measure_urgent_latency(3, 1s);
  send_messages(0, 60'000'000 / GetParam(), GetParam());
  EXPECT_LE(measure_urgent_latency(40, 530ms), idle_latency + kMaxExtraDelay);
  EXPECT_LT(count_delivered(0, Priority::normal), 40'000'000 / GetParam());
}

INSTANTIATE_TEST_SUITE_P(Sizes, UplinkPriorityTest, testing::Values(8_KiB, 4_MiB));

TEST_F(PriorityTest, UrgentSessionPassesTheBacklogsOfOtherSessions) {
  config_.scenario.aggregators.count = 4;
  add_gateways(1, {make_path(20ms, 10)});
  start_world();
  measure_urgent_latency(1, 1s);
  const Duration idle_latency = measure_urgent_latency(3, 1s, 100'000);
  for (std::uint32_t index = 0; index < 40; ++index) {
    get_sender().send_message({.size = 256_KiB, .aggregator = index % 4});
  }
  EXPECT_LE(measure_urgent_latency(5, 1s, 100'000), idle_latency + kMaxExtraDelay);
}

TEST_F(PriorityTest, UrgentMessageAvoidsTheSlowPathOfABacklog) {
  add_gateways(1, {make_path(20ms, 10), make_path(400ms, 10)});
  start_world();
  measure_urgent_latency(1, 1s);
  const Duration idle_latency = measure_urgent_latency(3, 1s);
  send_messages(0, 3000, 8_KiB);
  EXPECT_LE(measure_urgent_latency(30, 330ms), idle_latency + kMaxExtraDelay);
  EXPECT_GT(get_offered_bytes(1), 5_MiB);
}

TEST_F(PriorityTest, NormalClassKeepsAnEighthOfTheUplink) {
  add_gateways(1, {make_path(20ms, 10)});
  start_world();
  send_urgent(0, 1000, 8_KiB);
  send_messages(0, 1000, 8_KiB);
  world_->run_for(5s);
  const std::size_t normal_count = count_delivered(0, Priority::normal);
  const std::size_t urgent_count = count_delivered(0, Priority::high);
  EXPECT_GT(urgent_count, 5 * normal_count);
  EXPECT_LT(urgent_count, 8 * normal_count);
}

TEST_F(PriorityTest, UrgentMessagePassesTheWritesOfABacklog) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.scenario.gateways[0].send_buffer_bytes = 16_MiB;
  config_.host_model.outbox_rate = 20e6;
  start_world();
  measure_urgent_latency(1, 1s);
  const Duration idle_latency = measure_urgent_latency(3, 1s);
  send_messages(0, 1000, 60'000);
  EXPECT_LE(measure_urgent_latency(20, 230ms), idle_latency + kMaxExtraDelay);
  EXPECT_GT(count_delivered(0, Priority::normal), 600U);
}

/// The parameter is the number of senders with a backlog.
class SlowApplicationPriorityTest : public PriorityTest,
                                    public testing::WithParamInterface<std::size_t> {};

TEST_P(SlowApplicationPriorityTest, UrgentMessagePassesTheQueue) {
  constexpr Duration kMessageTime = 10ms;
  add_gateways(GetParam(), {make_path(20ms, 100)});
  start_world();
  slow_down_application(1, kMessageTime);
  measure_urgent_latency(1, 1s);
  const Duration idle_latency = measure_urgent_latency(3, 1s);
  for (std::size_t sender = 0; sender < GetParam(); ++sender) {
    send_messages(sender, 6000 / GetParam(), 10'000);
  }
  EXPECT_LE(measure_urgent_latency(20, 1030ms), idle_latency + kMessageTime + kMaxExtraDelay);
  EXPECT_LT(WorldTest::count_delivered(), 3000U);
  speed_up_application();
}

INSTANTIATE_TEST_SUITE_P(SenderCounts, SlowApplicationPriorityTest, testing::Values(1, 30));

/// The parameters are the batch size, the message size and the number of normal senders.
class UrgentShareTest
    : public PriorityTest,
      public testing::WithParamInterface<std::tuple<std::size_t, std::uint32_t, std::uint32_t>> {};

TEST_P(UrgentShareTest, SenderGainsNothingByMarkingEverythingUrgent) {
  const auto [batch_size, size, other_count] = GetParam();
  config_.scenario.durable = false;
  config_.receipt_mode = ReceiptMode::memory;
  config_.scenario.aggregators.memory_budget_bytes = 32_MiB;
  add_gateways(1 + other_count, {make_path(20ms, 1000)});
  start_world();
  slow_down_application(batch_size, batch_size * 10ms);
  send_urgent(0, 2500, size);
  for (std::uint32_t sender = 1; sender <= other_count; ++sender) {
    send_messages(sender, 2500, size);
  }
  world_->run_for(30s);
  const std::size_t urgent_count = count_delivered(0, Priority::high);
  const std::size_t mean_count = WorldTest::count_delivered() / (1 + other_count);
  RecordProperty("counts", std::to_string(urgent_count) + " " + std::to_string(mean_count));
  EXPECT_LE(urgent_count, mean_count * 11 / 10);
  EXPECT_GE(urgent_count, mean_count * 8 / 10);
  speed_up_application();
}

INSTANTIATE_TEST_SUITE_P(Loads, UrgentShareTest,
                         testing::Values(std::tuple(1, 2000, 3), std::tuple(16, 2000, 3),
                                         std::tuple(1, 70'000, 1), std::tuple(4, 20'000, 5)));

TEST_F(PriorityTest, NormalClassKeepsAShareOfASlowApplication) {
  add_gateways(1, {make_path(20ms, 100)});
  start_world();
  slow_down_application(1, 10ms);
  send_urgent(0, 3000, 10'000);
  send_messages(0, 3000, 10'000);
  world_->run_for(20s);
  const std::size_t normal_count = count_delivered(0, Priority::normal);
  const std::size_t urgent_count = count_delivered(0, Priority::high);
  EXPECT_GT(urgent_count, 2 * normal_count);
  EXPECT_LT(urgent_count, 9 * normal_count);
  speed_up_application();
}

}  // namespace
}  // namespace pullwire::sim
