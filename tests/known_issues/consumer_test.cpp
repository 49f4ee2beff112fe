// The known issues of the PostgreSQL consumer.
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

using KnownConsumerIssue = ConsumerTest<PostgresBackend>;

TEST_F(KnownConsumerIssue, UndecryptableValueIsNeverRejected) {
  ASSERT_TRUE(backend_.execute_sql("CREATE EXTENSION pgcrypto"));
  open_consumer({.receiver = {.max_delivery_count = 1},
                 .apply = [](sql::Transaction& transaction, Messages messages) {
                   if (messages.front()->delivery_count() == 1) {
                     transaction.execute("SELECT pgp_sym_decrypt('damaged', 'key')");
                   }
                   return Status();
                 }});
  send_message(connection_, 1);
  const Outcome outcome = collect_completions(sender_, 1).front().outcome();
  ASSERT_TRUE(log_.contains("Wrong key or corrupt data"));
  if (outcome == Outcome::delivered) {
    GTEST_SKIP() << "expected failure: the message is retried beyond max_delivery_count";
  }
  EXPECT_EQ(outcome, Outcome::rejected);
}

TEST_F(KnownConsumerIssue, LockedForeignPartitionIsRefused) {
  ASSERT_TRUE(backend_.execute_sql(R"(
      CREATE EXTENSION postgres_fdw;
      CREATE SERVER archive FOREIGN DATA WRAPPER postgres_fdw;
      CREATE TABLE entries (year BIGINT, amount BIGINT) PARTITION BY LIST (year);
      CREATE TABLE new_entries PARTITION OF entries FOR VALUES IN (1);
      CREATE FOREIGN TABLE old_entries PARTITION OF entries FOR VALUES IN (0) SERVER archive)"));
  open_consumer({.apply = [](sql::Transaction& transaction, Messages /*messages*/) {
    // The sixth execution makes a generic plan, which locks every partition.
    for (int index = 0; index < 6; ++index) {
      transaction.execute("UPDATE entries SET amount = 0 WHERE year = $1", 1);
    }
    return Status();
  }});
  send_message(connection_, 1);
  wait_until([&] { return failure_count_ > 0 || !sender_.poll_completions(0s).empty(); });
  if (log_.contains("old_entries is a foreign table")) {
    GTEST_SKIP() << "expected failure: a batch that writes only to a local partition is refused";
  }
  EXPECT_EQ(failure_count_, 0);
}

// Steady expiries put such a write into every transaction of the application.
TEST_F(KnownConsumerIssue, VerdictWriteFailsOwnRepeatableReadClaim) {
  const auto store = require_value(backend_.open_store());
  TestConnection connection;
  connection.attach(*store);
  run_write(*store, connection.make_write({{0, 1}}));
  ASSERT_TRUE(backend_.execute_sql("BEGIN ISOLATION LEVEL REPEATABLE READ; DO 'BEGIN END'"));
  run_write(*store, connection.make_write({{1, 2}}));
  const auto results = backend_.claim_receipts({make_claim(connection, 2)});
  if (!results) {
    ASSERT_THAT(results, fails_with(ErrorCode::storage, "could not serialize"));
    GTEST_SKIP() << "expected failure: the verdict of another message fails the claim";
  }
}

struct NamedDatabaseBackend : PostgresBackend {
  postgres::StoreOptions make_options() const {
    return {server.get_connection_string() + " dbname=" + database_name};
  }
  Result<Consumer> open_consumer(ConsumerOptions options) const {
    return postgres::open_consumer(make_options(), std::move(options));
  }

  std::string database_name = "original";
};

using KnownCopyIssue = ConsumerTest<NamedDatabaseBackend>;

TEST_F(KnownCopyIssue, StoreThatPrecedesARestoreNeedsASecondRestore) {
  const TemporaryDirectory directory;
  const auto run_client = [&](const char* program, const char* argument) {
    return ChildProcess({std::filesystem::path(POSTGRES_PROGRAM_DIRECTORY) / program, "-Fc", "-d",
                         backend_.make_options().connection_string, argument},
                        directory.get_path() / "output")
        .wait_for_exit();
  };
  const auto create_store = [this] {
    ASSERT_TRUE(backend_.execute_sql("DROP DATABASE IF EXISTS original WITH (FORCE)"));
    ASSERT_TRUE(backend_.execute_sql("CREATE DATABASE original"));
    ASSERT_THAT(postgres::open_receipt_store(backend_.make_options()), IsOk());
  };
  create_store();
  ASSERT_EQ(run_client("pg_dump", "--file=dump"), 0);
  create_store();
  std::ignore = run_client("pg_restore", "dump");
  if (const auto store = postgres::open_receipt_store(backend_.make_options()); !store) {
    ASSERT_THAT(store, fails_with(ErrorCode::storage, "restore it again with --clean"));
    GTEST_SKIP() << "expected failure: an unused store keeps the dump from being restored";
  }
}

TEST_F(KnownCopyIssue, SenderReturnsToTheOriginalOfAPromotedCopy) {
  const auto replace_consumer = [this](const std::string& database_name) {
    consumer_.reset();
    backend_.database_name = database_name;
    open_consumer({.handle_event = [](Receiver& receiver, const Event& event) {
      if (event.kind == EventKind::receipts_lost) {
        receiver.acknowledge_lost_receipts(event.peer_name);
      }
    }});
  };
  ASSERT_TRUE(backend_.execute_sql("CREATE DATABASE original"));
  replace_consumer("original");
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  consumer_.reset();
  ASSERT_TRUE(backend_.execute_sql("CREATE DATABASE copy TEMPLATE original"));
  backend_.database_name = "copy";
  ASSERT_THAT(postgres::promote_store(backend_.make_options()), IsOk());
  replace_consumer("copy");
  send_message(connection_, 2);
  expect_delivered(sender_, 1);
  replace_consumer("original");
  send_message(connection_, 3);
  std::vector<Completion> completions;
  wait_until([&] {
    completions = sender_.poll_completions(10ms);
    return !completions.empty() ||
           std::ranges::any_of(sender_.poll_events(), [](const Event& event) {
             return event.error && event.error->code == ErrorCode::store_mismatch;
           });
  });
  if (!completions.empty()) {
    ASSERT_EQ(completions.front().outcome(), Outcome::delivered);
    GTEST_SKIP() << "expected failure: the original books a message after the promoted copy has";
  }
}

struct PooledBackend : PostgresBackend {
  Result<Consumer> open_consumer(ConsumerOptions options) const {
    return postgres::open_consumer({pooler}, std::move(options));
  }

  std::string pooler = server.start_pooler("transaction", "server_round_robin = 1");
};

using KnownPoolerIssue = ConsumerTest<PooledBackend>;

TEST_F(KnownPoolerIssue, FailedCommitLeavesPooledSessionReadOnly) {
  ASSERT_TRUE(backend_.execute_sql("CREATE TABLE ids (id INT UNIQUE INITIALLY DEFERRED)"));
  std::vector<std::unique_ptr<PGconn, decltype(&PQfinish)>> clients;
  const auto count_read_only_sessions = [&] {
    int count = 0;
    for (int index = 0; index < 10; ++index) {
      PGconn* client = clients.emplace_back(PQconnectdb(backend_.pooler.c_str()), PQfinish).get();
      PQclear(PQexec(client, "BEGIN; DELETE FROM ids"));
      count += static_cast<int>(PQtransactionStatus(client) != PQTRANS_INTRANS);
    }
    for (const auto& client : std::exchange(clients, {})) {
      PQclear(PQexec(client.get(), "ROLLBACK"));
    }
    return count;
  };
  ASSERT_EQ(count_read_only_sessions(), 0);
  open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    if (transaction.get_native_handle() && messages.front()->delivery_count() == 1) {
      transaction.execute("INSERT INTO ids VALUES (1), (1)");
    }
    return Status();
  }});
  send_message(connection_, 1);
  wait_until([&] { return failure_count_ > 0; });
  consumer_.reset();
  if (count_read_only_sessions() != 0) {
    GTEST_SKIP() << "expected failure: another client gets a read-only session";
  }
}

