#include "lab/report/report.hpp"

#include <gmock/gmock.h>

#include "lab/record/record_file.hpp"
#include "lab/report/check_command.hpp"
#include "lab/report/summary.hpp"
#include "tests/check/run_builder.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire::lab {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

class ReportTest : public testing::Test, public RunBuilder {
 protected:
  Verdict write_files() {
    return *write_report(scenario, metadata, records, directory_.get_path());
  }

  Json write_summary() {
    write_files();
    return Json::parse(directory_.read_file("summary.json"));
  }

  TemporaryDirectory directory_;
};

TEST_F(ReportTest, AttributesEachSecondAndHandshakeToOneFault) {
  scenario = build_scenario({"aggregators.store='postgres'", R"(events=[
      {at_s=2, for_s=0.5, kind="pause_database"}, {at_s=3, kind="rebind_path"},
      {at_s=6, for_s=3, kind="kill_database"}, {at_s=9.5, kind="stop_aggregator"}])"});
  metadata.database_outages = {{0, 510 * kMs}, {2, 3'200 * kMs}};
  add_message({.index = 0}, 100 * kMs, 900 * kMs);
  add_message({.index = 1}, 2'100 * kMs, 450 * kMs);
  // It is due before the second fault, which delays it.
  add_message({.index = 2}, 5'990 * kMs, 3'300 * kMs);
  records.samples = {{.interval = 19, .handshakes = 100},
                     {.interval = 20, .handshakes = 1},
                     {.interval = 59, .handshakes = 2},
                     {.interval = 60, .handshakes = 7}};
  EXPECT_THAT(write_files().text,
              HasSubstr("pause_database at 2 s: no writable database for 510 ms, worst-second p99 "
                        "450 ms, 3 new handshakes"));
  EXPECT_EQ(write_summary()["faults"], Json::parse(R"([
      {"kind": "pause_database", "at_s": 2, "unwritable_ms": 510, "second_count": 1,
       "worst_second_p99_ms": 450, "handshakes": 3},
      {"kind": "kill_database", "at_s": 6, "unwritable_ms": 3200, "second_count": 1,
       "worst_second_p99_ms": 3300, "handshakes": 7},
      {"kind": "stop_aggregator", "at_s": 9.5, "unwritable_ms": null, "second_count": 0,
       "worst_second_p99_ms": null, "handshakes": 0}])"));
}

TEST_F(ReportTest, CountsReconnectsAndFlagsBySecond) {
  add_message({.index = 0}, 100 * kMs, 1000 * kMs);
  add_message({.index = 1}, 200 * kMs, 1000 * kMs);
  records.receives.back().unflagged_count = 0;
  records.receives.back().redelivered_count = 1;
  records.reconnects = {{1, {1, 0, 2}}, {3, {0, 0, 0, 0, 5}}, {1, {3}}};
  const Json summary = write_summary();
  EXPECT_EQ(summary["reconnects_by_cause"], Json::parse(R"({"silence": 4, "store": 0,
      "slow_member": 2, "fenced": 0, "drain": 5, "closed": 0, "other": 0})"));
  EXPECT_EQ(summary["by_second"][1]["reconnects"]["silence"], 4);
  EXPECT_EQ(summary["by_second"][1]["reconnects"]["drain"], 0);
  EXPECT_EQ(summary["by_second"][3]["reconnects"]["drain"], 5);
  EXPECT_EQ(summary["by_second"][1]["flagged"], 1);
  EXPECT_EQ(summary["flagged_percent"], 50);
}

TEST_F(ReportTest, WritesCsvInScenarioTime) {
  metadata.time_dilation = 2;
  add_message({}, 100 * kMs);
  records.sends.push_back(SendRecord::create({.index = 1}, 0, 200 * kMs));
  records.samples = {
      {.interval = 1,
       .ingress_packets = 9,
       .ingress_bytes = 900,
       .buffer_drops = 1,
       .ingress_queue_max_ns = 8000},
      {.interval = 1, .socket_drops = 2, .unconsumed_bytes = 5, .rss_bytes = 6, .cpu_ns = 7}};
  EXPECT_EQ(write_files().get_exit_status(), 1);
  EXPECT_EQ(directory_.read_file("messages.csv"),
            "gateway,aggregator,index,size,due_ns,handed_ns,taken_ns,confirmed_ns,outcome,"
            "handed_count,redelivered_count,applied_count,payload_ok\n"
            "0,0,0,2048,50000000,55000000,56000000,61000000,delivered,1,0,1,1\n"
            "0,0,1,0,100000000,,,,,0,0,0,1\n");
  EXPECT_THAT(directory_.read_file("timeline.csv"),
              EndsWith("cpu_ns\n0,0,0,0,0,0,0,0,0\n100000000,0,9,900,3,4,5,6,7\n"));
}

TEST_F(ReportTest, PercentilesAreNearestRankAfterWarmup) {
  scenario.warmup = 1s;
  add_message({.gateway = 1}, 0, 9000 * kMs);
  for (std::uint32_t index = 0; index < 1000; ++index) {
    add_message({.index = index}, (1000 + index * 2) * kMs, (1100 - index) * kMs);
  }
  const Json summary = write_summary();
  const Json expected = {{"count", 1000}, {"p50", 600},  {"p99", 1090},
                         {"p999", 1099},  {"max", 1100}, {"worst_second_p99", 1095}};
  EXPECT_EQ(summary["latency_ms"], expected);
  for (const char* key : {"by_size_band", "by_group", "by_aggregator"}) {
    EXPECT_EQ(summary[key][0]["latency_ms"], expected) << key;
  }
  EXPECT_EQ(summary["worst_gateway"]["gateway"], 0);
  EXPECT_EQ(summary["by_second"][0]["p99_ms"], 9000);
  EXPECT_EQ(summary["by_second"][2]["p99_ms"], 595);
  EXPECT_EQ(summary["by_second"][2]["taken"], 500);
  EXPECT_EQ(summary["by_second"][3]["taken"], 6);
}

TEST_F(ReportTest, UnconfirmedMessageCountsAsInfinite) {
  add_message({}, 0);
  records.sends.push_back(SendRecord::create({.gateway = 1}, 2048, 0));
  const Json summary = write_summary();
  EXPECT_EQ(summary["latency_ms"]["p50"], 22);
  EXPECT_TRUE(summary["latency_ms"]["p99"].is_null());
  EXPECT_TRUE(summary["longest_confirmation_gap"]["duration_ms"].is_null());
  EXPECT_EQ(summary["worst_gateway"]["gateway"], 1);
  EXPECT_EQ(summary["violations"], 1);
  EXPECT_THAT(write_files().text, HasSubstr("p50 22.0, p99 inf"));
}

TEST_F(ReportTest, ComputesRatiosOverMeasurementWindow) {
  scenario.warmup = 5s;
  add_message({.index = 0}, 0, 22 * kMs, 1'000'000);
  add_message({.index = 1}, 6000 * kMs, 22 * kMs, 3'000'000);
  records.samples = {
      {.interval = 0, .ingress_packets = 1000, .ingress_bytes = 5'000'000, .cpu_ns = 900'000},
      {.interval = 60, .buffer_drops = 3, .socket_drops = 2, .cpu_ns = 7000}};
  records.gateways = {{.cpu_ns = 4000, .reconnects = 1}, {.cpu_ns = 2000, .reconnects = 2}};
  metadata.return_bytes = 1'000'000;
  const Json summary = write_summary();
  EXPECT_EQ(summary["goodput_mb_s"], 0.6);
  EXPECT_EQ(summary["ingress_drop_percent"], 0.5);
  EXPECT_EQ(summary["wire_bytes_per_payload_byte"], 1.25);
  EXPECT_EQ(summary["return_bytes_per_payload_byte"], 0.25);
  EXPECT_EQ(summary["aggregator_cpu_us_per_message"], 7);
  EXPECT_EQ(summary["gateway_cpu_us_per_message"], 3);
  EXPECT_EQ(summary["reconnects"], 3);
}

TEST_F(ReportTest, BurstLastsUntilItsLastConfirmation) {
  scenario = build_scenario({"gateways.0.count=2", "events=[{at_s=1, kind='burst', size_kib=2}]"});
  add_message({0, 0, 0}, 1000 * kMs, 80 * kMs);
  add_message({1, 0, 0}, 1000 * kMs, 150 * kMs);
  add_message({1, 0, 1}, 1001 * kMs, 900 * kMs);
  records.samples = {{.interval = 9, .buffer_drops = 1},
                     {.interval = 11, .buffer_drops = 2},
                     {.interval = 12, .buffer_drops = 4}};
  const Json burst = write_summary()["bursts"][0];
  EXPECT_EQ(burst["message_count"], 2);
  EXPECT_EQ(burst["duration_ms"], 150);
  EXPECT_EQ(burst["ingress_drops"], 2);
}

TEST_F(ReportTest, ConfirmationGapExcludesIdleTime) {
  add_message({.index = 0}, 0, 300 * kMs);
  add_message({.index = 1}, 100 * kMs, 600 * kMs);
  add_message({.index = 2}, 5000 * kMs, 350 * kMs);
  const Json gap = write_summary()["longest_confirmation_gap"];
  EXPECT_EQ(gap["duration_ms"], 400);
  EXPECT_DOUBLE_EQ(gap["start_s"], 0.3);
}

TEST_F(ReportTest, RecoveryRunsFromReturnOrFromKillWithStandby) {
  scenario =
      build_scenario({"gateways.0.count=2", "events=[{at_s=1, kind='kill_aggregator', for_s=1}]"});
  add_message({0, 0, 0}, 1500 * kMs, 700 * kMs);
  // This confirmation was in flight at the kill.
  add_message({1, 0, 0}, 985 * kMs, 22 * kMs);
  add_message({1, 0, 1}, 1500 * kMs, 900 * kMs);
  EXPECT_EQ(write_summary()["recoveries"][0]["p99_ms"], 400);
  scenario.aggregators.standby = true;
  const Json recovery = write_summary()["recoveries"][0];
  EXPECT_EQ(recovery["p50_ms"], 1200);
  EXPECT_EQ(recovery["p99_ms"], 1400);
}

TEST_F(ReportTest, ColdStartLastsUntilEveryGatewayHasConfirmation) {
  scenario.cold_start = true;
  add_message({0, 0, 0}, 0, 30 * kMs);
  add_message({1, 0, 0}, 100 * kMs, 400 * kMs);
  const Json recovery = write_summary()["recoveries"][0];
  EXPECT_EQ(recovery["p50_ms"], 30);
  EXPECT_EQ(recovery["max_ms"], 500);
}

TEST_F(ReportTest, LabelsSimulationAndEscapesText) {
  scenario.name = "<script>\xff";
  metadata = {.simulated = true, .counters = {{"<script>", 1}}, .notes = {"<script>"}};
  add_message({}, 0);
  const Verdict verdict = write_files();
  EXPECT_EQ(verdict.get_exit_status(), 0);
  EXPECT_THAT(verdict.text, HasSubstr("SIMULATED"));
  EXPECT_THAT(directory_.read_file("report.html"), HasSubstr("SIMULATED"));
  EXPECT_THAT(directory_.read_file("report.html"), Not(HasSubstr("<script>")));
}

TEST_F(ReportTest, ReportsFullDisk) {
  add_message({}, 0);
  std::filesystem::create_symlink("/dev/full", directory_.get_path() / "messages.csv");
  EXPECT_THAT(write_report(scenario, metadata, records, directory_.get_path()).error().message,
              HasSubstr("messages.csv: No space left"));
}

TEST_F(ReportTest, CheckCommandMergesMachines) {
  const std::filesystem::path& root = directory_.get_path();
  std::ofstream(root / "scenario.toml") << kMinimalScenario;
  std::filesystem::create_directory(root / "host0");
  std::filesystem::create_directory(root / "host1");
  add_message({}, 0, 10 * kMs);
  (*RecordFile<SendRecord>::open(root / "host0/gateway.records", 1))[0] = records.sends[0];
  (*RecordFile<ReceiveRecord>::open(root / "host1/ledger.records", 1))[0] = records.receives[0];
  const auto run_command = [&](const std::string& options) {
    CLI::App app;
    int exit_status = -1;
    add_check_command(app, exit_status);
    app.parse("check " + (root / "scenario.toml").string() + " --records " + root.string() +
              " --output " + root.string() + " --set load.messages_per_s=0" +
              " --set \"events=[{at_s=0, kind='burst', size_kib=2}]\" " + options);
    return exit_status;
  };
  EXPECT_EQ(run_command("--copy-loss 0 0 1.5"), 1);
  EXPECT_EQ(run_command("--clock-uncertainty-ms 2"), 0);
  EXPECT_EQ(run_command("--clock-uncertainty-ms 2 --set gateways.0.count=2"), 1);
  EXPECT_EQ(run_command("--clock-uncertainty-ms 2 --set gateways.0.count=2 --exclude-gateway 1"),
            0);
  EXPECT_EQ(run_command("--set unknown_key=1"), 2);
}

}  // namespace
}  // namespace pullwire::lab
