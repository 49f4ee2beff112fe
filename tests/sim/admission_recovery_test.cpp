// How senders share an application that is their limit.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

constexpr std::size_t kGatewayCount = 64;
constexpr std::uint64_t kMessageSize = 8_KiB;

class SharedApplicationTest : public WorldTest {
 protected:
  SharedApplicationTest() {
    add_gateways(kGatewayCount, {make_path(20ms, 1000)});
    config_.scenario.durable = true;
    config_.scenario.aggregators.memory_budget_bytes = 16_MiB;
    config_.deployment.max_message_size = 1_MiB;
  }

  /// Every sender but 0 sends a message each `interval`, and sender 0 sends `busy_count`.
  void run_load(Duration duration, Duration interval, std::size_t busy_count) {
    for (Duration time{}; time < duration; time += interval) {
      for (std::size_t sender = 0; sender < kGatewayCount; ++sender) {
        send_messages(sender, sender == 0 ? busy_count : 1, kMessageSize);
        world_->run_for(interval / kGatewayCount);
      }
    }
  }
};

TEST_F(SharedApplicationTest, BusiestSenderFallsNoFurtherBehindAfterAStall) {
  constexpr Duration kStallTime = 1500ms;
  start_world();
  // The application takes 2,000 messages a second. The senders offer 1,825, and sender 0 offers
  // 250.
  ConsumerBehavior& behavior = get_receiver().access_behavior();
  behavior = {.batch_size = 40, .batch_interval = 20ms};
  run_load(1s, 40ms, 10);
  behavior.batch_size = 1;
  run_load(kStallTime, 40ms, 10);
  behavior.batch_size = 40;
  run_load(8s, 40ms, 10);
  expect_all_delivered_once(20s);
  EXPECT_LT(get_max_latency(0), 2 * kStallTime);
}

TEST_F(SharedApplicationTest, LargeBacklogDoesNotStarveTheOtherSenders) {
  start_world();
  // The application takes 100 messages a second, and the other senders offer 63.
  get_receiver().access_behavior() = {.batch_size = 2, .batch_interval = 20ms};
  send_messages(0, 2000, kMessageSize);
  world_->run_for(6s);
  for (int second = 0; second < 10; ++second) {
    for (std::size_t sender = 1; sender < kGatewayCount; ++sender) {
      send_messages(sender, 1, kMessageSize);
    }
    world_->run_for(1s);
  }
  expect_all_delivered_once(60s);
  for (std::uint32_t sender = 1; sender < kGatewayCount; ++sender) {
    EXPECT_LT(get_max_latency(sender), 2s) << "sender " << sender;
  }
}

}  // namespace
}  // namespace pullwire::sim
