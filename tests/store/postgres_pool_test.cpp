// PostgreSQL: how many connections a store has, and who gets them.
#include <csignal>
#include <future>

#include "stores/postgres_connect.hpp"
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

constexpr const char* kCountSessions =
    "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pullwire'";

using PostgresPool = StoreTest<PostgresBackend>;

TEST_F(PostgresPool, ConcurrentCallersShareSixConnections) {
  std::atomic<int> caller_count = 0;
  std::atomic<int> transaction_count = 0;
  std::atomic<bool> is_released = false;
  std::vector<std::future<bool>> callers;
  for (int index = 0; index < 24; ++index) {
    callers.push_back(std::async(std::launch::async, [&, index] {
      ++caller_count;
      const auto transaction = store_->begin_transaction(static_cast<TransactionKind>(index % 3));
      ++transaction_count;
      wait_until([&] { return is_released.load(); });
      return transaction && (*transaction)->read_rows(std::vector<std::string>{"key"}) &&
             (index % 3 == 0 || (*transaction)->commit());
    }));
  }
  wait_until([&] { return caller_count == 24 && transaction_count >= 6; });
  EXPECT_EQ(transaction_count, 6);
  is_released = true;
  for (std::future<bool>& caller : callers) {
    EXPECT_TRUE(caller.get());
  }
  EXPECT_EQ(backend_.query_value(kCountSessions), "6");
}

TEST_F(PostgresPool, OpenWritesDelayNeitherAReadNorATakeover) {
  const auto first = require_value(store_->begin_transaction(TransactionKind::write));
  const auto second = require_value(store_->begin_transaction(TransactionKind::write));
  TestConnection connection;
  connection.attach(*store_);
  EXPECT_FALSE(connection.is_fenced(*store_));
}

TEST_F(PostgresPool, ACallerWaitsForAConnectionIfTheServerRefusesAnother) {
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE ROLE aggregator LOGIN CONNECTION LIMIT 1;
    GRANT ALL ON ALL TABLES IN SCHEMA public TO aggregator)"));
  store_ = require_value(
      postgres::open_receipt_store({backend_.server.get_connection_string() + " user=aggregator"}));
  auto read = require_value(store_->begin_transaction(TransactionKind::read));
  auto attach = std::async([&] { return TestConnection().try_attach(*store_); });
  EXPECT_EQ(attach.wait_for(200ms), std::future_status::timeout);
  read.reset();
  EXPECT_THAT(attach.get(), IsOk());
}

TEST_F(PostgresPool, ACallerDoesNotWaitForASlowLoginOnceAConnectionIsIdle) {
  store_ = require_value(postgres::open_receipt_store(
      {backend_.server.get_connection_string() + " connect_timeout=1000"}));
  auto read = require_value(store_->begin_transaction(TransactionKind::read));
  backend_.server.send_signal(SIGSTOP);
  auto attach =
      std::async(std::launch::async, [&] { return TestConnection().try_attach(*store_); });
  EXPECT_EQ(attach.wait_for(200ms), std::future_status::timeout);
  read.reset();
  EXPECT_EQ(attach.wait_for(kTestTimeout), std::future_status::ready);
  backend_.server.send_signal(SIGCONT);
  EXPECT_THAT(attach.get(), IsOk());
  // The login is not discarded.
  wait_until([&] { return std::stoi(backend_.query_value(kCountSessions)) >= 2; });
}

TEST_F(PostgresPool, ALoginContinuesAfterItsTimeout) {
  postgres::Connector connector(backend_.server.get_connection_string() + " connect_timeout=1");
  backend_.server.send_signal(SIGSTOP);
  EXPECT_FALSE(connector.open_connection());
  backend_.server.send_signal(SIGCONT);
  wait_until([&] { return backend_.query_value(kCountSessions) == "2"; });
  // The server accepts no new login, and the first one needs only its query.
  backend_.server.send_signal(SIGSTOP);
  wait_until([&] { return static_cast<bool>(connector.open_connection()); });
  backend_.server.send_signal(SIGCONT);
}

TEST_F(PostgresPool, ADuplicateKeyClosesNoConnection) {
  const auto insert_row = [&] {
    const auto transaction = require_value(store_->begin_transaction(TransactionKind::write));
    EXPECT_THAT(transaction->write_rows({{"key", 1, "value"}}), IsOk());
    return transaction->commit();
  };
  ASSERT_TRUE(backend_.execute_sql("ALTER ROLE test NOLOGIN"));
  EXPECT_THAT(insert_row(), IsOk());
  EXPECT_THAT(insert_row(), fails_with(ErrorCode::storage, "duplicate key"));
  EXPECT_THAT(TestConnection().try_attach(*store_), IsOk());
}

