// Runs `pullwire-lab` on real sockets. No test requires a valid run: that depends on timing.
#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>
#include <thread>

#include "lab/emulator/tun_device.hpp"
#include "lab/run/child_process.hpp"
#include "lab/run/network_namespace.hpp"
#include "tests/support/build_paths.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire::lab {
namespace {

using Arguments = std::vector<std::string>;
using testing::Contains;
using testing::HasSubstr;

constexpr Duration kTimeout = 200s;
constexpr const char* kScenarioFile = "tests/lab/small.toml";

/// Returns `arguments` with those for a group on PostgreSQL.
Arguments add_postgres_group(Arguments arguments) {
  arguments.insert(arguments.end(), {"--set", "durable=true", "--set", "aggregators.group=true",
                                     "--set", "aggregators.store='postgres'"});
  return arguments;
}

std::vector<pid_t> list_descendants(pid_t ancestor) {
  std::vector<pid_t> pids = list_children(ancestor);
  for (std::size_t index = 0; index < pids.size(); ++index) {
    std::ranges::copy(list_children(pids[index]), std::back_inserter(pids));
  }
  return pids;
}

/// Returns the `stat` line of the process, or an empty string if it does not exist.
std::string read_process_status(pid_t pid) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  return line;
}

class LabTest : public testing::Test {
 protected:
  ChildProcess start_lab(const Arguments& arguments) const {
    const UniqueDescriptor log(::creat((directory_.get_path() / "terminal").c_str(), 0600));
    return *ChildProcess::start_program({.log_descriptor = log.get()},
                                        get_build_path("bin/pullwire-lab"), arguments);
  }

  ChildProcess start_run(Arguments arguments) const {
    arguments.insert(arguments.begin(),
                     {"run", get_source_path(kScenarioFile), "--output", directory_.get_path()});
    return start_lab(arguments);
  }

  /// Returns what the process printed.
  std::string wait_for_output(ChildProcess process) const {
    std::ignore = process.wait_for_exit(read_clock() + kTimeout);
    return directory_.read_file("terminal");
  }

  nlohmann::json read_summary() const {
    return nlohmann::json::parse(directory_.read_file("summary.json"));
  }

  /// Expects no violation, and no process that failed.
  nlohmann::json run_without_violation(const Arguments& arguments) const {
    SCOPED_TRACE(wait_for_output(start_run(arguments)));
    nlohmann::json summary = read_summary();
    EXPECT_EQ(summary["violations"], 0);
    EXPECT_EQ(summary["accidental_drops"], 0);
    EXPECT_GT(summary["messages"]["delivered"], 50);
    for (const nlohmann::json& reason : summary["invalid_reasons"]) {
      EXPECT_THAT(reason.get<std::string>(), HasSubstr("late"));
    }
    return summary;
  }

  const TemporaryDirectory& get_directory() const { return directory_; }

 private:
  TemporaryDirectory directory_;
};

TEST_F(LabTest, DurableGatewaysSendBothPriorities) {
  const nlohmann::json summary = run_without_violation(
      {"--direct", "--set", "durable=true", "--set", "load.urgent_fraction=0.3"});
  EXPECT_EQ(summary["messages"]["unconfirmed"], 0);
}

class EmulatedLabTest : public LabTest {
 protected:
  void SetUp() override {
    ChildProcess probe = *ChildProcess::start_function({}, []() -> Status {
      const Result<UniqueDescriptor> network_namespace = enter_new_network_namespace();
      const Result<TunDevice> device =
          network_namespace ? create_tun_device("probe") : network_namespace.error();
      return device ? Status() : device.error();
    });
    if (!probe.wait_for_exit(kNever)) {
      GTEST_SKIP() << "this environment allows no network namespace with a TUN device";
    }
  }
};

class TransportTest : public EmulatedLabTest, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    EmulatedLabTest::SetUp();
    const std::string_view transport = GetParam();
    if (transport == "mptcp" && !std::filesystem::exists("/proc/sys/net/mptcp")) {
      GTEST_SKIP() << "this kernel has no MPTCP";
    }
    if (transport == "tcp-bbr") {
      const int probe = socket(AF_INET, SOCK_STREAM, 0);
      const bool is_absent =
          setsockopt(probe, IPPROTO_TCP, TCP_CONGESTION, "bbr", 3) != 0 && errno == ENOENT;
      close(probe);
      if (is_absent) {
        GTEST_SKIP() << "this kernel has no BBR";
      }
    }
  }
};

