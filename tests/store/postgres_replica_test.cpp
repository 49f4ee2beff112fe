// PostgreSQL: a failover to an asynchronous replica, in a store that has a generation.
#include <future>
#include <nlohmann/json.hpp>

#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

using ::testing::HasSubstr;

/// The store was promoted at its installation. The primary has the receipts of the sequences 0 to
/// 4, and the replica follows it.
class PostgresReplica : public ::testing::Test {
 protected:
  PostgresReplica() {
    connection_.request.generation =
        require_value(promote_store(*store_, PromotionMode::replay)).generation;
    connection_.attach(*store_);
    replica_.follow_primary(primary_.server);
    consume_range({0, 5});
    wait_for_replica();
  }

  void consume_range(SequenceRange sequences) {
    run_write(*store_, connection_.make_write({sequences}));
    connection_.request.confirmed.insert(sequences);
  }
  void wait_for_replica() const {
    const std::string query = fmt::format("SELECT replay_lsn >= '{}' FROM pg_stat_replication",
                                          primary_.query_value("SELECT pg_current_wal_lsn()"));
    wait_until([&] { return primary_.query_value(query.c_str()) == "t"; });
  }
  /// The replica lacks what `commit` writes.
  void fail_over_after(const std::function<void()>& commit) {
    replica_.stop_server();
    commit();
    primary_.server.crash_server();
    replica_.start_server();
    ASSERT_EQ(query_replica("SELECT pg_promote()"), "t");
  }
  std::string query_replica(const char* text) const {
    const std::unique_ptr<PGconn, decltype(&PQfinish)> connection(
        PQconnectdb(replica_.get_connection_string().c_str()), PQfinish);
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQexec(connection.get(), text),
                                                               PQclear);
    return PQntuples(result.get()) > 0 ? PQgetvalue(result.get(), 0, 0) : "";
  }
  /// Returns the exit status of `pullwire store`, and keeps its standard output.
  int run_command(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {get_build_path("bin/pullwire"), "store"});
    const TemporaryDirectory directory;
    const int status = ChildProcess(arguments, directory.get_path() / "output").wait_for_exit();
    output_ = directory.read_file("output");
    return status;
  }

  PostgresBackend primary_;
  PostgresServer replica_;
  const std::string both_hosts_ = fmt::format("{},{}", primary_.server.get_connection_string(),
                                              replica_.get_directory().string());
  /// Stays open during the failover, as that of a running receiver does.
  std::shared_ptr<ReceiptStore> store_ = require_value(postgres::open_receipt_store({both_hosts_}));
  TestConnection connection_;
  std::string output_;
};

TEST_F(PostgresReplica, ItServesNobodyUntilTheCommandAndThenNamesWhatItLacks) {
  fail_over_after([&] { consume_range({5, 8}); });
  const auto is_refused = fails_with(ErrorCode::store_mismatch, "promote` with --replay");
  EXPECT_THAT(postgres::open_receipt_store({both_hosts_}), is_refused);
  EXPECT_THAT(connection_.try_attach(*store_), is_refused);
  EXPECT_THAT(postgres::promote_store({both_hosts_}), is_refused);
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(run_command({"promote", "--replay", "--json", both_hosts_}), 0);
    const AttachResult result = connection_.attach(*store_);
    EXPECT_EQ(result.generation,
              StoreGeneration(nlohmann::json::parse(output_).at("generation"), 0));
    EXPECT_EQ(result.refusal.value().reason, RefusalReason::replay_required);
    EXPECT_EQ(result.refusal->lost_sequences, connection_.request.confirmed.intersect({5, 8}));
  }
}

