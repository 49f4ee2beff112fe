// The consumer on an application's driver: its faults, its pool and its C interface.
#include "stores/postgres_driver_text.hpp"
#include "stores/postgres_lexer.hpp"
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

using enum TestDriver::Fault;
using ::testing::ElementsAre;

template <typename Backend>
class DriverConsumer : public ConsumerTest<Backend> {
 protected:
  /// The next call of the callback `name` after `arm_fault` has `fault`.
  void prepare_fault(std::string name, TestDriver::Fault fault) {
    driver_.select_fault = [this, name = std::move(name), fault](std::string_view called,
                                                                 std::string_view /*text*/) {
      return called == name && is_fault_armed_.exchange(false) ? fault : none;
    };
  }

  /// Delivers the tag 1 without the fault, and then the tags 2 and 3.
  void expect_exactly_once_with_fault() {
    this->open_consumer({.receiver = {.max_delivery_count = 1}});
    send_message(this->connection_, 1);
    expect_delivered(this->sender_, 1);
    is_fault_armed_ = true;
    send_message(this->connection_, 2);
    send_message(this->connection_, 3);
    expect_delivered(this->sender_, 2);
    EXPECT_FALSE(is_fault_armed_);
    EXPECT_EQ(list_tags(), "{1,2,3}");
  }

  std::string list_tags() {
    return this->query_value("SELECT array_agg(tag ORDER BY row_index) FROM ledger");
  }

  /// Sends the tag 1, and returns while the first call of `apply` is blocked.
  void open_blocking_consumer() {
    this->open_consumer({.apply = [this](sql::Transaction& transaction, Messages messages) {
      this->is_blocked_ = ++this->call_count_ == 1;
      wait_until([this] { return !this->is_blocked_; });
      return insert_messages(transaction, messages);
    }});
    send_message(this->connection_, 1);
    wait_until([this] { return this->is_blocked_.load(); });
  }

  /// Returns a process that streams and syncs the WAL, as a replica with that name does.
  ChildProcess start_replica(const std::string& name) {
    const PostgresServer& server = this->backend_.server;
    const std::filesystem::path directory = server.get_directory() / name;
    std::filesystem::create_directory(directory);
    std::filesystem::permissions(directory, std::filesystem::perms::all);
    return {make_server_command({"pg_receivewal", "--synchronous", "--directory=.", "--dbname",
                                 server.get_connection_string() + " application_name=" + name}),
            directory / "output"};
  }

  void TearDown() override {
    driver_.resume_calls();
    this->consumer_.reset();
    wait_until([this] { return driver_.get_user_count() == 0; });
  }

  TestDriver& driver_ = this->backend_.driver;
  std::atomic<bool> is_fault_armed_ = false;
  std::atomic<bool> is_driver_blocked_ = false;
  std::atomic<int> call_count_ = 0;
};

using Backends = ::testing::Types<DatabaseSqlBackend, JdbcBackend>;
TYPED_TEST_SUITE(DriverConsumer, Backends, );

TYPED_TEST(DriverConsumer, ACommitWhoseReplyIsLostIsNotRepeated) {
  this->prepare_fault("commit", lost_reply);
  this->expect_exactly_once_with_fault();
}

TYPED_TEST(DriverConsumer, ACommitThatReturnsNoSuccessAndNoErrorHasFailed) {
  this->prepare_fault("commit", failure);
  this->expect_exactly_once_with_fault();
}

TYPED_TEST(DriverConsumer, ACallThatIgnoresItsAbortHoldsUpNeitherTheWorkerNorClose) {
  this->driver_.options.statement_timeout = 3s;
  this->prepare_fault("commit", hang);
  this->expect_exactly_once_with_fault();
  this->consumer_.reset();
  EXPECT_EQ(this->driver_.get_user_count(), 1);
}

TYPED_TEST(DriverConsumer, AnApplyThatWaitsForASilentServerIsAborted) {
  this->driver_.options.statement_timeout = 3s;
  this->open_consumer({.receiver = {.max_delivery_count = 1},
                       .apply = [this](sql::Transaction& transaction, Messages messages) {
                         if (++this->call_count_ == 1) {
                           transaction.execute("SET LOCAL statement_timeout = 0");
                           transaction.execute("SELECT pg_sleep(1000)");
                         }
                         return insert_messages(transaction, messages);
                       }});
  send_message(this->connection_, 1);
  expect_delivered(this->sender_, 1);
  EXPECT_TRUE(this->log_.contains("apply took longer than statement_timeout"));
  EXPECT_EQ(this->list_tags(), "{1}");
}

