// What slow, paused and killed senders with large messages cost the other senders.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

/// Senders 0 and 1 are fast, and send small and large messages. The others send a burst of three
/// times the memory budget.
class SlowSenderTest : public WorldTest {
 protected:
  static constexpr std::uint32_t kFastCount = 2;
  static constexpr std::uint32_t kBurstCount = 24;
  static constexpr std::uint64_t kLargeSize = 512_KiB;

  void add_senders(double burst_mbit) {
    add_gateways(kFastCount, {make_path(20ms, 200)});
    add_gateways(kBurstCount, {make_path(40ms, burst_mbit)});
    config_.deployment.max_message_size = kLargeSize;
    config_.scenario.aggregators.memory_budget_bytes = kBurstCount * kLargeSize / 3;
  }

  void send_burst() {
    for (std::uint32_t sender = kFastCount; sender < kFastCount + kBurstCount; ++sender) {
      send_messages(sender, 1, kLargeSize);
    }
  }

  /// Lets the fast senders send for 3 s, and waits for their outcomes.
  void run_fast_senders() {
    for (int step = 0; step < 60; ++step) {
      send_messages(0, 1, 4_KiB);
      send_messages(1, step % 5 == 0 ? 1 : 0, kLargeSize);
      world_->run_for(50ms);
    }
    world_->run_for(1s);
  }

  void expect_latency_bounds(Duration small_bound, Duration large_bound) {
    EXPECT_LT(get_max_latency(0) / 1ms, small_bound / 1ms);
    EXPECT_LT(get_max_latency(1) / 1ms, large_bound / 1ms);
  }
};

TEST_F(SlowSenderTest, SlowLinesHoldUpNoFastSender) {
  add_senders(1);
  start_world();
  send_burst();
  world_->run_for(100ms);
  run_fast_senders();
  expect_latency_bounds(100ms, 400ms);
  expect_all_delivered_once(30s);
}

TEST_F(SlowSenderTest, TransfersOfOneSecondHoldUpNoFastSender) {
  add_senders(4);
  start_world();
  send_burst();
  world_->run_for(100ms);
  run_fast_senders();
  expect_latency_bounds(100ms, 400ms);
  expect_all_delivered_once(10s);
}

TEST_F(SlowSenderTest, SilentSendersHoldUpOnlyLargeMessagesAndOnlyOnce) {
  add_senders(100);
  start_world();
  send_burst();
  world_->run_for(50ms);
  for (std::uint32_t sender = kFastCount; sender < kFastCount + kBurstCount; sender += 2) {
    get_sender(sender).get_host().get_process().pause();
    world_->kill_sender(sender + 1);
  }
  run_fast_senders();
  expect_latency_bounds(100ms, 1s);
  for (std::uint32_t sender = kFastCount; sender < kFastCount + kBurstCount; sender += 2) {
    get_sender(sender).get_host().get_process().resume();
  }
}

}  // namespace
}  // namespace pullwire::sim