TEST_F(PostgresPool, OneConnectionVerifiesTheStoreForAll) {
  const auto use_all_connections = [&] {
    std::vector<std::unique_ptr<ReceiptTransaction>> transactions(6);
    for (int index = 0; auto& transaction : transactions) {
      transaction =
          require_value(store_->begin_transaction(static_cast<TransactionKind>(2 - index++ / 2)));
    }
    for (const auto& transaction : std::span(transactions).first(4)) {
      EXPECT_THAT(transaction->commit(), IsOk());
    }
  };
  use_all_connections();
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE SEQUENCE verifications MINVALUE 0;
    CREATE OR REPLACE FUNCTION pullwire_record_location() RETURNS void
    AS $$ BEGIN PERFORM nextval('verifications'); END $$ LANGUAGE plpgsql)"));
  std::this_thread::sleep_for(1100ms);
  const auto start_time = std::chrono::steady_clock::now();
  use_all_connections();
  const auto elapsed = std::chrono::steady_clock::now() - start_time;
  const int verification_count = std::stoi(backend_.query_value("SELECT nextval('verifications')"));
  EXPECT_GE(verification_count, 1);
  EXPECT_LE(verification_count, 1 + elapsed / 1s);
}

TEST_F(PostgresPool, SlowSearchesForBlockersAreSpacedOut) {
  TestConnection connection;
  connection.attach(*store_);
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE SEQUENCE searches MINVALUE 0;
    CREATE OR REPLACE FUNCTION pullwire_terminate_blockers(
      waiter_id INT, timeout INTERVAL, has_timed_out BOOLEAN, spared_ids INT[], target_ids INT[],
      keys BYTEA[]) RETURNS void
    AS $$ BEGIN PERFORM nextval('searches'), pg_sleep(0.05); END $$ LANGUAGE plpgsql)"));
  const std::unique_ptr<PGconn, decltype(&PQfinish)> owner(
      PQconnectdb(backend_.server.get_connection_string().c_str()), PQfinish);
  PQclear(PQexec(owner.get(), "BEGIN"));
  require_value(postgres::claim_receipts(owner.get(), std::vector{make_claim(connection, 0)}));
  store_ = require_value(
      postgres::open_receipt_store({.connection_string = backend_.server.get_connection_string(),
                                    .statement_timeout = kTestTimeout}));
  const auto start_time = std::chrono::steady_clock::now();
  auto attach = std::async(std::launch::async, [&] { return connection.try_attach(*store_); });
  wait_until(
      [&] { return std::stoi(backend_.query_value("SELECT last_value FROM searches")) >= 4; });
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 4 * 250ms);
  PQclear(PQexec(owner.get(), "ROLLBACK"));
  EXPECT_THAT(attach.get(), IsOk());
}

TEST_F(PostgresPool, AWaitForConnectionsThatWorkOutlastsTheStatementTimeout) {
  store_ = require_value(postgres::open_receipt_store(
      {.connection_string = backend_.server.get_connection_string(), .statement_timeout = 2s}));
  TestConnection connection;
  connection.attach(*store_);
  auto first = require_value(store_->begin_transaction(TransactionKind::write));
  const auto second = require_value(store_->begin_transaction(TransactionKind::write));
  auto write = std::async(std::launch::async, [&] {
    return try_write(*store_, connection.make_write({{0, 1}}));
  });
  EXPECT_EQ(write.wait_for(2500ms), std::future_status::timeout);
  first.reset();
  EXPECT_THAT(write.get(), IsOk());
}

TEST_F(PostgresPool, ConcurrentTakeoversLeaveOneOfTwoConnectionsForTheTermination) {
  std::array connections{TestConnection("first"), TestConnection("second")};
  for (TestConnection& connection : connections) {
    connection.attach(*store_);
  }
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE ROLE owner LOGIN;
    CREATE ROLE aggregator LOGIN CONNECTION LIMIT 2 IN ROLE pg_signal_backend;
    GRANT ALL ON ALL TABLES IN SCHEMA public TO aggregator, owner)"));
  const std::string connection_string = backend_.server.get_connection_string();
  const std::unique_ptr<PGconn, decltype(&PQfinish)> owner(
      PQconnectdb((connection_string + " user=owner").c_str()), PQfinish);
  PQclear(PQexec(owner.get(), "BEGIN"));
  require_value(postgres::claim_receipts(
      owner.get(), std::vector{make_claim(connections[0], 0), make_claim(connections[1], 0)}));
  store_ = require_value(
      postgres::open_receipt_store({.connection_string = connection_string + " user=aggregator",
                                    .statement_timeout = kTestTimeout}));
  auto first = std::async(std::launch::async, [&] { return connections[0].try_attach(*store_); });
  EXPECT_THAT(connections[1].try_attach(*store_), IsOk());
  EXPECT_THAT(first.get(), IsOk());
}

