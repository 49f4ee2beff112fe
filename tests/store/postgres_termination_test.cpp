// PostgreSQL: which stalled transactions a store ends, and which it spares.
#include <future>
#include <thread>

#include "tests/runtime/endpoints.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

using ConnectionHandle = std::unique_ptr<PGconn, decltype(&PQfinish)>;

ConnectionHandle open_client(const std::string& connection_string, const char* text) {
  ConnectionHandle client(PQconnectdb(connection_string.c_str()), PQfinish);
  PQclear(PQexec(client.get(), text));
  return client;
}

class PostgresTermination : public StoreTest<PostgresBackend> {
 protected:
  PostgresTermination() {
    store_ = require_value(backend_.open_store(20ms));
    connection_.attach(*store_);
  }

  /// Returns the database connection of an application that is paused after a claim.
  ConnectionHandle pause_in_claim() const {
    ConnectionHandle client = open_client(backend_.server.get_connection_string(), "BEGIN");
    require_value(postgres::claim_receipts(client.get(), std::vector{make_claim(connection_, 0)}));
    return client;
  }
  void wait_for_lock_waiters(const std::string& count) const {
    wait_until([&] {
      return backend_.query_value("SELECT count(*) FROM pg_locks WHERE NOT granted") == count;
    });
  }

  TestConnection connection_;
};

// A fold or a late attach of a former owner takes that lock, and no further attach follows.
TEST_F(PostgresTermination, AWriteEndsAPausedTransactionOfAnotherReceiver) {
  const auto other_store = require_value(backend_.open_store());
  const auto paused = require_value(other_store->begin_transaction(TransactionKind::write));
  const std::vector keys{make_row_key(RowKind::connection, connection_.key)};
  require_success(paused->lock_rows(keys));
  require_value(paused->read_rows(keys));
  EXPECT_EQ(run_write(*store_, connection_.make_write({{0, 1}})), "0-1 consumed");
  EXPECT_FALSE(paused->commit());
}

TEST_F(PostgresTermination, AWriteSparesTheApplicationsOwnTransaction) {
  const ConnectionHandle client = pause_in_claim();
  auto write = std::async(std::launch::async, [&] {
    return run_write(*store_, connection_.make_write({{0, 2}, Verdict::forgotten}));
  });
  EXPECT_EQ(write.wait_for(1s), std::future_status::timeout);
  PQclear(PQexec(client.get(), "COMMIT"));
  EXPECT_EQ(write.get(), "0-1 consumed, 1-2 forgotten");
}

TEST_F(PostgresTermination, ATakeoverWaitsForALongTransactionOfShortStatements) {
  store_ = require_value(backend_.open_store(200ms));
  const ConnectionHandle client = pause_in_claim();
  const auto run_statements = [&](int count) {
    // A pipeline keeps the server busy, also while this process has no CPU time.
    PQenterPipelineMode(client.get());
    for (int index = 0; index <= count; ++index) {
      PQsendQueryParams(client.get(), index < count ? "SELECT pg_sleep(0.1)" : "COMMIT", 0, nullptr,
                        nullptr, nullptr, nullptr, 0);
    }
    return PQpipelineSync(client.get());
  };
  // They take 25 times `takeover_timeout`.
  ASSERT_EQ(run_statements(50), 1);
  EXPECT_EQ(connection_.read_outcomes(*store_), "0-1 consumed");
}

TEST_F(PostgresTermination, ATakeoverEndsAnEndlessTransactionOfShortStatements) {
  const ConnectionHandle client = pause_in_claim();
  const std::jthread application([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested() && PQstatus(client.get()) == CONNECTION_OK) {
      PQclear(PQexec(client.get(), "SELECT pg_sleep(0.01)"));
    }
  });
  EXPECT_EQ(connection_.read_outcomes(*store_), "");
}

TEST_F(PostgresTermination, BehindATransactionPoolerATakeoverEndsOnlyItsOwnBlocker) {
  const std::string pooled = backend_.server.start_pooler("transaction");
  ASSERT_TRUE(backend_.execute_sql("CREATE TABLE job AS SELECT 'new' AS state"));
  store_ = require_value(postgres::open_receipt_store(
      {.connection_string = pooled, .statement_timeout = kTestTimeout, .takeover_timeout = 20ms}));
  const ConnectionHandle holder = open_client(backend_.server.get_connection_string(),
                                              "BEGIN; UPDATE job SET state = 'running'");
  // This client gets the server process in which the store has opened.
  const ConnectionHandle waiter = open_client(pooled, "BEGIN");
  ASSERT_EQ(PQsendQuery(waiter.get(), "SELECT FROM job FOR SHARE"), 1);
  wait_for_lock_waiters("1");
  const ConnectionHandle paused = pause_in_claim();
  EXPECT_THAT(connection_.try_attach(*store_), IsOk());
  PQclear(PQexec(holder.get(), "COMMIT"));
  EXPECT_EQ(backend_.query_value("SELECT state FROM job"), "running");
}

// As with VACUUM FULL, whose lock request waits for the takeover and blocks the termination.
TEST_F(PostgresTermination, ATakeoverDoesNotWaitForItsBlockedTermination) {
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE TABLE gate ();
    CREATE OR REPLACE FUNCTION pullwire_terminate_blockers(
      waiter_id INT, timeout INTERVAL, has_timed_out BOOLEAN, spared_ids INT[], target_ids INT[],
      keys BYTEA[]) RETURNS void AS 'BEGIN PERFORM FROM gate; END' LANGUAGE plpgsql)"));
  const ConnectionHandle gate_holder =
      open_client(backend_.server.get_connection_string(), "BEGIN; LOCK gate");
  const ConnectionHandle client = pause_in_claim();
  auto attach = std::async(std::launch::async, [&] { return connection_.try_attach(*store_); });
  wait_for_lock_waiters("2");
  PQclear(PQexec(client.get(), "COMMIT"));
  EXPECT_THAT(attach.get(), IsOk());
  EXPECT_EQ(backend_.query_value(
                "SELECT count(*) FROM pg_locks WHERE relation = 'gate'::regclass AND NOT granted"),
            "1");
}

}  // namespace
}  // namespace pullwire
