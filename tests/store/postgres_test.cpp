// PostgreSQL: takeovers, restarts, replicas, poolers and several hosts.
#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>
#include <future>
#include <ranges>

#include "stores/postgres_connection.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/store/store_backends.hpp"
#include "tests/support/forked_child.hpp"

namespace pullwire {
namespace {

using ConnectionHandle = std::unique_ptr<PGconn, decltype(&PQfinish)>;

constexpr const char* kLockAllRows =
    "SELECT count(*) > 0 FROM (SELECT FROM pullwire_rows FOR UPDATE NOWAIT) AS locked";

class PostgresStore : public StoreTest<PostgresBackend> {
 protected:
  PostgresStore() { connection_.attach(*store_); }

  void open_store(const std::string& connection_string) {
    store_ = require_value(postgres::open_receipt_store({.connection_string = connection_string,
                                                         .statement_timeout = 60s,
                                                         .takeover_timeout = 20ms}));
  }

  /// Returns the database connection of a receiver that is paused after a claim.
  ConnectionHandle pause_in_claim(const TestConnection& connection) const {
    ConnectionHandle handle(PQconnectdb(connection_string_.c_str()), PQfinish);
    PQclear(PQexec(handle.get(), "BEGIN"));
    require_value(postgres::claim_receipts(handle.get(), std::vector{make_claim(connection, 0)}));
    return handle;
  }

  /// Returns the id of a server process that waits for the replica, unless it is `other_id`.
  std::string wait_for_replica_waiter(const std::string& other_id = "0") const {
    const std::string query = fmt::format(
        "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid <> {}", other_id);
    std::string process_id;
    wait_until([&] { return !(process_id = backend_.query_value(query.c_str())).empty(); });
    return process_id;
  }

  std::string connection_string_ = backend_.server.get_connection_string();
  TestConnection connection_;
};

TEST_F(PostgresStore, NeedsOnlyRowPrivilegesOnExistingTablesButAWritableServer) {
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE ROLE aggregator LOGIN;
    GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO aggregator)"));
  const std::string connection_string = connection_string_ + " user=aggregator";
  open_store(connection_string);
  connection_.attach(*store_);
  EXPECT_EQ(run_write(*store_, connection_.make_write({{0, 1}})), "0-1 consumed");
  EXPECT_THAT(postgres::open_receipt_store(
                  {connection_string + " options=--default_transaction_read_only=on"}),
              fails_with(ErrorCode::storage, "read-only"));
}

// A COMMIT whose connection broke takes effect after the message has come again.
TEST_F(PostgresStore, SnapshotIsolationHidesNeitherACommitNorATakeover) {
  for (const bool is_takeover : {false, true}) {
    const ReceiptClaim claim = make_claim(connection_, is_takeover ? 1 : 0);
    ASSERT_TRUE(backend_.execute_sql("BEGIN ISOLATION LEVEL REPEATABLE READ; DO 'BEGIN END'"));
    is_takeover ? connection_.read_outcomes(*store_)
                : run_write(*store_, connection_.make_write({{0, 1}}));
    EXPECT_THAT(backend_.claim_receipts({claim}), fails_with(ErrorCode::storage, "PostgreSQL: "));
    ASSERT_TRUE(backend_.execute_sql("ROLLBACK"));
  }
}

// These functions hide the built-in ones, so new sessions see a clock that was set back.
TEST_F(PostgresStore, TakeoverEndsAPausedOwnerAfterTheClockWasSetBack) {
  const ConnectionHandle paused = pause_in_claim(connection_);
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE FUNCTION now() RETURNS timestamptz RETURN pg_catalog.now() - interval '1 h';
    CREATE FUNCTION clock_timestamp() RETURNS timestamptz
      RETURN pg_catalog.clock_timestamp() - interval '1 h';
    ALTER ROLE test SET search_path = public, pg_catalog)"));
  open_store(connection_string_);
  EXPECT_THAT(connection_.try_attach(*store_), IsOk());
}

