#include <gmock/gmock.h>

#include <set>

#include "lab/scenario/schedule.hpp"
#include "tests/scenario/scenario_builder.hpp"
#include "tests/support/build_paths.hpp"

namespace pullwire::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

std::string get_parse_error(std::string_view text, const std::vector<std::string>& overrides = {}) {
  const Result<Scenario> scenario = parse_scenario(text, "input.toml", overrides);
  return scenario ? "no error" : scenario.error().message;
}

std::string replace_text(const std::string& pattern, const std::string& replacement) {
  std::string text(kMinimalScenario);
  for (std::size_t index = text.find(pattern); index != std::string::npos;
       index = text.find(pattern, index + replacement.size())) {
    text.replace(index, pattern.size(), replacement);
  }
  return text;
}

TEST(ScenarioTest, LoadsEveryScenarioOfTheRepository) {
  int file_count = 0;
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(get_source_path("scenarios"))) {
    if (entry.path().extension() == ".toml") {
      const Result<Scenario> scenario = load_scenario(entry.path());
      ASSERT_TRUE(scenario) << scenario.error().message;
      EXPECT_EQ(scenario->name, entry.path().stem());
      ++file_count;
    }
  }
  EXPECT_GE(file_count, 8);
}

TEST(ScenarioTest, AppliesDefaultsAndUnits) {
  const Scenario scenario = build_scenario({});
  const PathSpec& path = scenario.gateways.at(0).paths.at(0);
  EXPECT_EQ(scenario.seed, 1);
  EXPECT_EQ(scenario.drain_timeout, 30s);
  EXPECT_EQ(scenario.aggregators.link_buffer_bytes, 4096 * 1024);
  EXPECT_EQ(scenario.load.sizes.at(0).max_bytes, 8192);
  EXPECT_EQ(path.rtt, 20ms);
  EXPECT_EQ(path.down_bits_per_second, 12e6);
  EXPECT_EQ(path.buffer, 20ms);
}

TEST(ScenarioTest, DrawsRangesPerGatewayFromTheSeed) {
  const auto draw_round_trips = [](const std::string& seed) {
    std::set<Duration> round_trips;
    for (const GatewaySpec& gateway :
         build_scenario({seed, "gateways.0.count=50", "gateways.0.paths.0.rtt_ms=[10, 40]"})
             .gateways) {
      round_trips.insert(gateway.paths[0].rtt);
    }
    return round_trips;
  };
  const std::set<Duration> round_trips = draw_round_trips("seed=1");
  EXPECT_EQ(round_trips.size(), 50);
  EXPECT_GE(*round_trips.begin(), 10ms);
  EXPECT_LE(*round_trips.rbegin(), 40ms);
  EXPECT_EQ(round_trips, draw_round_trips("seed=1"));
  EXPECT_NE(round_trips, draw_round_trips("seed=2"));
}

TEST(ScenarioTest, ReadsCrlfAndByteOrderMark) {
  EXPECT_EQ(get_parse_error("\xef\xbb\xbf" + replace_text("\n", "\r\n")), "no error");
  EXPECT_THAT(get_parse_error("\xff\xfen"), HasSubstr("UTF-16"));
}

TEST(ScenarioTest, ErrorsNameFileLineAndKey) {
  EXPECT_THAT(get_parse_error(replace_text("rtt_ms", "rtt")),
              StartsWith("input.toml:5: gateways.0.paths.0.rtt: unknown key"));
  EXPECT_EQ(get_parse_error(replace_text("mbit = 12", "mbit = 12, loss = 2")),
            "input.toml:5: gateways.0.paths.0.loss: 2 is outside [0, 1]");
  EXPECT_EQ(get_parse_error(replace_text("count = 1", "count = \"one\"")),
            "input.toml:4: gateways.0.count: expected an integer");
  EXPECT_THAT(get_parse_error(replace_text("messages_per_s = 100\n", "")),
              StartsWith("input.toml:6: load.messages_per_s: required"));
  EXPECT_THAT(get_parse_error(replace_text("= 10\n", "= nan\n")),
              StartsWith("input.toml:2: duration_s: nan is outside"));
  EXPECT_THAT(get_parse_error(replace_text("= 10\n", "=\n")), StartsWith("input.toml:2: "));
}

