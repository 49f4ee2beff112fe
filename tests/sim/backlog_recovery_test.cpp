// How fast the budget lets many senders drain a backlog.
#include "lab/check/checker.hpp"
#include "lab/sim/scenario_simulation.hpp"
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

/// The round trips rise under a light load, and a burst that needs 10 ms of the link follows.
constexpr std::string_view kGrantStallScenario = R"(
name = "grant-stall"
duration_s = 4
aggregators = { link_mbit = 8000, link_buffer_kib = 4096 }
gateways = [{ count = 600, paths = [{ rtt_ms = 20, mbit = 100 }] }]
events = [
  { at_s = 2, for_s = 1.2, kind = "set_path", rtt_ms = 60 },
  { at_s = 2.5, kind = "burst", size_kib = 16 },
]
[load]
messages_per_s = 100
sizes = [{ weight = 0.8, min_kib = 2, max_kib = 8 }, { weight = 0.2, min_kib = 8, max_kib = 64 }]
)";

TEST(GrantStallTest, BurstAfterARiseOfTheRoundTripsGetsTheLink) {
  for (const char* setting : {"seed=1", "seed=2", "events.1.at_s=2.8", "events.1.at_s=3.1"}) {
    const auto scenario = lab::parse_scenario(kGrantStallScenario, "test", {setting});
    ASSERT_TRUE(scenario) << scenario.error().message;
    SimulationResult result = simulate_scenario(*scenario);
    const auto run = lab::check_records(*scenario, result.metadata, std::move(result.records));
    ASSERT_TRUE(run);
    ASSERT_GT(run->messages.size(), 600U);
    for (const lab::MessageRow& message : run->messages) {
      if (message.size == 16_KiB) {
        ASSERT_LT(message.confirmed_ns - message.due_ns, 300ms / 1ns) << setting;
      }
    }
  }
}

/// The busiest gateway fills its send buffer in a third of the outage.
constexpr std::string_view kFullBufferScenario = R"(
name = "full-send-buffer"
duration_s = 8
aggregators = { link_mbit = 200, link_buffer_kib = 512 }
gateways = [{ count = 100, send_buffer_mib = 1, paths = [{ rtt_ms = 20, mbit = 300 }] }]
events = [{ at_s = 1, for_s = 1.2, kind = "pause_aggregator" }]
[load]
messages_per_s = 2000
zipf = 0.85
sizes = [{ weight = 1, min_kib = 8, max_kib = 8 }]
)";

/// Incomplete messages fill the memory budget while the backlog drains.
constexpr std::string_view kClosedMemoryScenario = R"(
name = "restart-closed-memory"
duration_s = 7
gateways = [{ count = 300, send_buffer_mib = 64, paths = [{ rtt_ms = [8, 40], mbit = 300 }] }]
events = [{ at_s = 3, for_s = 1, kind = "kill_aggregator" }]
[aggregators]
link_mbit = 1600
link_buffer_kib = 1024
store = "postgres"
consume_delay_ms = 40
memory_budget_mib = 52
[load]
messages_per_s = 8000
zipf = 0.6
sizes = [
  { weight = 0.80, min_kib = 2, max_kib = 8 },
  { weight = 0.17, min_kib = 8, max_kib = 64 },
  { weight = 0.028, min_kib = 64, max_kib = 512 },
  { weight = 0.002, min_kib = 512, max_kib = 4096 },
]
)";

/// Simulates `scenario_text`, and requires each message's confirmation within `max_latency`.
void expect_max_latency(std::string_view scenario_text, Duration max_latency) {
  const auto scenario = lab::parse_scenario(scenario_text, "test", {});
  ASSERT_TRUE(scenario) << scenario.error().message;
  SimulationResult result = simulate_scenario(*scenario);
  const auto run = lab::check_records(*scenario, result.metadata, std::move(result.records));
  ASSERT_TRUE(run);
  ASSERT_GT(run->messages.size(), 10'000U);
  for (const lab::MessageRow& message : run->messages) {
    ASSERT_GT(message.confirmed_ns, message.due_ns);
    ASSERT_LT(message.confirmed_ns - message.due_ns, max_latency / 1ns);
  }
}

TEST(OutageBacklogTest, FullSendBufferDoesNotHideABacklog) {
  expect_max_latency(kFullBufferScenario, 1650ms);
}

TEST(OutageBacklogTest, ClosedMemoryDoesNotDelayTheBusiestSenders) {
  expect_max_latency(kClosedMemoryScenario, 2400ms);
}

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