TEST_F(PostgresStore, TakeoverEndsAllTransactionsOfAPausedOwnerAtOnce) {
  std::vector<TestConnection> connections(8);
  std::vector<ConnectionHandle> paused;
  std::vector<AttachOperation> attaches;
  for (TestConnection& connection : connections) {
    connection.key.connection_name = fmt::to_string(paused.size());
    connection.attach(*store_);
    paused.push_back(pause_in_claim(connection));
    attaches.push_back(connection.make_attach());
  }
  const ConnectionHandle unrelated = pause_in_claim(connection_);
  // The first lock belongs to a process that cannot act on the signal, so the attach keeps waiting.
  wait_until([&] {
    return backend_.query_value(R"(SELECT count(*) FROM pg_stat_activity
                                   WHERE xact_start < now() - interval '20 ms')") == "9";
  });
  open_store(connection_string_);
  const pid_t first_holder = PQbackendPID(paused.front().get());
  ::kill(first_holder, SIGSTOP);
  auto takeover = std::async([&] { return attach_connections(*store_, attaches); });
  EXPECT_NO_THROW(wait_until([&] {
    return backend_.query_value(
               "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction'") == "2";
  }));
  ::kill(first_holder, SIGCONT);
  for (const Result<AttachResult>& result : require_value(takeover.get())) {
    EXPECT_EQ(describe_runs(require_value(result).outcomes), "");
  }
  PQclear(PQexec(unrelated.get(), "COMMIT"));
  EXPECT_EQ(connection_.read_outcomes(*store_), "0-1 consumed");
}

TEST_F(PostgresStore, TakeoverWaitsForAnOwnerWhoseStatementIsRunning) {
  store_ = require_value(backend_.open_store(1s));
  const ConnectionHandle owner = pause_in_claim(connection_);
  ASSERT_EQ(PQsendQuery(owner.get(), "SELECT pg_sleep(2); COMMIT"), 1);
  EXPECT_EQ(connection_.read_outcomes(*store_), "0-1 consumed");
}

TEST_F(PostgresStore, TakeoverWaitsForAWriteOfItsOwnStore) {
  open_store(connection_string_);
  const auto write = require_value(store_->begin_transaction(TransactionKind::write));
  require_value(claim_receipts(*write, std::vector{connection_.make_receipt(0)}));
  auto takeover = std::async([&] { return connection_.read_outcomes(*store_); });
  EXPECT_EQ(takeover.wait_for(500ms), std::future_status::timeout);
  EXPECT_THAT(write->commit(), IsOk());
  EXPECT_EQ(takeover.get(), "0-1 consumed");
}

TEST_F(PostgresStore, TakeoverEndsAPausedOwnerAfterSetRole) {
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE ROLE ledger;
    GRANT ALL ON ALL TABLES IN SCHEMA public TO ledger;
    CREATE ROLE aggregator LOGIN IN ROLE ledger;
    ALTER ROLE aggregator SET role = ledger)"));
  connection_string_ += " user=aggregator";
  open_store(connection_string_);
  const ConnectionHandle paused = pause_in_claim(connection_);
  EXPECT_EQ(connection_.read_outcomes(*store_), "");
}

TEST_F(PostgresStore, AFencedClaimKeepsNoLock) {
  const TestConnection former_owner = connection_;
  connection_.attach(*store_);
  const ConnectionHandle paused = pause_in_claim(former_owner);
  EXPECT_EQ(backend_.query_value(kLockAllRows), "t");
}

TEST_F(PostgresStore, AClaimThatIsFencedWhileItWaitsKeepsNoLock) {
  const TestConnection former_owner = connection_;
  const auto wait_for_waiters = [&](const char* count) {
    wait_until([&] {
      return backend_.query_value("SELECT count(*) FROM pg_locks WHERE NOT granted") == count;
    });
  };
  ASSERT_TRUE(backend_.execute_sql("BEGIN; LOCK TABLE pullwire_rows IN SHARE MODE"));
  auto takeover = std::async([&] { connection_.attach(*store_); });
  wait_for_waiters("1");
  const ConnectionHandle paused(PQconnectdb(connection_string_.c_str()), PQfinish);
  PQclear(PQexec(paused.get(), "BEGIN"));
  auto claim = std::async([&] {
    return postgres::claim_receipts(paused.get(), std::vector{make_claim(former_owner, 0)}, 60s);
  });
  wait_for_waiters("2");
  ASSERT_TRUE(backend_.execute_sql("COMMIT"));
  takeover.get();
  EXPECT_THAT(claim.get(), fails_with(ErrorCode::storage, "taken over"));
  EXPECT_EQ(backend_.query_value(kLockAllRows), "t");
}

TEST_F(PostgresStore, AForkedChildUsesConnectionsOfItsOwn) {
  ForkedChild child([&] {
    const bool has_succeeded = static_cast<bool>(connection_.check_ownership(*store_));
    store_.reset();
    return has_succeeded;
  });
  EXPECT_TRUE(child.join_child());
  EXPECT_THAT(connection_.check_ownership(*store_), IsOk());
}

