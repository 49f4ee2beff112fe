#include "lab/sim/scenario_simulation.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "lab/check/checker.hpp"

namespace pullwire::sim {
namespace {

constexpr std::string_view kScenario = R"(
name = "small"
duration_s = 5
[aggregators]
count = 2
link_mbit = 200
consume_jitter_ms = 10
[[gateways]]
count = 6
paths = [
  { rtt_ms = [10, 40], mbit = 100, loss = 0.002, jitter_ms = 1 },
  { rtt_ms = [40, 80], mbit = 30, loss = 0.01, reorder = 0.01, duplicate = 0.01, corrupt = 0.01 },
]
[load]
messages_per_s = 200
sizes = [{ weight = 1, min_kib = 2, max_kib = 64 }]
)";

std::string make_event(std::string_view kind, std::string_view keys = "") {
  return fmt::format("[[events]]\nat_s = 3\nfor_s = 1\nkind = \"{}\"\n{}\n", kind, keys);
}

lab::CheckedRun simulate_run(const std::string& events, const std::vector<std::string>& overrides) {
  const auto scenario = lab::parse_scenario(std::string(kScenario) + events, "test", overrides);
  EXPECT_TRUE(scenario) << scenario.error().message;
  SimulationResult result = simulate_scenario(*scenario);
  return *lab::check_records(*scenario, result.metadata, std::move(result.records));
}

lab::CheckedRun simulate_and_check(const std::string& events,
                                   const std::vector<std::string>& overrides = {}) {
  lab::CheckedRun run = simulate_run(events, overrides);
  EXPECT_THAT(run.violations.examples, testing::IsEmpty());
  EXPECT_THAT(run.invalid_reasons, testing::IsEmpty());
  EXPECT_GT(run.messages.size(), 1500U);
  return run;
}

std::vector<std::int64_t> list_latencies(const lab::CheckedRun& run) {
  std::vector<std::int64_t> latencies;
  for (const lab::MessageRow& row : run.messages) {
    latencies.push_back(row.get_latency_ns());
  }
  return latencies;
}

Duration get_max_latency(const lab::CheckedRun& run) {
  return Duration(std::ranges::max(list_latencies(run)));
}

TEST(ScenarioSimulationTest, SeedDeterminesTheRun) {
  const std::vector<std::int64_t> latencies = list_latencies(simulate_and_check(""));
  EXPECT_EQ(latencies, list_latencies(simulate_and_check("")));
  EXPECT_NE(latencies, list_latencies(simulate_and_check("", {"seed=2"})));
  EXPECT_GE(Duration(std::ranges::min(latencies)), 10ms);
  EXPECT_LT(Duration(std::ranges::max(latencies)), 900ms);
}

TEST(ScenarioSimulationTest, UrgentFlowsSurviveAKillOfTheGateways) {
  for (const char* layout :
       {"aggregators.group=false", "aggregators.lanes=0", "aggregators.lanes=4"}) {
    const lab::CheckedRun run =
        simulate_and_check(make_event("kill_gateways"),
                           {"durable=true", "load.urgent_fraction=0.2", "aggregators.group=true",
                            "aggregators.store='postgres'", layout});
    const std::uint32_t connection_count = layout == std::string("aggregators.lanes=4") ? 4 : 2;
    const auto urgent_count = std::ranges::count_if(
        run.messages, [&](const auto& row) { return row.key.aggregator >= connection_count; });
    EXPECT_NEAR(static_cast<double>(urgent_count) / static_cast<double>(run.messages.size()), 0.2,
                0.04)
        << layout;
  }
}

TEST(ScenarioSimulationTest, PausesAndStallsDelayMessagesForTheirLength) {
  for (const char* kind : {"pause_aggregator", "pause_gateways", "stall_consumer"}) {
    const lab::CheckedRun run = simulate_and_check(make_event(kind));
    EXPECT_GT(get_max_latency(run), 950ms) << kind;
    EXPECT_EQ(run.gateway_totals.reconnects, 0U) << kind;
  }
}

TEST(ScenarioSimulationTest, FullSendBufferHoldsMoreCompressedMessages) {
  std::vector<std::string> overrides = {"load.payload='payments'",
                                        "gateways.0.send_buffer_mib=0.25"};
  const auto sum_accept_delays = [&] {
    std::int64_t time = 0;
    const lab::CheckedRun run = simulate_and_check(make_event("stall_consumer"), overrides);
    for (const lab::MessageRow& row : run.messages) {
      time += row.accepted_ns - row.due_ns;
    }
    return time;
  };
  const std::int64_t uncompressed_wait = sum_accept_delays();
  overrides.emplace_back("load.compression=true");
  EXPECT_LT(sum_accept_delays(), uncompressed_wait / 2);
}

TEST(ScenarioSimulationTest, DurableEndsSurviveKills) {
  for (const std::string& event : {make_event("kill_gateways"), make_event("kill_aggregator"),
                                   make_event("kill_aggregator", "disk = \"stale\""),
                                   make_event("kill_aggregator", "disk = \"empty\"")}) {
    const lab::CheckedRun run = simulate_and_check(event, {"durable=true"});
    EXPECT_GT(get_max_latency(run), 950ms) << event;
    EXPECT_EQ(std::ranges::count(run.messages, 1, &lab::MessageRow::applied_count),
              std::ssize(run.messages))
        << event;
  }
}

TEST(ScenarioSimulationTest, KillWithoutTheOutboxDestroysCopies) {
  for (const auto& [durable, disk] : {std::pair("durable=false", "disk = \"kept\""),
                                      std::pair("durable=true", "disk = \"stale\""),
                                      std::pair("durable=true", "disk = \"empty\"")}) {
    const lab::CheckedRun run = simulate_and_check(make_event("kill_gateways", disk), {durable});
    EXPECT_GT(std::ranges::count(run.messages, true, &lab::MessageRow::copy_destroyed), 0) << disk;
  }
}

TEST(ScenarioSimulationTest, AddedMemberReplacesTheOnlySeed) {
  // The member starts, and the drain begins, while the database is away.
  const lab::CheckedRun run = simulate_and_check(
      "", {"durable=true", "duration_s=8",
           "aggregators={count=2, group=true, store='postgres', lanes=4, initial_members=1}",
           R"(events=[{at_s=1.9, for_s=0.5, kind="kill_database"},
                      {at_s=2, kind="add_member", aggregator=1},
                      {at_s=2.2, kind="remove_member", aggregator=0}])"});
  std::array<std::set<std::uint32_t>, 2> active_seconds;
  for (const lab::TimelineSample& sample : run.timeline) {
    if (sample.ingress_bytes > 10'000) {
      active_seconds.at(sample.aggregator).insert(sample.interval / 10);
    }
  }
  EXPECT_THAT(active_seconds[0],
              testing::AllOf(testing::Contains(0), testing::Each(testing::Lt(7))));
  EXPECT_THAT(active_seconds[1],
              testing::AllOf(testing::Contains(7), testing::Each(testing::Ge(2))));
}

TEST(ScenarioSimulationTest, StandbyReplacesAKilledAggregator) {
  const lab::CheckedRun run = simulate_and_check("[[events]]\nat_s = 3\nkind = \"kill_aggregator\"",
                                                 {"durable=true", "aggregators.standby=true"});
  EXPECT_LT(get_max_latency(run), 2s);
  EXPECT_EQ(run.gateway_totals.reconnects, 12U);
}

TEST(ScenarioSimulationTest, NothingCommitsDuringADatabaseFault) {
  for (const char* kind : {"pause_database", "kill_database", "promote_replica"}) {
    for (const char* group : {"aggregators.group=true", "aggregators.group=false"}) {
      // An aggregator restarts during the fault.
      const lab::CheckedRun run = simulate_and_check(
          make_event(kind) +
              "[[events]]\nat_s = 2.9\nfor_s = 0.5\nkind = 'stop_aggregator'\naggregator = 1",
          {"durable=true", "aggregators.store='postgres'", "aggregators.replica='synchronous'",
           group});
      for (const lab::MessageRow& row : run.messages) {
        ASSERT_TRUE(Duration(row.taken_ns) <= 3s || Duration(row.taken_ns) >= 4s) << kind;
        ASSERT_EQ(row.applied_count, 1) << kind;
      }
    }
  }
}

TEST(ScenarioSimulationTest, PromotionOfALaggingReplicaLosesTheCommitsWithinTheLag) {
  const lab::CheckedRun run =
      simulate_run(make_event("promote_replica"),
                   {"durable=true", "aggregators.group=true", "aggregators.store='postgres'",
                    "aggregators.replica='asynchronous'", "aggregators.replica_lag_s=0.5"});
  std::uint64_t lost_count = 0;
  for (const lab::MessageRow& row : run.messages) {
    const bool is_within_lag = Duration(row.taken_ns) > 2500ms && Duration(row.taken_ns) <= 3s;
    // A message that was confirmed before the fault is not sent again.
    const bool must_be_lost = is_within_lag && Duration(row.confirmed_ns) < 3s;
    ASSERT_TRUE(row.applied_count == 0 ? is_within_lag : !must_be_lost) << row.taken_ns;
    lost_count += row.applied_count == 0 ? 1 : 0;
  }
  EXPECT_GT(lost_count, 100U);
  EXPECT_EQ(run.violations.get_count(lab::ViolationKind::lost_after_delivery), lost_count);
}

TEST(ScenarioSimulationTest, StopSettlesTheHeldMessagesThatAKillRepeats) {
  // The close takes longer than the event, so the restart has to wait for it.
  const auto count_repeats = [](std::string_view kind) {
    const lab::CheckedRun run =
        simulate_and_check(make_event(kind), {"durable=true", "aggregators.consume_delay_ms=1200"});
    EXPECT_THAT(run.timeline, testing::Contains(testing::Field(&lab::TimelineSample::handshakes,
                                                               testing::Gt(0U))));
    return std::ranges::count(run.messages, 2U, &lab::MessageRow::handed_count);
  };
  EXPECT_EQ(count_repeats("stop_aggregator"), 0);
  EXPECT_GT(count_repeats("kill_aggregator"), 100);
}

TEST(ScenarioSimulationTest, PaymentsArriveIntact) {
  simulate_and_check("", {"load.payload='payments'"});
}

TEST(ScenarioSimulationTest, RejectionsReleasesNoticeAndColdStartWorkTogether) {
  const lab::CheckedRun run = simulate_and_check(
      "", {"cold_start=true", "load.notice_ms=50", "load.ordered=false",
           "aggregators.reject_fraction=0.1", "aggregators.release_fraction=0.1"});
  EXPECT_GT(
      std::ranges::count(run.messages, lab::RecordedOutcome::rejected, &lab::MessageRow::outcome),
      100);
  EXPECT_GT(std::ranges::count(run.messages, 2U, &lab::MessageRow::handed_count), 100);
}

}  // namespace
}  // namespace pullwire::sim