TEST_F(PostgresPool, AnIdleConnectionThatTheServerClosedIsReplacedWithoutAnError) {
  TestConnection connection;
  connection.attach(*store_);
  backend_.query_value(R"(SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
                          WHERE application_name = 'pullwire')");
  EXPECT_THAT(connection.check_ownership(*store_), IsOk());
}

// The server notices neither statement_timeout nor a closed socket during that wait.
TEST_F(PostgresPool, CommitsThatTimeOutWithoutTheirReplicaLeaveNoSessionsBehind) {
  store_ = require_value(postgres::open_receipt_store(
      {.connection_string = backend_.server.get_connection_string(), .statement_timeout = 1s}));
  backend_.server.set_standby_names("absent");
  for (int index = 0; index < 4; ++index) {
    EXPECT_THAT(TestConnection(fmt::format("gateway-{}", index)).try_attach(*store_),
                fails_with(ErrorCode::storage, "timeout"));
  }
  // A closed session exits a moment later. One whose commit waits for the replica never does.
  wait_until([&] { return std::stoi(backend_.query_value(kCountSessions)) <= 2; });
}

using PostgresConsumerPool = ConsumerTest<PostgresBackend>;

TEST_F(PostgresConsumerPool, WorkersConnectBeforeTheirFirstMessage) {
  open_consumer();
  wait_for_event(sender_, EventKind::connected);
  ASSERT_TRUE(backend_.execute_sql("ALTER ROLE test NOLOGIN"));
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
}

TEST_F(PostgresConsumerPool, AWorkerGetsAConnectionAlthoughTheStoreHadAllOfThem) {
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE ROLE aggregator LOGIN;
    GRANT ALL ON SCHEMA public TO aggregator)"));
  ConsumerOptions options{.apply = [](sql::Transaction&, Messages) { return Status(); }};
  options.receiver.credentials = issue_credentials(kReceiverName);
  options.receiver.listen = {get_private_address()};
  consumer_ = require_value(postgres::open_consumer(
      {backend_.server.get_connection_string() + " user=aggregator"}, std::move(options)));
  wait_until([&] { return sender_.get_statistics().connections.at(0).connected; });
  // The two workers lose their connections, which were opened directly after the store's first.
  query_value(R"(SELECT pg_terminate_backend(pid, 60000) FROM (
                   SELECT pid FROM pg_stat_activity WHERE application_name = 'pullwire'
                   ORDER BY backend_start OFFSET 1 LIMIT 2) AS workers)");
  // An ownership check and an attach wait, each on a connection of its own.
  ASSERT_TRUE(backend_.execute_sql("BEGIN; LOCK TABLE pullwire_rows"));
  Sender other_sender = open_sender({.credentials = issue_credentials("other.test")});
  connect_sender(other_sender, {get_private_address()});
  wait_until([&] {
    return std::stoi(backend_.query_value("SELECT count(*) FROM pg_locks WHERE NOT granted")) >= 2;
  });
  ASSERT_TRUE(backend_.execute_sql("ALTER ROLE aggregator CONNECTION LIMIT 2; COMMIT"));
  const auto start = std::chrono::steady_clock::now();
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  // After this time the pool would have closed a connection because it was idle.
  EXPECT_LT(std::chrono::steady_clock::now() - start, 9s);
}

TEST_F(PostgresConsumerPool, AWorkerReplacesItsClosedConnectionWithoutAWarning) {
  std::atomic<std::int64_t> process_id = 0;
  const auto consumer =
      open_scoped_consumer({.apply = [&](sql::Transaction& transaction, Messages /*messages*/) {
        process_id = PQbackendPID(static_cast<PGconn*>(*transaction.get_native_handle()));
        return Status();
      }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  query_value(fmt::format("SELECT pg_terminate_backend({}, 60000)", process_id.load()).c_str());
  send_message(connection_, 2);
  expect_delivered(sender_, 1);
  consumer_.reset();
  EXPECT_FALSE(log_.contains("cannot use its database"));
}

}  // namespace
}  // namespace pullwire