class KnownSqliteIssue : public ConsumerTest<SqliteBackend> {
 protected:
  /// `statements` add a violation of a foreign key, and repair one that `schema` has left.
  void check_hidden_violation(const char* schema, const std::vector<const char*>& statements) {
    ASSERT_TRUE(backend_.execute_sql(schema));
    open_consumer({.receiver = {.max_delivery_count = 1},
                   .apply = [statements](sql::Transaction& transaction, Messages /*messages*/) {
                     for (const char* statement : statements) {
                       transaction.execute(statement);
                     }
                     return Status();
                   }});
    send_message(connection_, 1);
    if (collect_completions(sender_, 1).front().outcome() == Outcome::delivered) {
      GTEST_SKIP() << "expected failure: the row without a parent is committed";
    }
  }
};

TEST_F(KnownSqliteIssue, OneStatementHidesViolation) {
  check_hidden_violation(
      "CREATE TABLE nodes (id INTEGER PRIMARY KEY, parent REFERENCES nodes);"
      "INSERT INTO nodes VALUES (1, 7)",
      {"INSERT INTO nodes VALUES (2, 99), (7, NULL)"});
}

TEST_F(KnownSqliteIssue, VirtualColumnHidesViolation) {
  check_hidden_violation(
      "CREATE TABLE nodes (id INTEGER PRIMARY KEY, next_id AS (id + 1),"
      "                    parent REFERENCES nodes DEFERRABLE INITIALLY DEFERRED);"
      "INSERT INTO nodes VALUES (1, 7)",
      {"INSERT INTO nodes VALUES (2, 99)", "INSERT INTO nodes VALUES (7, NULL)"});
}

}  // namespace
}  // namespace pullwire