// pg_restore adds the primary keys after the rows.
TEST_F(PostgresStore, NothingAttachesWhileARestoreIsIncomplete) {
  run_write(*store_, connection_.make_write({{0, 1}}));
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE TABLE backup AS TABLE pullwire_rows;
    ALTER TABLE pullwire_rows DROP CONSTRAINT pullwire_rows_pkey;
    TRUNCATE pullwire_rows, pullwire_keys)"));
  EXPECT_THAT(connection_.try_attach(*store_), fails_with(ErrorCode::storage, "restore"));
  EXPECT_THAT(backend_.open_store(), fails_with(ErrorCode::storage, "restore"));
  ASSERT_TRUE(backend_.execute_sql(R"(
    INSERT INTO pullwire_rows TABLE backup;
    INSERT INTO pullwire_keys SELECT key FROM backup;
    ALTER TABLE pullwire_rows ADD PRIMARY KEY (key, version))"));
  EXPECT_EQ(connection_.read_outcomes(*store_), "0-1 consumed");
}

TEST_F(PostgresStore, OpeningCreatesAMissingFunction) {
  ASSERT_TRUE(backend_.execute_sql("DROP FUNCTION pullwire_lock_latest_rows"));
  open_store(connection_string_);
  EXPECT_THAT(connection_.try_attach(*store_), IsOk());
}

// Behind a pooler, PQbackendPID is not the id of the server process.
TEST_F(PostgresStore, TakeoverEndsAPausedOwnerBehindPgBouncer) {
  open_store(backend_.server.start_pooler());
  const ConnectionHandle paused = pause_in_claim(connection_);
  EXPECT_EQ(connection_.read_outcomes(*store_), "");
}

// A pooler may give the session, with its prepared statements, to another client.
TEST_F(PostgresStore, StatementsStayPreparedOnlyWithoutAPooler) {
  for (const bool is_pooled : {false, true}) {
    const std::string target = is_pooled ? backend_.server.start_pooler() : connection_string_;
    postgres::PipelineConnection connection({PQconnectdb(target.c_str()), PQfinish}, kTestTimeout);
    ASSERT_THAT(connection.configure_session(kTestTimeout, sql::ConnectionPurpose::apply), IsOk());
    ASSERT_THAT(connection.prepare_for_apply(), IsOk());
    const auto rows = connection.run_statement({"SELECT count(*) FROM pg_prepared_statements"});
    EXPECT_EQ(require_value(rows).at(0), sql::make_row(is_pooled ? 0 : 1));
  }
}

TEST_F(PostgresStore, APoolerWithoutItsServerDoesNotHideTheNextHost) {
  open_store(backend_.server.start_pooler());
  backend_.server.crash_server();
  const PostgresServer other;
  EXPECT_THAT(postgres::open_receipt_store({fmt::format(
                  "{} host={},{} port=6432,5432 connect_timeout=60", connection_string_,
                  backend_.server.get_directory().string(), other.get_directory().string())}),
              IsOk());
}

TEST_F(PostgresStore, AHostListWithAnEmptyEntryPassesOverAReadOnlyServer) {
  ASSERT_TRUE(backend_.execute_sql("ALTER ROLE test SET default_transaction_read_only = on"));
  const PostgresServer other;
  EXPECT_THAT(postgres::open_receipt_store({fmt::format(
                  "{} host={},{} hostaddr=, connect_timeout=60", connection_string_,
                  backend_.server.get_directory().string(), other.get_directory().string())}),
              IsOk());
}