TYPED_TEST(DriverConsumer,
           AnErrorWithoutASqlstateDoesNotCountIfTheConnectionOrAStatementHasFailed) {
  this->driver_.hides_sqlstate = true;
  this->open_consumer({.receiver = {.max_delivery_count = 1},
                       .apply = [this](sql::Transaction& transaction, Messages messages) {
                         if (++this->call_count_ == 1) {
                           transaction.execute("SELECT pg_terminate_backend(pg_backend_pid())");
                         } else if (this->call_count_ == 2) {
                           transaction.execute("DO 'BEGIN RAISE deadlock_detected; END'");
                         }
                         return insert_messages(transaction, messages);
                       }});
  send_message(this->connection_, 1);
  expect_delivered(this->sender_, 1);
  EXPECT_TRUE(this->log_.contains("deadlock_detected"));
}

TYPED_TEST(DriverConsumer, AnErrorThatApplyIgnoresCommitsNothing) {
  this->driver_.ignores_errors = true;
  this->open_consumer();
  send_message(this->connection_, 1000);
  wait_until([&] { return this->failure_count_ >= 2; });
  EXPECT_TRUE(this->log_.contains("apply has not returned the driver's error"));
  EXPECT_TRUE(this->sender_.poll_completions(0s).empty());
}

TYPED_TEST(DriverConsumer, ASavepointUndoesOnlyTheStatementsOfApply) {
  this->open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    PQclear(PQexec(static_cast<PGconn*>(*transaction.get_native_handle()),
                   "SAVEPOINT attempt; SELECT 1 / 0"));
    transaction.execute("ROLLBACK TO attempt");
    return insert_messages(transaction, messages);
  }});
  send_message(this->connection_, 1);
  expect_delivered(this->sender_, 1);
  EXPECT_EQ(this->failure_count_, 0);
  EXPECT_EQ(this->list_tags(), "{1}");
}

TYPED_TEST(DriverConsumer, ACommitWhoseWaitForTheReplicaIsCancelledIsNotConfirmed) {
  this->open_blocking_consumer();
  this->backend_.server.set_standby_names("absent");
  this->is_blocked_ = false;
  wait_until([&] {
    return this->query_value(R"(
      SELECT pg_cancel_backend(pid) FROM pg_stat_activity JOIN pg_locks USING (pid)
      WHERE wait_event = 'SyncRep' AND relation = 'ledger'::regclass)") == "t";
  });
  wait_until([&] { return this->list_tags() == "{1}"; });
  EXPECT_TRUE(this->sender_.poll_completions(500ms).empty());
  this->backend_.server.set_standby_names("");
  expect_delivered(this->sender_, 1);
  EXPECT_EQ(this->list_tags(), "{1}");
}

