// The gateway and aggregator programs over loopback, judged by the checker.
#include "lab/load/programs.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>

#include "lab/check/checker.hpp"
#include "lab/load/identities.hpp"
#include "lab/load/run_control.hpp"
#include "lab/load/sql_ledger.hpp"
#include "tests/load/scenario_text.hpp"
#include "tests/support/private_network.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire::lab {
namespace {

using testing::HasSubstr;

class ProgramsTest : public testing::TestWithParam<Transport> {
 protected:
  ProgramsTest() {
    common_.run_directory = directory_.get_path();
    common_.state_directory = directory_.get_path() / "state";
    common_.scenario_path = directory_.get_path() / "scenario.toml";
    common_.overrides = {"duration_s=0.3",
                         "drain_timeout_s=120",
                         "aggregators.count=2",
                         "aggregators.reject_fraction=0.1",
                         "aggregators.release_fraction=0.1",
                         "aggregators.consume_jitter_ms=5",
                         "gateways.0.send_buffer_mib=1"};
    // The burst exceeds the send buffer.
    std::ofstream(common_.scenario_path)
        << kScenarioText << "[[events]]\nat_s = 0.1\nkind = \"burst\"\ncount = 3\nsize_kib = 600\n";
  }

  void run_and_check(Transport transport, const std::vector<std::string>& overrides) {
    common_.transport = transport;
    common_.overrides.insert(common_.overrides.end(), overrides.begin(), overrides.end());
    const Scenario scenario = *load_launch_scenario(common_);
    ASSERT_TRUE(write_credentials(common_.run_directory, scenario));
    run_programs(scenario);
    ASSERT_TRUE(!scenario.aggregators.has_sql_store() || record_all_ledger_rows(common_));

    const auto records = read_records(get_record_directory(common_.run_directory));
    const auto run = check_records(scenario, {.direct = true}, *records);
    ASSERT_TRUE(run) << run.error().message;
    EXPECT_THAT(run->violations.examples, testing::IsEmpty());
    EXPECT_THAT(run->invalid_reasons, testing::Each(HasSubstr("lateness")));
    EXPECT_GT(run->messages.size(), 400);
    EXPECT_THAT(run->messages,
                testing::Contains(testing::Field(&MessageRow::outcome, RecordedOutcome::rejected)));
    EXPECT_THAT(run->messages,
                testing::Contains(testing::Field(&MessageRow::redelivered_count, 1)));
  }

  void run_programs(const Scenario& scenario) {
    const RunControl control = *RunControl::open(common_.run_directory, scenario);
    GatewayLaunch gateways{
        .common = common_, .gateway_count = 4, .uplinks = {"127.0.0.1", "127.0.0.2"}};
    for (std::uint32_t index = 0; index < (scenario.aggregators.standby ? 4 : 2); ++index) {
      const AggregatorLaunch launch{common_, index % 2, index >= 2,
                                    fmt::format("127.0.0.1:{}", 7400 + index), 2};
      (launch.is_standby ? gateways.standbys : gateways.aggregators).push_back(launch.listen);
      start_program([launch](const StopWaiter& waiter) { return run_aggregator(launch, waiter); });
    }
    wait_until([&] { return control.count_ready_aggregators() == programs_.size(); });
    start_program([gateways](const StopWaiter& waiter) { return run_gateways(gateways, waiter); });
    wait_until([&] { return control.count_ready_gateways() == 4; });
    control.set_start_time(std::chrono::steady_clock::now() + RunControl::kMinStartNotice);
    wait_until([&] { return control.count_finished_gateways() == 4; });
    stop_.set_value();
    for (std::future<Status>& program : programs_) {
      const Status status = program.get();
      EXPECT_TRUE(status) << status.error().message;
    }
  }

  void start_program(std::function<Status(const StopWaiter&)> program) {
    const StopWaiter waiter = [stopped = stopped_](Duration timeout) {
      return stopped.wait_for(timeout) == std::future_status::ready;
    };
    programs_.push_back(std::async(std::launch::async, std::move(program), waiter));
  }

  /// Returns early if a program has ended.
  void wait_until(const std::function<bool()>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (!condition() && std::ranges::all_of(programs_, [](const std::future<Status>& program) {
      return program.wait_for(1ms) == std::future_status::timeout;
    })) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    }
  }

  TemporaryDirectory directory_;
  CommonLaunch common_;
  std::promise<void> stop_;
  std::shared_future<void> stopped_ = stop_.get_future();
  std::vector<std::future<Status>> programs_;
};

TEST_P(ProgramsTest, ConfirmsOrderedMessages) {
  run_and_check(GetParam(), {});
}

TEST_P(ProgramsTest, ConfirmsUnorderedMessagesFromAColdStart) {
  run_and_check(GetParam(), {"load.ordered=false", "cold_start=true", "load.notice_ms=20"});
}

TEST_P(ProgramsTest, ConfirmsPayments) {
  run_and_check(GetParam(), {"load.payload='payments'"});
}

// BBR and MPTCP are optional parts of a kernel, so only CUBIC runs here.
INSTANTIATE_TEST_SUITE_P(Transports, ProgramsTest,
                         testing::Values(Transport::pullwire, Transport::tcp_cubic));

TEST_F(ProgramsTest, ConfirmsWithDirectoryStores) {
  run_and_check(Transport::pullwire, {"durable=true"});
  EXPECT_FALSE(std::filesystem::is_empty(get_gateway_state_directory(common_.state_directory, 3)));
}

TEST_F(ProgramsTest, ConfirmsWithAStoreSharedWithAStandby) {
  run_and_check(Transport::pullwire, {"aggregators.standby=true"});
}

TEST_F(ProgramsTest, RepliesToMessagesOfTheLargestSize) {
  run_and_check(Transport::pullwire, {"aggregators.store='sqlite'", "load.replies=true"});
}

TEST_F(ProgramsTest, RefusesDurableStateForATcpPeer) {
  common_.transport = Transport::tcp_bbr;
  common_.overrides.emplace_back("durable=true");
  EXPECT_THAT(run_aggregator({common_}, {}).error().message, HasSubstr("does not support durable"));
}

TEST_F(ProgramsTest, RefusesGatewaysAndAddressesThatDoNotMatchTheScenario) {
  EXPECT_THAT(run_gateways({common_, 3, 2}, {}).error().message, HasSubstr("the 4 gateways"));
  EXPECT_THAT(run_gateways({common_, 0, 1, {}, {"127.0.0.1:1"}}, {}).error().message,
              HasSubstr("needs 2 --aggregator"));
}

TEST_F(ProgramsTest, RefusesTheRunDirectoryOfAnotherStartTime) {
  common_.start_time = 1000;
  EXPECT_THAT(run_aggregator({common_, 2}, {}).error().message, HasSubstr("--index 2"));
  common_.start_time = 2000;
  EXPECT_THAT(run_aggregator({common_, 2}, {}).error().message, HasSubstr("another --start-time"));
}

}  // namespace
}  // namespace pullwire::lab