TEST_F(PostgresStore, AForkedChildDoesNotKeepATransactionOpen) {
  auto transaction = require_value(store_->begin_transaction(TransactionKind::write));
  require_value(transaction->read_rows(std::vector<std::string>{"key"}));
  ForkedChild child([] {
    // Only the socket of the test's own connection may remain.
    return std::ranges::count_if(std::views::iota(3, 1024), [](int descriptor) {
             sockaddr_un address{};
             socklen_t size = sizeof(address);
             return ::getpeername(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
                    std::string_view(address.sun_path).ends_with(".s.PGSQL.5432");
           }) == 1;
  });
  EXPECT_TRUE(child.join_child());
  EXPECT_THAT(transaction->commit(), IsOk());
}

TEST_F(PostgresStore, AVerdictThatLacksItsSynchronousReplicaIsNotReported) {
  open_store(connection_string_);
  backend_.server.set_standby_names("absent");
  const ConnectionHandle owner = pause_in_claim(connection_);
  ASSERT_EQ(PQsendQuery(owner.get(), "COMMIT"), 1);
  const std::string owner_id = wait_for_replica_waiter();
  // The takeover terminates the owner's process, which makes its commit visible.
  auto takeover = std::async([&] { return connection_.try_attach(*store_); });
  const std::string successor_id = wait_for_replica_waiter(owner_id);
  // A cancelled wait makes COMMIT succeed, with only a warning.
  backend_.query_value(fmt::format("SELECT pg_cancel_backend({})", successor_id).c_str());
  EXPECT_THAT(takeover.get(), fails_with(ErrorCode::storage, "synchronous replication"));
  auto retry = std::async([&] { return connection_.read_outcomes(*store_); });
  wait_for_replica_waiter(successor_id);
  backend_.server.set_standby_names("");
  EXPECT_EQ(retry.get(), "0-1 consumed");
}

// Otherwise a connection abandoned during a partition blocks every later claim of its messages.
TEST_F(PostgresStore, ClaimSetsTheServersTcpTimeoutsForItsTransactionOnly) {
  const char* query =
      "SELECT count(*) FROM pg_settings WHERE name ~ '^(tcp_|enable_)' AND source = 'session'";
  ASSERT_TRUE(backend_.begin_transaction());
  require_value(backend_.claim_receipts({make_claim(connection_, 0)}));
  EXPECT_EQ(backend_.query_value(query), "3");
  ASSERT_TRUE(backend_.execute_sql("COMMIT"));
  EXPECT_EQ(backend_.query_value(query), "0");
}

// The server's own setting is synchronous_commit = off.
TEST_F(PostgresStore, ARestartKeepsEveryConfirmedReceiptAndEndsEveryOwnership) {
  PQclear(PQexec(pause_in_claim(connection_).get(), "COMMIT"));
  backend_.server.crash_server();
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(connection_.check_ownership(*store_),
                fails_with(ErrorCode::storage, "PostgreSQL: "));
  }
  backend_.server.start_server();
  EXPECT_TRUE(connection_.is_fenced(*store_));
  EXPECT_EQ(run_write(*store_, connection_.make_write({{1, 2}})), "fenced");
  connection_.attach(*store_);
  run_write(*store_, connection_.make_write({{1, 2}}));
  backend_.server.crash_server();
  backend_.server.start_server();
  EXPECT_TRUE(connection_.is_fenced(*store_));
  EXPECT_EQ(connection_.read_outcomes(*store_), "0-2 consumed");
}

TEST_F(PostgresStore, ARestoreIntoTheRunningServerEndsEveryOwnership) {
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE TABLE backup AS TABLE pullwire_rows;
    TRUNCATE pullwire_rows;
    INSERT INTO pullwire_rows TABLE backup)"));
  EXPECT_TRUE(connection_.is_fenced(*store_));
}

TEST_F(PostgresStore, ASilentHostDoesNotDelayTheNextOne) {
  const TemporaryDirectory directory;
  sockaddr_un address{.sun_family = AF_UNIX};
  (directory.get_path() / ".s.PGSQL.5432")
      .string()
      .copy(address.sun_path, sizeof(address.sun_path) - 1);
  const int listener = ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  ASSERT_EQ(::bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  ASSERT_EQ(::listen(listener, 16), 0);
  // With attempts one after another, this timeout would exceed that of the test.
  open_store(fmt::format("{} host={},{} connect_timeout=1000", connection_string_,
                         directory.get_path().string(), backend_.server.get_directory().string()));
  const auto other = require_value(store_->begin_transaction(TransactionKind::read));
  EXPECT_FALSE(connection_.is_fenced(*store_));
  EXPECT_THAT(postgres::open_receipt_store({fmt::format("host={} port=5432 connect_timeout=1",
                                                        directory.get_path().string())}),
              fails_with(ErrorCode::storage, "connect_timeout"));
  const std::filesystem::path service_path = directory.get_path() / "pg_service.conf";
  std::ofstream(service_path) << fmt::format(
      "[ledger]\nuser=test\ndbname=postgres\nport=5432\nhost={},{}\n",
      directory.get_path().string(), backend_.server.get_directory().string());
  ::setenv("PGSERVICEFILE", service_path.c_str(), 1);
  EXPECT_THAT(postgres::open_receipt_store({"service=ledger connect_timeout=1000"}), IsOk());
  ::unsetenv("PGSERVICEFILE");
  ::close(listener);
}

TEST_F(PostgresStore, TimesOutAndThenRefusesADatabaseWithAnotherStoreId) {
  store_ = require_value(postgres::open_receipt_store(
      {.connection_string = connection_string_, .statement_timeout = 2s}));
  ASSERT_TRUE(
      backend_.execute_sql("BEGIN; DROP TABLE pullwire_store, pullwire_rows, pullwire_keys"));
  EXPECT_THAT(connection_.check_ownership(*store_), fails_with(ErrorCode::storage, "timeout"));
  ASSERT_TRUE(backend_.execute_sql("COMMIT"));
  require_value(backend_.open_store());
  EXPECT_THAT(connection_.check_ownership(*store_),
              fails_with(ErrorCode::store_mismatch, "receipt store"));
}

}  // namespace
}  // namespace pullwire