TEST_F(PostgresReplica, OneCommandListsAndAcknowledgesWhatADiscardHasLost) {
  fail_over_after([&] { consume_range({5, 8}); });
  ASSERT_EQ(run_command({"promote", "--discard", both_hosts_}), 0);
  const AttachResult result = connection_.attach(*store_);
  EXPECT_EQ(result.generation.discard_generation, result.generation.generation);
  connection_.request.generation = result.generation.generation;
  connection_.request.unreplayed_sequences = result.refusal.value().lost_sequences;
  connection_.request.max_unreplayed_tag = 107;
  connection_.attach(*store_);
  ASSERT_EQ(run_command({"losses", "--json", both_hosts_}), 0);
  EXPECT_THAT(output_, HasSubstr(R"("begin":5,"end":8,"previous_tag":104,"max_tag":107)"));
  ASSERT_EQ(run_command({"losses", "--acknowledge", both_hosts_}), 0);
  EXPECT_THAT(output_, ::testing::ContainsRegex("gw +agg +3 +104 +107 outbox"));
  ASSERT_EQ(run_command({"losses", "--json", both_hosts_}), 0);
  EXPECT_EQ(output_, "");
}

TEST_F(PostgresReplica, ARunningConsumerWaitsForThePromotionAndThenGetsTheReplayInOrder) {
  LogRecorder log;
  const Consumer consumer = require_value(postgres::open_consumer(
      {both_hosts_},
      {.receiver = {.credentials = issue_credentials(kReceiverName),
                    .listen = {get_private_address()},
                    .log = log.make_callback()},
       .schema = {"CREATE TABLE ledger (sender_name TEXT, tag BIGINT, row_index BIGINT)"},
       .apply = insert_messages}));
  const TemporaryDirectory directory;
  Outbox outbox = Outbox::in_directory(directory.get_path() / "outbox");
  outbox.retention = 1h;
  Sender sender = open_sender({.outbox = outbox});
  Connection connection = connect_sender(sender, {get_private_address()});
  send_message(connection, 1);
  expect_delivered(sender, 1);
  wait_for_replica();
  fail_over_after([&] {
    send_message(connection, 2);
    send_message(connection, 3);
    expect_delivered(sender, 2);
  });
  send_message(connection, 4);
  wait_until([&] { return log.contains("promote` with --replay"); });
  // A new sender attaches whatever the receiver has reported about its store.
  Sender late_sender = open_sender({.credentials = issue_credentials("late")});
  const Connection late_connection = connect_sender(late_sender, {get_private_address()});
  wait_until([&] { return log.contains("promotion_required peer=late"); });
  const char* query = "SELECT array_agg(tag ORDER BY row_index) FROM ledger";
  EXPECT_EQ(query_replica(query), "{1}");
  ASSERT_THAT(postgres::promote_store({both_hosts_}, PromotionMode::replay), IsOk());
  expect_delivered(sender, 1);
  EXPECT_EQ(query_replica(query), "{1,2,3,4}");
  EXPECT_TRUE(require_value(list_losses(*store_)).empty());
}

TEST_F(PostgresReplica, APromotionFailsDuringTheRecovery) {
  const auto promoted =
      postgres::promote_store({replica_.get_connection_string()}, PromotionMode::replay);
  ASSERT_FALSE(promoted);
  EXPECT_THAT(promoted.error().message, HasSubstr("recovery"));
  EXPECT_NE(run_command({"promote", "--replay", replica_.get_connection_string()}), 0);
  EXPECT_FALSE(connection_.is_fenced(*store_));
}

TEST_F(PostgresReplica, ConcurrentPromotionsAllSucceed) {
  fail_over_after([] {});
  std::vector<std::future<Result<UniqueId>>> results;
  for (int count = 0; count < 4; ++count) {
    results.push_back(std::async(std::launch::async, [&] {
      return postgres::promote_store({both_hosts_}, PromotionMode::replay);
    }));
  }
  for (auto& result : results) {
    EXPECT_THAT(result.get(), IsOk());
  }
}

TEST_F(PostgresReplica, ARestartOfThePrimaryNeedsNoPromotion) {
  primary_.server.crash_server();
  primary_.server.start_server();
  EXPECT_FALSE(connection_.attach(*store_).refusal);
}

}  // namespace
}  // namespace pullwire
