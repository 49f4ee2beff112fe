// What an authenticated sender that abuses the protocol costs the others, in virtual time.
#include <gmock/gmock.h>

#include "lab/check/checker.hpp"
#include "lab/sim/scenario_simulation.hpp"

namespace pullwire::sim {
namespace {

constexpr std::string_view kScenario = R"(
name = "hostile"
duration_s = 3
warmup_s = 1
[aggregators]
count = 1
link_mbit = 1000
link_buffer_kib = 1024
memory_budget_mib = 8
[[gateways]]
count = 40
paths = [{ rtt_ms = [10, 40], mbit = 100, loss = 0.001 }]
[load]
messages_per_s = 2000
sizes = [{ weight = 1, min_kib = 2, max_kib = 64 }]
)";

double measure_p99_latency(const HostileOptions& options) {
  const lab::Scenario scenario = *lab::parse_scenario(kScenario, "test");
  SimulationResult result = simulate_scenario(scenario, {.hostile_sender = options});
  const lab::CheckedRun run =
      *lab::check_records(scenario, result.metadata, std::move(result.records));
  EXPECT_THAT(run.violations.examples, testing::IsEmpty());
  EXPECT_THAT(run.invalid_reasons, testing::IsEmpty());
  std::vector<std::int64_t> latencies;
  for (const lab::MessageRow& row : run.messages) {
    latencies.push_back(row.get_latency_ns());
  }
  std::ranges::sort(latencies);
  return static_cast<double>(latencies.at(latencies.size() * 99 / 100));
}

/// Omits Abuse::idle, which is the baseline of every comparison.
std::vector<std::string> list_active_abuses() {
  std::vector<std::string> names;
  for (const auto& [name, abuse] : get_abuses_by_name()) {
    if (abuse != Abuse::idle) {
      names.push_back(name);
    }
  }
  return names;
}

/// The parameters are the abuse's name and the hostile sender's session count.
using IsolationTest = testing::TestWithParam<std::tuple<std::string, std::uint32_t>>;

TEST_P(IsolationTest, OtherSendersKeepTheirTailLatency) {
  const auto& [name, session_count] = GetParam();
  EXPECT_LE(measure_p99_latency({get_abuses_by_name().at(name), session_count}),
            1.25 * measure_p99_latency({Abuse::idle, session_count}));
}

INSTANTIATE_TEST_SUITE_P(Abuses, IsolationTest,
                         testing::Combine(testing::ValuesIn(list_active_abuses()),
                                          testing::Values(1U, 16U)));

}  // namespace
}  // namespace pullwire::sim