TEST(ScenarioTest, RefusesBadOverrides) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"load.orderd=false", "--set: load.orderd: unknown key"},
      {"seed", "expected KEY=VALUE"},
      {"gateways.3.count=1", "not a valid array index"},
      {"name.first=1", "not a table"},
      {"gateways.0.count=1000000", "outside"},
      {"gateways.0.paths=[]", "missing or empty"},
      {"gateways.0.paths.0.rtt_ms=[5, 1]", "greater than high"},
      {"load.sizes.0.min_kib=9", "less than min_kib"},
      {"events=[{at_s=1, kind='explode'}]", "is not one of"},
      {"aggregators.replica='synchronous'", "replica: needs aggregators.store"},
      {"events=[{at_s=1, for_s=1, kind='kill_database'}]", "kill_database needs aggregators.store"},
      {"events=[{at_s=1, kind='burst'}]", "size_kib: required"},
      {"events=[{at_s=1, kind='cut_path', mbit=3}]", "mbit: unknown key"},
      {"events=[{at_s=1, kind='stall_consumer', aggregator=1}]", "outside [0, 0]"}};
  for (const auto& [assignment, expected] : cases) {
    EXPECT_THAT(get_parse_error(kMinimalScenario, {assignment}), HasSubstr(expected));
  }
}

TEST(ScenarioTest, RefusesEventsThatTheDatabaseOrAnAggregatorCannotHave) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"aggregators.replica_lag_s=1", "needs aggregators.replica = \"asynchronous\""},
      {"aggregators.replica='none'", "promote_replica needs aggregators.replica"},
      {"events=[{at_s=1, kind='pause_database'}]", "for_s: required"},
      {"events.0.aggregator=0", "aggregator: unknown key"},
      {"events.0.every_s=5", "promote_replica can occur only once"},
      {"events.1.at_s=1.5", "pause_database at 1.5 s overlaps promote_replica at 1 s"},
      {"events.1.every_s=0.5", "pause_database at 3.5 s overlaps pause_database at 3 s"},
      {"events.3.aggregator=0", "kill_aggregator at 3 s overlaps stop_aggregator at 1 s"},
      {"seed=2", "no error"}};
  for (const auto& [assignment, expected] : cases) {
    EXPECT_THAT(get_parse_error(kMinimalScenario,
                                {"aggregators={count=2, store='postgres', replica='synchronous'}",
                                 R"(events=[{at_s=1, for_s=1, kind="promote_replica"},
                                            {at_s=3, for_s=1, kind="pause_database"},
                                            {at_s=1, kind="stop_aggregator", aggregator=0},
                                            {at_s=3, kind="kill_aggregator", aggregator=1}])",
                                 assignment}),
                HasSubstr(expected));
  }
}

TEST(ScenarioTest, RefusesMembersThatTheGroupCannotHave) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"aggregators.group=false", "lanes: needs aggregators.group"},
      {"aggregators.lanes=0", "initial_members: needs aggregators.lanes"},
      {"aggregators.initial_members=4", "outside [1, 3]"},
      {"aggregators.seed_members=3", "outside [1, 2]"},
      {"events.0.aggregator=1", "is one of aggregators.initial_members"},
      {"events.0.for_s=1", "add_member has no end"},
      {"events=[{at_s=1, kind='remove_member'}]", "aggregator: required"},
      {"events.1.kind='add_member'", "add_member at 2 s overlaps add_member at 1 s"},
      {"seed=2", "no error"}};
  for (const auto& [assignment, expected] : cases) {
    EXPECT_THAT(get_parse_error(kMinimalScenario,
                                {"aggregators={count=3, group=true, lanes=4, initial_members=2}",
                                 R"(events=[{at_s=1, kind="add_member", aggregator=2},
                                            {at_s=2, kind="remove_member", aggregator=2}])",
                                 assignment}),
                HasSubstr(expected));
  }
}

TEST(ScenarioTest, DilatesTheReplicaLag) {
  const Scenario scenario =
      build_scenario({"aggregators={store='postgres', replica='asynchronous', replica_lag_s=2}"});
  EXPECT_EQ(dilate_time(scenario, 3).aggregators.replica_lag, 6s);
}