TEST_P(TransportTest, DeliversEveryMessageOverImpairedPaths) {
  const nlohmann::json summary = run_without_violation({"--transport", GetParam()});
  EXPECT_EQ(summary["messages"]["unconfirmed"], 0);
  EXPECT_GT(summary["drops_by_queue"]["random_loss"], 0);
  EXPECT_GT(summary["wire_bytes"], summary["payload_bytes"]);
  EXPECT_GE(summary["latency_ms"]["p50"], 4) << "no path has a shorter round trip";
}

TEST_P(TransportTest, RecoversFromRestartsWithoutDurableState) {
  const nlohmann::json summary = run_without_violation(
      {"--transport", GetParam(), "--set", "aggregators.consume_jitter_ms=50", "--set", R"(events=[
      {at_s=0.5, for_s=0.2, kind="kill_aggregator"},
      {at_s=1.2, for_s=0.2, kind="kill_gateways", fraction=0.5}])"});
  EXPECT_GT(summary["reconnects"], 0);
}

TEST_P(TransportTest, RecoversFromAStoppedAggregator) {
  const nlohmann::json summary =
      run_without_violation({"--transport", GetParam(), "--set",
                             "events=[{at_s=0.5, for_s=0.2, kind='stop_aggregator'}]"});
  EXPECT_EQ(summary["messages"]["unconfirmed"], 0);
  EXPECT_GT(summary["reconnects"], 0);
}

INSTANTIATE_TEST_SUITE_P(Lab, TransportTest,
                         testing::Values("pullwire", "tcp-cubic", "tcp-bbr", "mptcp",
                                         "tcp-striped"));

TEST_F(EmulatedLabTest, SurvivesRebindingAndAPermanentCut) {
  const nlohmann::json summary = run_without_violation({"--set", R"(events=[
      {at_s=0.5, kind="rebind_path"}, {at_s=0.7, kind="cut_path", path=1}])"});
  EXPECT_EQ(summary["reconnects"], 0);
  EXPECT_GT(summary["drops_by_queue"]["path_cut"], 0);
}

TEST_F(EmulatedLabTest, TrimsAtAFullIngressBuffer) {
  const nlohmann::json summary = run_without_violation(
      {"--set", "aggregators.trimming=true", "--set", "aggregators.link_buffer_kib=64", "--set",
       "events=[{at_s=0.5, for_s=0.5, kind='cross_traffic', mbit=400}]"});
  EXPECT_GT(summary["drops_by_queue"]["ingress_buffer"], 0);
}

TEST_F(EmulatedLabTest, RestartsKilledProcessesFromTheirDisks) {
  const nlohmann::json summary =
      run_without_violation({"--set", "durable=true", "--set", "duration_s=3", "--set", R"(events=[
      {at_s=0.5, for_s=0.2, kind="kill_gateways", fraction=0.5},
      {at_s=1.0, for_s=0.2, kind="kill_aggregator", aggregator=0, disk="empty"},
      {at_s=1.5, for_s=0.5, kind="pause_gateways"},
      {at_s=2.5, for_s=0.2, kind="kill_aggregator", aggregator=1, disk="stale"}])"});
  EXPECT_EQ(summary["messages"]["unconfirmed"], 0);
  EXPECT_GT(summary["reconnects"], 0);
  EXPECT_GE(summary["latency_ms"]["max"], 200) << "a kill delays messages by its length";
}

TEST_F(EmulatedLabTest, GroupOnPostgresOutlivesAMemberThatNeverReturns) {
  const nlohmann::json summary = run_without_violation(
      add_postgres_group({"--set", "events=[{at_s=0.5, kind='kill_aggregator', aggregator=0}]"}));
  EXPECT_EQ(summary["messages"]["unconfirmed"], 0);
  EXPECT_GT(summary["reconnects"], 0);
  EXPECT_THAT(get_directory().read_file("messages.csv"), HasSubstr("payload_ok,key\n"));
}

