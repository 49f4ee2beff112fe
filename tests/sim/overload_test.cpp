// A receiver whose I/O thread is slower than its link.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

constexpr Duration kPacketCost = 40us;
constexpr std::size_t kGatewayCount = 60;
/// Payload bytes per second, if the thread did nothing but read full packets.
constexpr double kCapacity = 1420.0 * (1s / kPacketCost);

class OverloadTest : public WorldTest {
 protected:
  OverloadTest() {
    for (std::size_t index = 0; index < kGatewayCount; ++index) {
      add_gateways(1, {make_path(4ms + 500us * index, 100), make_path(40ms, 100)});
    }
    config_.scenario.aggregators.link_bits_per_second = 1e9;
    config_.scenario.aggregators.link_buffer_bytes = 512_KiB;
    config_.deployment.shard_count = 1;
    config_.deployment.socket_buffer = 512_KiB;
    config_.host_model.packet_cost = kPacketCost;
  }

  std::uint64_t get_drop_count() { return get_receiver().get_host().get_socket_drop_count(); }
};

TEST_F(OverloadTest, GoodputStaysNearCapacityAndRecovers) {
  constexpr std::uint64_t kSize = 12'000;
  static_assert(kGatewayCount * 100 * kSize > 2 * kCapacity);
  start_world();
  run_steady_load(700ms, kSize);
  const std::size_t delivered_count = count_delivered();
  const std::uint64_t drop_count = get_drop_count();
  run_steady_load(1s, kSize);
  EXPECT_GT(static_cast<double>((count_delivered() - delivered_count) * kSize), 0.8 * kCapacity);
  EXPECT_LT(get_drop_count() - drop_count, 0.002 * (1s / kPacketCost));

  expect_all_delivered_once(3s);
  world_->run_for(2s);
  EXPECT_EQ(get_statistics().link_estimate, 1_gbit);
  send_messages(0, 1, 1000);
  world_->run_for(20ms);
  EXPECT_EQ(count_delivered(), get_messages().size());
  expect_no_reconnect();
}

TEST_F(OverloadTest, BacklogOfALongPauseDoesNotKeepOverflowingTheSocket) {
  constexpr std::uint64_t kSize = 4000;
  start_world();
  run_steady_load(100ms, kSize);
  get_receiver().get_host().get_process().pause();
  run_steady_load(3s, kSize);
  get_receiver().get_host().get_process().resume();
  run_steady_load(700ms, kSize);
  const std::uint64_t drop_count = get_drop_count();
  run_steady_load(1s, kSize);
  EXPECT_LT(get_drop_count() - drop_count, 0.002 * (1s / kPacketCost));
}

TEST_F(OverloadTest, PauseOfTheReceiverLeavesTheEstimate) {
  config_.host_model.packet_cost = 2us;
  config_.deployment.socket_buffer = 8_MiB;
  start_world();
  run_steady_load(300ms, 4000);
  get_receiver().get_host().get_process().pause();
  run_steady_load(100ms, 4000);
  get_receiver().get_host().get_process().resume();
  for (int step = 0; step < 20; ++step) {
    run_steady_load(10ms, 4000);
    EXPECT_GT(get_statistics().link_estimate, 1_gbit * 3 / 4) << "step " << step;
  }
}

TEST_F(OverloadTest, SchedulingDelayIsNoOverload) {
  config_.host_model.packet_cost = 5us;
  config_.deployment.socket_buffer = 8_MiB;
  start_world();
  // The thread needs about a quarter of a core, and runs for 1 ms at a time. It gets enough on
  // average, but only a sixth of a core for 36 ms of every 50 ms.
  Process& process = get_receiver().get_host().get_process();
  Environment& environment = world_->get_environment();
  for (Duration start_time{}; start_time < 2s; start_time += 50ms) {
    for (Duration offset{}; offset < 36ms; offset += 6ms) {
      environment.schedule_at(get_elapsed() + start_time + offset, [&] { process.pause(); });
      environment.schedule_at(get_elapsed() + start_time + offset + 5ms, [&] { process.resume(); });
    }
  }
  for (int step = 0; step < 100; ++step) {
    run_steady_load(20ms, 8000);
    ASSERT_EQ(get_statistics().link_estimate, 1_gbit) << "step " << step;
  }
  expect_all_delivered_once(1s);
  EXPECT_LT(get_max_latency(), 150ms);
}

TEST_F(OverloadTest, SendersWhosePacketsWereDroppedInAPauseResumePromptly) {
  config_.host_model.packet_cost = 5us;
  config_.deployment.socket_buffer = 64_KiB;
  start_world();
  run_steady_load(100ms, 1000);
  get_receiver().get_host().get_process().pause();
  run_steady_load(1s, 1000);
  get_receiver().get_host().get_process().resume();
  expect_all_delivered_once(1s);
}

}  // namespace
}  // namespace pullwire::sim
