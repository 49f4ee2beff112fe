#include "lab/networks/judge.hpp"

#include <gtest/gtest.h>

#include "lab/networks/capacity.hpp"
#include "lab/networks/ideal.hpp"
#include "lab/networks/random_network.hpp"
#include "lab/networks/shrink.hpp"

namespace pullwire::networks {
namespace {

/// The ingress carries 1.44 MB of payload per second, and each path a hundred times as much.
constexpr std::string_view kScenario = R"(
name = "test"
duration_s = 10
aggregators = { link_mbit = 12, link_buffer_kib = 100 }
gateways = [{ count = 2, paths = [{ rtt_ms = 20, mbit = 1200 }, { rtt_ms = 50, mbit = 1200 }] }]
load = { messages_per_s = 10, sizes = [{ weight = 1, min_kib = 14, max_kib = 14 }] }
)";
constexpr std::uint32_t kSize = 14'400;

lab::Scenario build_scenario(const std::string& events = "") {
  return *lab::parse_scenario(kScenario, "test", {"events=[" + events + "]"});
}

/// Each gateway sends a message every 100 ms, which takes 40 ms and ten packets.
lab::CheckedRun build_run() {
  lab::CheckedRun run;
  for (std::uint32_t gateway = 0; gateway < 2; ++gateway) {
    for (std::uint32_t index = 0; index < 100; ++index) {
      const std::int64_t due_ns = index * lab::kSampleIntervalNs + gateway * 50'000'000L;
      run.messages.push_back({.key = {gateway, 0, index},
                              .size = kSize,
                              .due_ns = due_ns,
                              .confirmed_ns = due_ns + 40'000'000});
    }
  }
  for (std::uint32_t interval = 0; interval < 100; ++interval) {
    run.timeline.push_back({.interval = interval, .ingress_packets = 20, .ingress_bytes = 30'000});
  }
  return run;
}

TEST(IdealTest, MessagesShareTheIngressLessItsCrossTraffic) {
  const std::vector<lab::MessageRow> rows = {{.key = {0, 0, 0}, .size = 144'000},
                                             {.key = {1, 0, 0}, .size = 144'000}};
  const auto latencies = compute_ideal_latencies(build_scenario(), rows);
  EXPECT_NEAR(static_cast<double>(latencies[0]), 120e6, 1e4);
  EXPECT_NEAR(static_cast<double>(latencies[1]), 220e6, 1e4);
  const auto crossed = compute_ideal_latencies(
      build_scenario("{at_s=0, for_s=0.11, kind='cross_traffic', mbit=6}"), rows);
  EXPECT_NEAR(static_cast<double>(crossed[1]), 270e6, 1e4);
  const auto paused =
      compute_ideal_latencies(build_scenario("{at_s=0, for_s=1, kind='pause_aggregator'}"), rows);
  EXPECT_NEAR(static_cast<double>(paused[1]), 1210e6, 1e4);
}

TEST(CapacityTest, LoadMustFitDuringFaults) {
  const double rate = get_max_message_rate(build_scenario());
  EXPECT_NEAR(rate, 0.85 * 1.5e6 / (14 * 1024 / 0.96 + 120), 0.1);
  EXPECT_NEAR(get_max_message_rate(build_scenario("{at_s=1, kind='set_link', link_mbit=6}")),
              rate / 2, 0.1);
  EXPECT_LE(get_max_message_rate(cut_lossy_paths(build_scenario(
                "{at_s=1, kind='cut_path'}, {at_s=2, kind='set_path', path=1, loss=0.3}"))),
            0);
}

TEST(JudgeTest, EachDefectFailsItsCriterion) {
  const lab::Scenario scenario = build_scenario();
  const auto has_failed = [&](Criterion criterion, auto damage_run) {
    lab::CheckedRun run = build_run();
    damage_run(run);
    return judge_run(scenario, run, 400)[criterion].has_failed();
  };
  const auto delay_messages = [](std::size_t begin, std::size_t end, Duration delay) {
    return [=](lab::CheckedRun& run) {
      for (std::size_t index = begin; index < end; ++index) {
        run.messages[index].confirmed_ns += delay.count();
      }
    };
  };
  EXPECT_FALSE(judge_run(scenario, build_run(), 400).find_failure());
  EXPECT_TRUE(has_failed(Criterion::latency, delay_messages(0, 3, 200ms)));
  EXPECT_FALSE(has_failed(Criterion::recovery, delay_messages(0, 9, 200ms)));
  EXPECT_TRUE(has_failed(Criterion::recovery, delay_messages(0, 40, 200ms)));
  EXPECT_TRUE(has_failed(Criterion::fairness, delay_messages(100, 160, 200ms)));
  EXPECT_TRUE(has_failed(Criterion::collapse, delay_messages(50, 200, 3s)));
  EXPECT_TRUE(has_failed(Criterion::drops, [](auto& run) { run.timeline[0].buffer_drops = 21; }));
  EXPECT_TRUE(has_failed(Criterion::wire_bytes,
                         [](auto& run) { run.timeline[0].ingress_bytes = 700'000; }));
  EXPECT_EQ(judge_run(scenario, build_run(), 5000).find_failure(), Criterion::packets);
}

TEST(JudgeTest, ExcusesOnlyTheFirstRoundTripsOfABurstOnAMisconfiguredLink) {
  const lab::Scenario scenario = build_scenario(
      "{at_s=0, kind='set_link', link_mbit=10}, {at_s=2, kind='burst', size_kib=10}");
  lab::CheckedRun run = build_run();
  run.timeline[20].buffer_drops = 100;
  EXPECT_TRUE(judge_run(scenario, run, 0)[Criterion::drops].exceeds_limit());
  EXPECT_FALSE(judge_run(scenario, run, 0)[Criterion::drops].has_failed());
  run.timeline[21].buffer_drops = 100;
  EXPECT_TRUE(judge_run(scenario, run, 0)[Criterion::drops].has_failed());
}

TEST(RandomNetworkTest, SeedDeterminesANetworkWhoseLoadFits) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    const toml::table network = draw_network(seed, 60'000);
    EXPECT_EQ(network, draw_network(seed, 60'000));
    const lab::Scenario scenario = cut_lossy_paths(*parse_network(network));
    EXPECT_LE(scenario.load.messages_per_second, get_max_message_rate(scenario)) << seed;
  }
}

TEST(ShrinkTest, KeepsOnlyWhatTheFailureNeeds) {
  const toml::table network = toml::parse(
      std::string(kScenario) +
      "events = [{at_s=1, kind='burst', size_kib=4}, {at_s=2, for_s=1, kind='stall_consumer'}]");
  const lab::Scenario small = *parse_network(shrink_network(network, [](const auto& scenario) {
    return std::ranges::count(scenario.events, lab::EventKind::burst, &lab::Event::kind) != 0;
  }));
  EXPECT_EQ(small.events.size(), 1);
  ASSERT_EQ(small.gateways.size(), 1);
  EXPECT_EQ(small.gateways[0].paths.size(), 1);
}

}  // namespace
}  // namespace pullwire::networks
