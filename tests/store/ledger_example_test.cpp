// The programs of examples/ledger under kills and pauses.
#include <csignal>
#include <fstream>
#include <set>
#include <thread>

#include "crypto/certificate_authority.hpp"
#include "tests/store/store_backends.hpp"
#include "tests/support/build_paths.hpp"

namespace pullwire {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kAggregatorCount = 2;
constexpr std::size_t kGatewayCount = 3;
constexpr std::size_t kBatchCount = 600;

/// Processes 0 and 1 are the primary and the standby aggregator; the others are gateways.
class LedgerCluster {
 public:
  LedgerCluster(std::string aggregator_program, std::string database)
      : aggregator_program_(std::move(aggregator_program)), database_(std::move(database)) {
    const auto authority = require_value(CertificateAuthority::generate_root("test"));
    std::ofstream(directory_.get_path() / "ca.pem") << authority.get_certificate();
    for (std::size_t index = 0; index < processes_.size(); ++index) {
      const CredentialPem pem = require_value(authority.issue_leaf(get_name(index)));
      std::ofstream(directory_.get_path() / (get_name(index) + ".pem")) << pem.certificate;
      std::ofstream(directory_.get_path() / (get_name(index) + ".key")) << pem.private_key;
      restart_process(index);
      if (index < kAggregatorCount) {
        while (read_lines(index).empty() && !get_process(index).has_exited()) {
          std::this_thread::sleep_for(10ms);
        }
        addresses_[index] = *read_lines(index).begin();
      }
    }
  }

  ChildProcess& get_process(std::size_t index) { return *processes_[index]; }

  /// Kills the process first, if it runs.
  void restart_process(std::size_t index) {
    const std::string name = get_name(index);
    std::vector<std::string> arguments{name + ".pem", name + ".key", "ca.pem"};
    if (index < kAggregatorCount) {
      arguments.insert(arguments.begin(), aggregator_program_);
      arguments.insert(arguments.end(), {addresses_[index], database_});
    } else {
      arguments.insert(arguments.begin(), get_build_path("bin/durable_gateway"));
      arguments.insert(arguments.end(), {name + ".outbox", std::to_string(kBatchCount), "100",
                                         get_name(0), addresses_[0], get_name(1), addresses_[1]});
    }
    processes_[index].emplace(arguments, directory_.get_path() / (name + ".out"));
  }

  void remove_outbox(std::size_t index) const {
    std::filesystem::remove_all(directory_.get_path() / (get_name(index) + ".outbox"));
  }

  /// Returns the exit status of check_ledger.py.
  int check_ledger(const std::string& store) const {
    std::vector<std::string> arguments{get_source_path("examples/ledger/check_ledger.py"), store,
                                       database_, std::to_string(kBatchCount)};
    for (std::size_t index = kAggregatorCount; index < processes_.size(); ++index) {
      arguments.push_back(get_name(index) + ".out");
    }
    const int status = ChildProcess(arguments, directory_.get_path() / "check").wait_for_exit();
    std::cout << directory_.read_file("check");
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }

  /// Returns the distinct lines that all runs of the process have printed.
  std::set<std::string> read_lines(std::size_t index) const {
    std::ifstream file(directory_.get_path() / (get_name(index) + ".out"));
    std::set<std::string> lines;
    for (std::string line; std::getline(file, line);) {
      lines.insert(line);
    }
    return lines;
  }

 private:
  static std::string get_name(std::size_t index) { return fmt::format("host{}.test", index); }

  TemporaryDirectory directory_;
  std::string aggregator_program_;
  std::string database_;
  std::array<std::string, kAggregatorCount> addresses_{"127.0.0.1:0", "127.0.0.1:0"};
  std::array<std::optional<ChildProcess>, kAggregatorCount + kGatewayCount> processes_;
};

/// Fails each aggregator in turn, while restarting gateways, and waits for the gateways.
void run_faults(LedgerCluster& cluster) {
  for (std::size_t round = 0; round < 2 * kAggregatorCount; ++round) {
    const std::size_t aggregator = round % kAggregatorCount;
    const bool is_pause = round < kAggregatorCount;
    std::this_thread::sleep_for(200ms);
    cluster.restart_process(kAggregatorCount + round % kGatewayCount);
    std::this_thread::sleep_for(100ms);
    cluster.get_process(aggregator).send_signal(is_pause ? SIGSTOP : SIGKILL);
    std::this_thread::sleep_for(is_pause ? 1800ms : 200ms);
    is_pause ? cluster.get_process(aggregator).send_signal(SIGCONT)
             : cluster.restart_process(aggregator);
  }
  std::set<std::string> expected;
  for (std::size_t batch_number = 1; batch_number <= kBatchCount; ++batch_number) {
    expected.insert(fmt::format("{} delivered", batch_number));
  }
  for (std::size_t index = kAggregatorCount; index < kAggregatorCount + kGatewayCount; ++index) {
    EXPECT_EQ(cluster.get_process(index).wait_for_exit(), 0);
    EXPECT_EQ(cluster.read_lines(index), expected);
  }
  for (std::size_t index = 0; index < kAggregatorCount; ++index) {
    cluster.get_process(index).send_signal(SIGTERM);
    cluster.get_process(index).wait_for_exit();
  }
}

TEST(LedgerExample, SqliteHasEachBatchOnce) {
  const SqliteBackend backend;
  LedgerCluster cluster(get_build_path("bin/sqlite_aggregator"), backend.get_path());
  run_faults(cluster);
  EXPECT_EQ(cluster.check_ledger("sqlite"), 0);
}

TEST(LedgerExample, NoStartAfterAWipedOutboxRepeatsABatch) {
  const SqliteBackend backend;
  LedgerCluster cluster(get_build_path("bin/sqlite_aggregator"), backend.get_path());
  for (std::size_t index = kAggregatorCount; index < kAggregatorCount + kGatewayCount; ++index) {
    ASSERT_EQ(cluster.get_process(index).wait_for_exit(), 0);
  }
  cluster.remove_outbox(kAggregatorCount);
  for (int start = 0; start < 2; ++start) {
    cluster.restart_process(kAggregatorCount);
    ASSERT_EQ(cluster.get_process(kAggregatorCount).wait_for_exit(), 0);
  }
  EXPECT_EQ(cluster.check_ledger("sqlite"), 0);
}

TEST(LedgerExample, PostgresHasEachBatchOnceAfterAServerCrashToo) {
  PostgresBackend backend;
  LedgerCluster cluster(get_build_path("bin/postgres_aggregator"),
                        backend.server.get_connection_string());
  std::this_thread::sleep_for(500ms);
  backend.server.crash_server();
  backend.server.start_server();
  PQreset(backend.connection.get());
  run_faults(cluster);
  EXPECT_EQ(cluster.check_ledger("postgres"), 0);
  ASSERT_TRUE(backend.execute_sql("UPDATE ledger SET submission_count = 2 WHERE batch_number = 1"));
  EXPECT_EQ(cluster.check_ledger("postgres"), 1);
}

}  // namespace
}  // namespace pullwire
