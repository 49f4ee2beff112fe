// The request for credit overlaps a slow sync of the outbox.
#include <gmock/gmock.h>

#include "lab/check/checker.hpp"
#include "lab/sim/scenario_simulation.hpp"

namespace pullwire::sim {
namespace {

constexpr Duration kRoundTripTime = 40ms;
constexpr std::string_view kScenario = R"(
name = "slow-sync"
duration_s = 10
durable = true
[aggregators]
count = 1
link_mbit = 1000
[[gateways]]
count = 30
paths = [{ rtt_ms = 40, mbit = 1000 }]
[load]
messages_per_s = 20
sizes = [{ weight = 1, min_kib = 256, max_kib = 256 }]
)";

Duration measure_median_latency(Duration disk_delay, std::uint64_t standing_credit) {
  const auto scenario = lab::parse_scenario(std::string(kScenario), "test", {});
  SimulationResult result =
      simulate_scenario(*scenario, {.deployment = {.standing_credit = standing_credit},
                                    .host_model = {.disk_delay = {disk_delay, disk_delay}}});
  const lab::CheckedRun run =
      *lab::check_records(*scenario, result.metadata, std::move(result.records));
  EXPECT_THAT(run.violations.examples, testing::IsEmpty());
  std::vector<std::int64_t> latencies;
  std::ranges::transform(run.messages, std::back_inserter(latencies),
                         &lab::MessageRow::get_latency_ns);
  std::ranges::sort(latencies);
  return Duration(latencies.at(latencies.size() / 2));
}

/// Returns how much later a message is delivered if the standing credit does not cover it.
Duration measure_credit_wait(Duration disk_delay) {
  return measure_median_latency(disk_delay, 16_KiB) - measure_median_latency(disk_delay, 256_MiB);
}

TEST(SlowSyncTest, HidesTheWaitForCredit) {
  ASSERT_GT(measure_credit_wait(100us), kRoundTripTime / 2);
  EXPECT_LT(measure_credit_wait(60ms), kRoundTripTime / 4);
}

}  // namespace
}  // namespace pullwire::sim