TEST_F(EmulatedLabTest, LanesLoseNothingWhileMembersAreAddedAndRemoved) {
  const nlohmann::json summary = run_without_violation(
      add_postgres_group({"--gateways-per-process", "2", "--set", "aggregators.count=3", "--set",
                          "aggregators.lanes=4", "--set", "aggregators.initial_members=2", "--set",
                          "duration_s=3", "--set", R"(events=[
      {at_s=0.3, kind="add_member", aggregator=2},
      {at_s=1.2, kind="remove_member", aggregator=0}])"}));
  EXPECT_EQ(summary["messages"]["unconfirmed"], 0);
  EXPECT_EQ(summary["faults"].size(), 2);
}

TEST_F(EmulatedLabTest, SynchronousReplicaKeepsEveryRowThroughDatabaseFaults) {
  // Aggregator 0 restarts while the database is down, and the last pause hits the new primary.
  const nlohmann::json summary = run_without_violation(add_postgres_group(
      {"--set", "aggregators.replica='synchronous'", "--set", "duration_s=4", "--set", R"(events=[
      {at_s=0.3, for_s=0.4, kind="pause_database"},
      {at_s=0.9, for_s=0.3, kind="stop_aggregator", aggregator=0},
      {at_s=1.0, for_s=0.4, kind="kill_database"},
      {at_s=2.6, for_s=0.4, kind="promote_replica"},
      {at_s=3.4, for_s=0.4, kind="pause_database"}])"}));
  EXPECT_EQ(summary["messages"]["unconfirmed"], 0);
  ASSERT_EQ(summary["faults"].size(), 5);
  for (const nlohmann::json& fault : summary["faults"]) {
    EXPECT_TRUE(fault["kind"] == "stop_aggregator" || fault["unwritable_ms"] >= 400) << fault;
  }
  EXPECT_THAT(get_directory().read_file("processes.log"),
              testing::AllOf(HasSubstr("automatic recovery in progress"),
                             HasSubstr("selected new timeline ID: 2")));
}

TEST_F(LabTest, ReportsTheRowsThatALaggingReplicaLost) {
  // The stopped aggregator must not count the rows of the first primary.
  const std::string output = wait_for_output(start_run(add_postgres_group(
      {"--direct", "--set", "aggregators.replica='asynchronous'", "--set",
       "aggregators.replica_lag_s=2", "--set", "duration_s=2", "--set", R"(events=[
      {at_s=1.0, kind="stop_aggregator", aggregator=0},
      {at_s=1.5, for_s=0.1, kind="promote_replica"}])"})));
  EXPECT_THAT(output, HasSubstr("lost_after_delivery: gateway 0 aggregator 0 index 0:"));
  const nlohmann::json summary = read_summary();
  EXPECT_EQ(summary["messages"]["unconfirmed"], 0);
  EXPECT_LT(summary["violations_by_kind"]["lost_after_delivery"], summary["messages"]["delivered"]);
}

TEST_F(LabTest, StoppedAggregatorSettlesItsMessagesBeforeItRestarts) {
  const nlohmann::json summary = run_without_violation(
      {"--direct", "--set", "durable=true", "--set", "aggregators.consume_delay_ms=300", "--set",
       "events=[{at_s=0.7, for_s=0.05, kind='stop_aggregator'}]"});
  EXPECT_EQ(summary["messages"]["unconfirmed"], 0);
  EXPECT_THAT(get_directory().read_file("messages.csv"), testing::Not(HasSubstr(",delivered,2,")))
      << "handed_count is 2";
  EXPECT_GE(summary["faults"][0]["handshakes"], 6);
}

TEST_F(LabTest, StopsAnAggregatorThatIsStillStarting) {
  const nlohmann::json summary =
      run_without_violation({"--direct", "--set", "durable=true", "--set", R"(events=[
      {at_s=0.5, for_s=0.1, kind="kill_aggregator"},
      {at_s=0.6001, for_s=0.1, kind="stop_aggregator"}])"});
  EXPECT_EQ(summary["messages"]["unconfirmed"], 0);
}

TEST_F(LabTest, InterruptDuringADatabasePauseLeavesNoProcess) {
  ChildProcess lab = start_run(add_postgres_group(
      {"--direct", "--set", "duration_s=1000", "--set", "aggregators.replica='asynchronous'",
       "--set", "aggregators.replica_lag_s=0.1", "--set",
       "events=[{at_s=0.5, for_s=900, kind='pause_database'}]"}));
  const auto is_stopped = [](pid_t pid) {
    return read_process_status(pid).find("(postgres) T") != std::string::npos;
  };
  // The postmaster, its five background processes and at least one backend.
  constexpr int kMinStoppedCount = 7;
  const Instant deadline = read_clock() + kTimeout;
  std::vector<pid_t> pids;
  while (std::ranges::count_if(pids, is_stopped) < kMinStoppedCount) {
    ASSERT_TRUE(lab.is_running() && read_clock() < deadline);
    std::this_thread::sleep_for(20ms);
    pids = list_descendants(lab.get_pid());
  }
  lab.send_signal(SIGINT);
  EXPECT_FALSE(lab.wait_for_exit(read_clock() + kTimeout));
  EXPECT_THAT(read_summary()["invalid_reasons"].get<Arguments>(), Contains("interrupted"));
  EXPECT_EQ(read_summary()["violations_by_kind"]["lost_after_delivery"], 0);
  for (const pid_t pid : pids) {
    EXPECT_EQ(read_process_status(pid), "");
  }
}

TEST_F(EmulatedLabTest, CompetingFlowIsBoundedByTheAccessLink) {
  const nlohmann::json summary = run_without_violation({"--competing-flow", "1"});
  EXPECT_GT(summary["counters"]["competing_flow_1_mbit"], 0);
  EXPECT_LT(summary["counters"]["competing_flow_1_mbit"], 50);
}

TEST_F(EmulatedLabTest, SocketsSeeTheConfiguredDelayAndLoss) {
  const std::string output = wait_for_output(
      start_lab({"calibrate", get_source_path(kScenarioFile), "--set",
                 "gateways.0.paths=[{rtt_ms=20, mbit=5, buffer_ms=200, loss=0.2, loss_burst=3}]"}));
  const auto get_measured = [&](const std::string& key) {
    std::istringstream row(output.substr(output.find(key + " ") + key.size()));
    double configured = 0;
    double measured = 0;
    EXPECT_TRUE(row >> configured >> measured) << output;
    return measured;
  };
  EXPECT_GE(get_measured("min_rtt_ms"), 20);
  EXPECT_NEAR(get_measured("loss"), 0.2, 0.06);
  EXPECT_NEAR(get_measured("loss_burst"), 3, 0.7);
}

TEST_F(LabTest, DirectModeHostsSeveralGatewaysPerProcess) {
  const nlohmann::json summary = run_without_violation({"--direct", "--gateways-per-process", "2"});
  EXPECT_EQ(summary["messages"]["unconfirmed"], 0);
  EXPECT_EQ(summary["direct"], true);
}

TEST_F(LabTest, InterruptGivesAnInvalidReportAndRemovesTheState) {
  ChildProcess lab = start_run({"--direct", "--set", "duration_s=100", "--set", "durable=true"});
  while (lab.is_running() &&
         get_directory().read_file("terminal").find("confirmed") == std::string::npos) {
    std::this_thread::sleep_for(20ms);
  }
  lab.send_signal(SIGINT);
  EXPECT_FALSE(lab.wait_for_exit(read_clock() + kTimeout));
  EXPECT_THAT(read_summary()["invalid_reasons"].get<Arguments>(), Contains("interrupted"));
  for (const auto& entry : std::filesystem::directory_iterator(get_directory().get_path())) {
    EXPECT_FALSE(entry.is_directory()) << entry.path();
  }
}

TEST_F(LabTest, RefusesBadInputBeforeStartingProcesses) {
  EXPECT_THAT(wait_for_output(start_run({"--set", "load.rate=1"})), HasSubstr("unknown key"));
  EXPECT_THAT(wait_for_output(start_run({"--competing-flow", "3"})), HasSubstr("below 3"));
  EXPECT_THAT(wait_for_output(start_run({"--gateways-per-process", "2", "--set",
                                         "events=[{at_s=1, kind='pause_gateways'}]"})),
              HasSubstr("needs --gateways-per-process 1"));
  EXPECT_THAT(wait_for_output(
                  start_run({"--transport", "tcp-cubic", "--set", "aggregators.store='postgres'",
                             "--set", "events=[{at_s=1, for_s=1, kind='pause_database'}]"})),
              HasSubstr("tcp-cubic does not support"));
}

}  // namespace
}  // namespace pullwire::lab
