// How fast the budget lets many senders drain a backlog.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

using BacklogRecoveryTest = WorldTest;

TEST_F(BacklogRecoveryTest, BusySendersFallNoFurtherBehindAfterAnOutage) {
  constexpr std::size_t kGatewayCount = 100;
  constexpr Duration kOutageTime = 800ms;
  add_gateways(kGatewayCount, {make_path(20ms, 300)});
  config_.scenario.aggregators.link_bits_per_second = 200e6;
  config_.scenario.aggregators.link_buffer_bytes = 512_KiB;
  start_world();
  // Four senders have a third of a load that takes three quarters of the link.
  const auto run_load = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 10ms) {
      for (std::size_t sender = 0; sender < kGatewayCount; ++sender) {
        send_messages(sender, 1, sender < 4 ? 15'000 : 1100);
      }
      world_->run_for(10ms);
    }
  };
  run_load(500ms);
  get_receiver().get_host().get_process().pause();
  run_load(kOutageTime);
  get_receiver().get_host().get_process().resume();
  run_load(3s);
  expect_all_delivered_once(5s);
  EXPECT_LT(get_max_latency(), kOutageTime * 3 / 2);
}

}  // namespace
}  // namespace pullwire::sim