TEST(ScenarioTest, EqualSelectionNumbersSelectEqualGateways) {
  const Scenario scenario = build_scenario({"gateways.0.count=100", R"(events=[
      {at_s=1, kind="cut_path", fraction=0.25, selection=7},
      {at_s=2, kind="kill_gateways", fraction=0.25, selection=7, disk="stale"},
      {at_s=3, kind="pause_gateways", fraction=0.25},
      {at_s=4, kind="rebind_path", path=1}])"});
  EXPECT_EQ(scenario.events[0].gateways.size(), 25);
  EXPECT_EQ(scenario.events[0].gateways, scenario.events[1].gateways);
  EXPECT_EQ(scenario.events[1].disk, DiskState::stale);
  EXPECT_NE(scenario.events[0].gateways, scenario.events[2].gateways);
  EXPECT_TRUE(scenario.events[3].gateways.empty());
}

TEST(ScenarioTest, GroupLimitsTheSelection) {
  const Scenario scenario = build_scenario(
      {"gateways=[{count=2, paths=[{rtt_ms=1, mbit=1}]}, {count=2, paths=[{rtt_ms=1, mbit=1}]}]",
       "events=[{at_s=0, kind='burst', group=1, size_kib=64}]"});
  EXPECT_THAT(scenario.events[0].gateways, ElementsAre(2, 3));
  EXPECT_EQ(scenario.events[0].burst_size, 65536);
}

TEST(ScenarioTest, EventRepeatsUntilTheEndOfTheRun) {
  const Scenario scenario =
      build_scenario({"events=[{at_s=2, every_s=4, for_s=1, kind='cut_path'}]"});
  ASSERT_EQ(scenario.events.size(), 2);
  EXPECT_EQ(scenario.events[1].at, 6s);
  EXPECT_EQ(scenario.events[1].get_end(), 7s);
}

TEST(ScenarioTest, DilationMultipliesTimesAndDividesRates) {
  const Scenario scenario = dilate_time(
      build_scenario({"events=[{at_s=1, for_s=2, kind='set_path', rtt_ms=100, mbit=4}]"}), 4);
  EXPECT_EQ(scenario.duration, 40s);
  EXPECT_EQ(scenario.load.messages_per_second, 25);
  EXPECT_EQ(scenario.aggregators.link_bits_per_second, 2e9);
  EXPECT_EQ(scenario.gateways[0].paths[0].buffer, 80ms);
  EXPECT_EQ(scenario.events[0].get_end(), 12s);
  EXPECT_EQ(scenario.events[0].path_changes[0].rtt, 400ms);
  EXPECT_EQ(scenario.events[0].path_changes[0].up_bits_per_second, 1e6);
}

TEST(ScheduleTest, UndoesOverlappingEventsIndependently) {
  const Schedule<double> schedule = make_load_schedule(build_scenario({R"(events=[
      {at_s=2, for_s=3, kind="set_load", messages_per_s=300},
      {at_s=1, for_s=2, kind="set_load", messages_per_s=200}])"}));
  EXPECT_EQ(schedule.get_state(0s), 100);
  EXPECT_EQ(schedule.get_state(1s), 200);
  EXPECT_EQ(schedule.get_state(4s), 300);
  EXPECT_EQ(schedule.get_state(5s), 100);
  EXPECT_EQ(schedule.get_next_change(3s), 5s);
  EXPECT_EQ(schedule.get_next_change(5s), Duration::max());
}

TEST(ScheduleTest, ConsumerEventsAffectOnlyTheirAggregator) {
  const Scenario scenario = build_scenario({"aggregators.count=2", R"(events=[
      {at_s=1, kind="stall_consumer", aggregator=1},
      {at_s=1, kind="set_consumer", consume_per_s=50}])"});
  EXPECT_FALSE(make_consumer_schedule(scenario, 0).get_state(2s).is_stalled);
  EXPECT_TRUE(make_consumer_schedule(scenario, 1).get_state(2s).is_stalled);
  EXPECT_EQ(make_consumer_schedule(scenario, 0).get_state(2s).consume_per_second, 50);
}

}  // namespace
}  // namespace pullwire::lab
