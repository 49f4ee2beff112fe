// A group at the limit of its database or its members' CPUs, in the scenarios of
// scenarios/overload.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "lab/report/summary.hpp"
#include "lab/sim/scenario_simulation.hpp"
#include "tests/support/build_paths.hpp"

namespace pullwire::sim {
namespace {

constexpr std::uint32_t kGatewayCount = 50;

/// Runs the scenario `name` at half of its size, and returns the content of its summary.json.
lab::Json simulate_overload(const std::string& name, std::vector<std::string> overrides) {
  overrides.insert(overrides.begin(),
                   {"aggregators.count=4", fmt::format("gateways.0.count={}", kGatewayCount)});
  const auto scenario =
      lab::load_scenario(get_source_path("scenarios/overload/" + name + ".toml"), overrides);
  SimulationResult result = simulate_scenario(*scenario, {.deployment = {.shard_count = 1}});
  const auto run = lab::check_records(*scenario, result.metadata, std::move(result.records));
  EXPECT_THAT(run->violations.examples, testing::IsEmpty());
  EXPECT_THAT(run->invalid_reasons, testing::IsEmpty());
  return lab::make_summary({*scenario, result.metadata, *run, {}});
}

lab::Json simulate_database_limit(std::vector<std::string> overrides = {}) {
  overrides.emplace_back("costs.database_cores=0.15");
  return simulate_overload("database", std::move(overrides));
}

/// Returns the confirmed messages per second in `[begin_second, end_second)`.
double compute_goodput(const lab::Json& summary, std::size_t begin_second, std::size_t end_second) {
  double count = 0;
  for (std::size_t second = begin_second; second < end_second; ++second) {
    count += summary["by_second"].at(second)["confirmed"].get<double>();
  }
  return count / static_cast<double>(end_second - begin_second);
}

TEST(GroupOverloadTest, KeepsItsGoodputAtTheLimitOfTheDatabase) {
  constexpr double kCapacity = 1600;
  const lab::Json summary = simulate_database_limit();
  EXPECT_GE(compute_goodput(summary, 12, 22), 0.85 * kCapacity);
  EXPECT_EQ(summary["reconnects_by_cause"]["slow_member"], 0);
  EXPECT_LE(summary["reconnects"], kGatewayCount);
  EXPECT_LT(summary["flagged_percent"].get<double>(), 1);
}

TEST(GroupOverloadTest, KeepsItsGoodputAtTheLimitOfTheMembersCpus) {
  constexpr double kCapacity = 4800;
  const lab::Json summary = simulate_overload("member-cpu", {"duration_s=10"});
  EXPECT_GE(compute_goodput(summary, 5, 10), 0.7 * kCapacity);
  EXPECT_EQ(summary["reconnects_by_cause"]["slow_member"], 0);
  EXPECT_LE(summary["reconnects"], kGatewayCount);
}

TEST(GroupOverloadTest, IsPromptBelowBothLimits) {
  for (const lab::Json& summary :
       {simulate_database_limit({"events=[]", "duration_s=12"}),
        simulate_overload("member-cpu", {"events=[]", "duration_s=8"})}) {
    EXPECT_LT(summary["latency_ms"]["p99"].get<double>(), 500);
    EXPECT_EQ(summary["reconnects_by_cause"]["slow_member"], 0);
  }
}

TEST(CostModelTest, TheDatabaseCommitsNoMoreRowsThanItsCpuTimeAllows) {
  // 0.15 cores are 150 rows/s, and 400 are offered.
  const lab::Json summary =
      simulate_database_limit({"events=[]", "duration_s=7", "costs.row_us=1000"});
  EXPECT_THAT(compute_goodput(summary, 0, 7), testing::AllOf(testing::Gt(30), testing::Lt(150)));
}

TEST(CostModelTest, WorkersApplyEachMessageOnceAcrossFaults) {
  const lab::Json summary = simulate_database_limit({"duration_s=14", R"(events=[
      {at_s=4, for_s=2, kind="kill_aggregator", aggregator=1},
      {at_s=7, for_s=1, kind="pause_aggregator", aggregator=2},
      {at_s=9, for_s=1, kind="pause_database"}, {at_s=11, for_s=1, kind="kill_database"}])"});
  EXPECT_GT(summary["reconnects_by_cause"]["silence"], 0);
  EXPECT_GT(summary["counters"]["failed_appends"], 0);
}

TEST(CostModelTest, JobsShareTheCoresAndWaitDuringAPause) {
  EventLoop loop;
  const Instant start_time = loop.get_time();
  Processor processor(loop, 2);
  std::vector<Duration> end_times;
  for (const Duration cpu_time : {1s, 1s, 1s, 3s}) {
    processor.run_job(cpu_time, [&] { end_times.push_back(loop.get_time() - start_time); });
  }
  loop.schedule_after(3s, [&] { processor.pause(); });
  loop.schedule_after(8s, [&] { processor.resume(); });
  loop.run_until(start_time + 1min);
  EXPECT_THAT(end_times, testing::ElementsAre(2s, 2s, 2s, 9s));
  EXPECT_EQ(processor.get_used_time(), 6s);
}

}  // namespace
}  // namespace pullwire::sim