TYPED_TEST(DriverConsumer, NoNumberOfCancellationsReplacesAReplica) {
  const ChildProcess first = this->start_replica("a");
  this->backend_.server.set_standby_names("a");
  this->open_blocking_consumer();
  this->backend_.server.set_standby_names("ANY 2 (a, b)");
  this->is_blocked_ = false;
  const auto cancel_waits = [this] {
    this->query_value(
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
  };
  wait_until([&] {
    cancel_waits();
    return this->list_tags() == "{1}";
  });
  for (int index = 0; index < 50; ++index) {
    cancel_waits();
    EXPECT_TRUE(this->sender_.poll_completions(10ms).empty());
  }
  const ChildProcess second = this->start_replica("b");
  expect_delivered(this->sender_, 1);
  EXPECT_EQ(this->list_tags(), "{1}");
  // The consumer closes after the replicas have ended.
  this->backend_.server.set_standby_names("");
}

using DriverWithoutWarnings = DriverConsumer<DatabaseSqlBackend>;

TEST_F(DriverWithoutWarnings, ASynchronousReplicaNeedsThePrivilegeToSeeIt) {
  ASSERT_TRUE(
      backend_.execute_sql("CREATE ROLE member LOGIN; GRANT ALL ON SCHEMA public TO member"));
  driver_.options.connection_string += " user=member";
  const ChildProcess replica = start_replica("a");
  backend_.server.set_standby_names("a");
  const auto open_with_schema = [this] {
    return driver_.open_consumer({.receiver = {.credentials = issue_credentials("member"),
                                               .listen = {get_private_address()}},
                                  .schema = {"CREATE TABLE IF NOT EXISTS own (tag BIGINT)"},
                                  .apply = insert_messages});
  };
  EXPECT_THAT(open_with_schema(), fails_with(ErrorCode::storage, "pg_read_all_stats"));
  ASSERT_TRUE(backend_.execute_sql("GRANT pg_read_all_stats TO member"));
  EXPECT_THAT(open_with_schema(), IsOk());
}

TEST_F(DriverWithoutWarnings, AnotherServerBehindAPoolerDoesNotConfirmACommit) {
  PostgresServer& server = backend_.server;
  driver_.options.connection_string = server.start_pooler("transaction");
  // Blocks all calls from the check of the replicas, which follows the commit of `apply`.
  driver_.select_fault = [this](std::string_view name, std::string_view /*text*/) {
    thread_local bool has_committed = false;
    has_committed = has_committed || name == "commit";
    if (has_committed && name == "query" && is_fault_armed_.exchange(false)) {
      is_driver_blocked_ = true;
    }
    wait_until([this] { return !is_driver_blocked_; });
    return none;
  };
  open_blocking_consumer();
  const std::filesystem::path directory = server.get_directory();
  ChildProcess backup(
      make_server_command({"pg_basebackup", "--pgdata=replica", "--no-sync", "--checkpoint=fast",
                           "--dbname", server.get_connection_string()}),
      directory / "output");
  ASSERT_EQ(backup.wait_for_exit(), 0);
  is_fault_armed_ = true;
  is_blocked_ = false;
  wait_until([this] { return is_driver_blocked_.load(); });
  server.crash_server();
  std::filesystem::rename(directory / "data", directory / "primary");
  std::filesystem::rename(directory / "replica", directory / "data");
  server.start_server();
  PQreset(backend_.connection.get());
  is_driver_blocked_ = false;
  expect_delivered(sender_, 1);
  EXPECT_EQ(list_tags(), "{1}");
}

using DriverPool = DriverConsumer<JdbcBackend>;

TEST_F(DriverPool, APoolThatIsTooSmallIsRefusedAtOnce) {
  driver_.options.statement_timeout = 3s;
  driver_.max_connection_count = 3;
  EXPECT_THAT(driver_.open_consumer({.apply = insert_messages}),
              fails_with(ErrorCode::storage, "worker_count + 2 = 4 connections"));
}

TEST_F(DriverPool, TheSmallestPoolServesAllWorkersAfterTheStoreHadAllConnections) {
  driver_.max_connection_count = 4;
  open_consumer();
  std::vector<Sender> senders;
  ASSERT_TRUE(backend_.execute_sql("BEGIN; LOCK TABLE pullwire_rows"));
  for (int index = 0; index < 8; ++index) {
    senders.push_back(open_sender({.credentials = issue_credentials(fmt::format("s{}", index))}));
    Connection connection = connect_sender(senders.back(), {get_private_address()});
    for (std::uint64_t tag = 0; tag < 20; ++tag) {
      send_message(connection, tag);
    }
  }
  wait_until([&] { return query_value("SELECT count(*) FROM pg_locks WHERE NOT granted") != "0"; });
  ASSERT_TRUE(backend_.execute_sql("COMMIT"));
  for (Sender& sender : senders) {
    expect_delivered(sender, 20);
  }
  EXPECT_EQ(query_value("SELECT count(*) FROM ledger WHERE tag = row_index"), "160");
}

TEST_F(DriverPool, ConnectionsWithoutAutoCommitOrWritesAreRefused) {
  driver_.has_auto_commit = false;
  EXPECT_THAT(driver_.open_consumer({.apply = insert_messages}),
              fails_with(ErrorCode::storage, "not in auto-commit mode"));
  wait_until([this] { return driver_.get_user_count() == 0; });
  driver_.has_auto_commit = true;
  driver_.options.connection_string += " options=-cdefault_transaction_read_only=on";
  EXPECT_THAT(driver_.open_consumer({.apply = insert_messages}),
              fails_with(ErrorCode::storage, "read-only"));
}

TEST_F(DriverPool, ACopyOfTheStoreIsRefused) {
  ASSERT_TRUE(backend_.execute_sql("CREATE DATABASE original"));
  const std::string address = backend_.server.get_connection_string();
  require_value(postgres::open_receipt_store({address + " dbname=original"}));
  ASSERT_TRUE(backend_.execute_sql("CREATE DATABASE copy TEMPLATE original"));
  driver_.options.connection_string = address + " dbname=copy";
  EXPECT_THAT(driver_.open_consumer({.apply = insert_messages}),
              fails_with(ErrorCode::store_mismatch, "pullwire store promote"));
}

TEST_F(DriverPool, AFailedBatchLeavesNoReadOnlySessionBehindATransactionPooler) {
  driver_.options.connection_string = backend_.server.start_pooler("transaction");
  open_consumer({.receiver = {.max_delivery_count = 3}});
  for (const std::uint64_t tag : {1, 1000, 2}) {
    send_message(connection_, tag);
  }
  EXPECT_THAT(collect_tags(3, Outcome::rejected), ElementsAre(1000));
  EXPECT_EQ(list_tags(), "{1,2}");
  EXPECT_FALSE(log_.contains("read-only"));
}

TEST_F(DriverPool, ADeferredViolationLeavesNoReadOnlySessionBehindATransactionPooler) {
  ASSERT_TRUE(backend_.execute_sql("CREATE TABLE ids (id INT UNIQUE INITIALLY DEFERRED)"));
  driver_.options.connection_string = backend_.server.start_pooler("transaction");
  const std::unique_ptr<PGconn, decltype(&PQfinish)> other_client(
      PQconnectdb(driver_.options.connection_string.c_str()), PQfinish);
  driver_.select_fault = [&](std::string_view /*name*/, std::string_view text) {
    if (text.starts_with("ROLLBACK\n;")) {
      // The pooler gives this client the session that it has released last.
      PQclear(PQexec(other_client.get(), "BEGIN; DELETE FROM ids"));
      EXPECT_EQ(PQtransactionStatus(other_client.get()), PQTRANS_INTRANS);
      PQclear(PQexec(other_client.get(), "ROLLBACK"));
      ++call_count_;
    }
    return none;
  };
  open_consumer({.receiver = {.max_delivery_count = 3},
                 .apply = [](sql::Transaction& transaction, Messages messages) {
                   // As in a binding, this sends the guard.
                   require_value(transaction.get_native_handle());
                   transaction.execute("INSERT INTO ids VALUES (1), ($1)", messages.front()->tag());
                   return Status();
                 }});
  send_message(connection_, 1);
  wait_until([&] { return call_count_ >= 3; });
  consumer_.reset();
}

TEST_F(DriverPool, TheWritesOfADeferredTriggerKeepTheirConstraintsDeferred) {
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE TABLE entries (id BIGINT);
    CREATE TABLE parents (id BIGINT PRIMARY KEY);
    CREATE TABLE children (id BIGINT REFERENCES parents INITIALLY DEFERRED);
    CREATE FUNCTION insert_child_first() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      INSERT INTO children VALUES (new.id);
      INSERT INTO parents VALUES (new.id);
      RETURN NULL;
    END $$;
    CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON entries INITIALLY DEFERRED
      FOR EACH ROW EXECUTE FUNCTION insert_child_first())"));
  open_consumer({.receiver = {.max_delivery_count = 1},
                 .apply = [](sql::Transaction& transaction, Messages messages) {
                   transaction.execute("INSERT INTO entries VALUES ($1)", messages.front()->tag());
                   return Status();
                 }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  EXPECT_EQ(query_value("SELECT count(*) FROM children"), "1");
}

TEST(DriverText, OnlyParametersOutsideQuotesAndCommentsAreReplaced) {
  const sql::Statement statement{
      R"(SELECT $2, '$1''?', E'\'$1', "$1", $a$ $1 $a$, a$1, b ? $1 /* /* $1 */ $1 */ -- $1)",
      {std::string("'"), std::int64_t{-5}}};
  const auto query =
      require_value(postgres::format_query(statement, PULLWIRE_PLACEHOLDER_QUESTION_MARK));
  EXPECT_THAT(query.parameters, ElementsAre("-5", "\\x27"));
  EXPECT_THAT(query.text, ::testing::HasSubstr(
                              R"((?::text::int8), '$1''?', E'\'$1', "$1", $a$ $1 $a$, a$1, b ?? )"
                              "(convert_from(?::text::bytea, 'UTF8')) /* /* $1 */ $1 */ -- $1\n)"));
  for (const char* text : {"SELECT '", "SELECT /* /* */", "SELECT $$", "SELECT $1", "SELECT $0"}) {
    std::string script;
    EXPECT_FALSE(postgres::append_to_script({text}, script)) << text;
  }
}

TEST(DriverText, OnlyQueriesAndReturningClausesHaveRows) {
  for (const char* text : {" select 1 FOR UPDATE", "WITH a AS (DELETE FROM t) TABLE b",
                           "/* a */ DELETE FROM t RETURNING *"}) {
    EXPECT_TRUE(postgres::returns_rows(text)) << text;
  }
  for (const char* text : {"", "DO 'SELECT'", "CREATE TABLE t AS SELECT 1",
                           "WITH a AS (DELETE FROM t RETURNING *) INSERT INTO t SELECT 1"}) {
    EXPECT_FALSE(postgres::returns_rows(text)) << text;
  }
}

}  // namespace
}  // namespace pullwire
