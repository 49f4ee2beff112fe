// The consumer confirms only what has committed unchanged, and rejects only on committed state.
#include <csignal>
#include <fstream>

#include "base/storage_health.hpp"
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

using ::testing::ElementsAre;

template <typename Backend>
using ConsumerVerdict = ConsumerTest<Backend>;
using Backends = ::testing::Types<SqliteBackend, PostgresBackend, DatabaseSqlBackend, JdbcBackend>;
TYPED_TEST_SUITE(ConsumerVerdict, Backends, );

/// Inserts each message, and rejects it if that fails or raises the sum of the tags above 100.
Status reject_above_limit(sql::Transaction& transaction, Messages messages) {
  for (const Message* const& message : messages) {
    require_success(insert_messages(transaction, {&message, 1}));
    const auto rows = transaction.query("SELECT CAST(sum(tag) AS BIGINT) FROM ledger");
    if (!rows || std::get<std::int64_t>(rows->at(0).at(0)) > 100) {
      transaction.reject(*message, 1, "refused");
    }
  }
  return {};
}

TYPED_TEST(ConsumerVerdict, AFailedStatementRejectsOnlyItsOwnMessage) {
  this->queue_batch({.apply = reject_above_limit}, {1, 1000, 2, 3});
  this->is_blocked_ = false;
  EXPECT_THAT(this->collect_tags(5, Outcome::rejected), ElementsAre(1000));
  EXPECT_EQ(this->query_value("SELECT sum(tag) FROM ledger WHERE tag = row_index + 1"), "6");
}

TYPED_TEST(ConsumerVerdict, NoRejectionRestsOnTheEffectsOfARejectedMessage) {
  this->queue_batch({.apply = reject_above_limit}, {500, 1, 2, 98, 3});
  this->is_blocked_ = false;
  EXPECT_THAT(this->collect_tags(6, Outcome::rejected), ElementsAre(98, 500));
  EXPECT_EQ(this->query_value("SELECT sum(tag) FROM ledger WHERE tag = row_index + 1"), "6");
}

TYPED_TEST(ConsumerVerdict, NoRejectionRestsOnAnEarlierMessageThatNeverCommits) {
  // The first message is accepted only until the second one has been rejected because of it.
  const auto apply = [has_run = false](sql::Transaction& transaction, Messages messages) mutable {
    if (messages.front()->tag() == 100 && (std::exchange(has_run, true) || messages.size() == 1)) {
      transaction.reject(*messages.front(), 2, "expired");
      return Status();
    }
    return reject_above_limit(transaction, messages);
  };
  this->queue_batch({.apply = apply}, {100, 50});
  this->is_blocked_ = false;
  EXPECT_THAT(this->collect_tags(3, Outcome::rejected), ElementsAre(100));
}

TYPED_TEST(ConsumerVerdict, AnApplyFunctionThatEndsItsTransactionCommitsNoRow) {
  const std::vector<std::vector<const char*>> endings{
      {"COMMIT"}, {"ROLLBACK"}, {"ROLLBACK", "BEGIN"}, {"COMMIT", "BEGIN"}};
  const auto consumer =
      this->open_scoped_consumer({.apply = [&](sql::Transaction& transaction, Messages messages) {
        require_success(insert_messages(transaction, messages));
        if (const std::size_t index = messages.front()->delivery_count() - 1;
            index < endings.size()) {
          for (const char* text : endings[index]) {
            transaction.execute(text);
          }
          require_success(insert_messages(transaction, messages));
          std::ignore = transaction.query("SELECT 1");
        }
        return Status();
      }});
  send_message(this->connection_, 1);
  expect_delivered(this->sender_, 1);
  EXPECT_EQ(this->failure_count_, 4);
  EXPECT_EQ(this->query_value("SELECT count(*) FROM ledger"), "1");
  EXPECT_TRUE(this->log_.contains("apply must not end its transaction"));
}

TYPED_TEST(ConsumerVerdict, TheCodeStorageDoesNotCountAfterAFailedStatementEither) {
  this->open_consumer({.receiver = {.max_delivery_count = 1},
                       .apply = [](sql::Transaction& transaction, Messages messages) -> Status {
                         if (messages.front()->delivery_count() == 1 &&
                             !transaction.query("INSERT INTO ledger VALUES ('', 1000, 0)")) {
                           return Error{ErrorCode::storage, "the constraint is outdated"};
                         }
                         return {};
                       }});
  send_message(this->connection_, 1);
  expect_delivered(this->sender_, 1);
}

TYPED_TEST(ConsumerVerdict, AMissingParameterOrTruncatedTextCommitsNothing) {
  this->open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    if (messages.front()->delivery_count() == 1) {
      transaction.execute("INSERT INTO ledger VALUES ($1, $2, 0)", "name");
    } else if (messages.front()->delivery_count() == 2) {
      transaction.execute(std::string("INSERT INTO ledger SELECT '', 1, 0") + '\0' +
                          " WHERE 1 = 0");
    }
    return Status();
  }});
  send_message(this->connection_, 1);
  expect_delivered(this->sender_, 1);
  EXPECT_EQ(this->query_value("SELECT count(*) FROM ledger"), "0");
}

TYPED_TEST(ConsumerVerdict, AFullDiskRaisesStorageFailedAlthoughTheReceiptsFit) {
  this->open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    const bool is_full = messages.front()->delivery_count() == 1;
    if (std::is_same_v<TypeParam, SqliteBackend>) {
      transaction.execute(fmt::format("PRAGMA max_page_count = {}", is_full ? 1 : 100000));
      transaction.execute("INSERT INTO ledger VALUES (zeroblob(100000), 1, 0)");
    } else if (is_full) {
      transaction.execute("DO 'BEGIN RAISE disk_full; END'");
    }
    return Status();
  }});
  send_message(this->connection_, 1);
  expect_delivered(this->sender_, 1);
  EXPECT_TRUE(this->log_.contains("storage_failed"));
  EXPECT_TRUE(this->log_.contains("storage_recovered"));
}

TYPED_TEST(ConsumerVerdict, WritesThatWaitForASlowApplyRaiseNoStorageFailed) {
  this->queue_batch({.apply = insert_messages}, {1, 2});
  ASSERT_THAT(this->sender_.cancel(this->message_ids_[2]), IsOk());
  std::this_thread::sleep_for(kStorageStallTime + 1500ms);
  EXPECT_FALSE(this->log_.contains("storage_failed"));
  this->is_blocked_ = false;
  EXPECT_THAT(this->collect_tags(3, Outcome::delivered), ::testing::IsSupersetOf({0, 1}));
}

template <typename Backend>
class StatementErrorTest : public ConsumerTest<Backend> {
 protected:
  /// Fails one message with each statement, and expects that only `counted_statements` reject it.
  void expect_rejections(const std::vector<std::string>& counted_statements,
                         std::vector<std::string> statements) {
    statements.insert(statements.begin(), counted_statements.begin(), counted_statements.end());
    this->open_consumer({.receiver = {.max_delivery_count = 1},
                         .apply = [statements](sql::Transaction& transaction, Messages messages) {
                           if (messages.front()->delivery_count() == 1) {
                             transaction.execute(statements.at(messages.front()->tag()));
                           }
                           return Status();
                         }});
    for (std::size_t tag = 0; tag < statements.size(); ++tag) {
      send_message(this->connection_, tag);
      EXPECT_EQ(this->collect_tags(1, Outcome::rejected).contains(tag),
                tag < counted_statements.size())
          << statements[tag];
    }
    EXPECT_EQ(this->failure_count_, std::ssize(statements));
  }
};

using SqliteVerdict = StatementErrorTest<SqliteBackend>;

TEST_F(SqliteVerdict, StatementsAfterAnAutomaticRollbackDoNotCommit) {
  const auto apply = [](sql::Transaction& transaction, Messages messages) {
    auto* database = static_cast<sqlite3*>(require_value(transaction.get_native_handle()));
    for (const Message* message : messages) {
      const std::string text =
          fmt::format("INSERT OR ROLLBACK INTO ledger (tag) VALUES ({})", message->tag());
      if (sqlite3_exec(database, text.c_str(), nullptr, nullptr, nullptr) != SQLITE_OK) {
        transaction.reject(*message, 1, sqlite3_errmsg(database));
      }
    }
    return Status();
  };
  queue_batch({.apply = apply}, {1, 1000, 2, 3});
  is_blocked_ = false;
  EXPECT_THAT(collect_tags(5, Outcome::rejected), ElementsAre(1000));
  EXPECT_EQ(query_value("SELECT group_concat(tag) FROM ledger"), "1,2,3");
}

TEST_F(SqliteVerdict, AMalformedValueCountsTowardTheDeliveryLimitAndADroppedTableDoesNot) {
  open_consumer({.receiver = {.max_delivery_count = 1},
                 .apply = [](sql::Transaction& transaction, Messages messages) {
                   transaction.execute("INSERT INTO ledger (tag) VALUES (json_extract($1, '$'))",
                                       messages.front()->tag() == 1 ? "{" : "2");
                   return Status();
                 }});
  send_message(connection_, 1);
  EXPECT_THAT(collect_tags(1, Outcome::rejected), ElementsAre(1));
  ASSERT_TRUE(backend_.execute_sql("ALTER TABLE ledger RENAME TO hidden"));
  send_message(connection_, 2);
  wait_until([&] { return failed_tag_ == 2; });
  ASSERT_TRUE(backend_.execute_sql("ALTER TABLE hidden RENAME TO ledger"));
  expect_delivered(sender_, 1);
}

TEST_F(SqliteVerdict, NoExceptionOfACallbackEndsTheProcess) {
  struct CustomError {};
  open_consumer({.apply =
                     [](sql::Transaction& transaction, Messages messages) {
                       if (messages.front()->delivery_count() == 1) {
                         throw CustomError();
                       }
                       return insert_messages(transaction, messages);
                     },
                 .handle_event = [](Receiver&, const Event&) { throw CustomError(); },
                 .handle_failure = [](const Message&,
                                      const Error&) { throw std::runtime_error("injected"); }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  EXPECT_TRUE(log_.contains("apply threw an exception of an unknown type"));
  EXPECT_TRUE(log_.contains("handle_failure threw: injected"));
  wait_until([&] { return log_.contains("handle_event threw"); });
}

TEST_F(SqliteVerdict, AMessageThatCausesAFailedAllocationReachesTheDeliveryLimit) {
  open_consumer({.receiver = {.max_delivery_count = 2},
                 .apply = [](sql::Transaction& /*transaction*/, Messages /*messages*/) -> Status {
                   throw std::bad_alloc();
                 }});
  send_message(connection_, 1);
  EXPECT_THAT(collect_tags(1, Outcome::rejected), ElementsAre(1));
}

TEST_F(SqliteVerdict, ATableThatIsMissedOnlyAtRunTimeRejectsNothing) {
  ASSERT_TRUE(
      backend_.execute_sql("CREATE VIRTUAL TABLE name_index USING fts5(name, content=names)"));
  open_consumer({.receiver = {.max_delivery_count = 1},
                 .apply = [](sql::Transaction& transaction, Messages messages) {
                   transaction.execute(messages.front()->delivery_count() == 1
                                           ? "SELECT * FROM name_index"
                                           : "SELECT 1");
                   return Status();
                 }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  EXPECT_TRUE(log_.contains("no such table"));
}

TEST_F(SqliteVerdict, OnlyAnErrorThatAValueCausesCountsTowardTheDeliveryLimit) {
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE VIRTUAL TABLE names USING fts5(name);
    CREATE TABLE cities (other_column);
    CREATE VIRTUAL TABLE city_index USING fts5(name, content=cities);
    CREATE VIRTUAL TABLE incomplete USING fts5(name);
    DROP TABLE incomplete_docsize)"));
  expect_rejections(
      {"SELECT * FROM names WHERE names MATCH 'Smith-Jones' ORDER BY rank",
       "SELECT * FROM names WHERE names MATCH '*x'", "SELECT 'a' LIKE 'a' ESCAPE 'xy'",
       "SELECT abs(-9223372036854775808)", "SELECT ntile(0) OVER ()",
       "SELECT json(name) FROM pragma_table_info('cities')"},
      {"SELECT Jones FROM names", "SELECT * FROM city_index", "INSERT INTO incomplete VALUES ('a')",
       "SELECT * FROM pragma_foreign_key_check('missing')", "RELEASE missing", "BEGIN"});
}

TEST_F(SqliteVerdict, ItsThreadsBlockSignalsExceptInCallbacks) {
  const auto count_unblocked_threads = [] {
    return std::ranges::count_if(
        std::filesystem::directory_iterator("/proc/self/task"), [](const auto& task) {
          std::ifstream file(task.path() / "status");
          std::string line;
          while (std::getline(file, line) && !line.starts_with("SigBlk:")) {
          }
          return file && (std::stoull(line.substr(7), nullptr, 16) >> (SIGTERM - 1) & 1U) == 0;
        });
  };
  const auto initial_count = count_unblocked_threads();
  open_consumer({.apply = [](sql::Transaction& /*transaction*/, Messages /*messages*/) {
    sigset_t signals{};
    pthread_sigmask(SIG_BLOCK, nullptr, &signals);
    EXPECT_EQ(sigismember(&signals, SIGTERM), 0);
    return Status();
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  wait_until([&] { return count_unblocked_threads() <= initial_count; });
}

// Blocking the signal stands for the time until the kernel has woken the application's thread.
TEST_F(SqliteVerdict, ACallbackLeavesAPendingSignalToTheApplicationsThread) {
  static std::atomic<pid_t> handler_thread_id;
  handler_thread_id = 0;
  const auto previous_handler = std::signal(SIGALRM, [](int) { handler_thread_id = gettid(); });
  open_consumer();
  sigset_t signals{};
  sigaddset(&signals, SIGALRM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  kill(getpid(), SIGALRM);
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  wait_until([] { return handler_thread_id != 0; });
  EXPECT_EQ(handler_thread_id, gettid());
  std::signal(SIGALRM, previous_handler);
}

class PostgresVerdict : public StatementErrorTest<PostgresBackend> {
 protected:
  /// Returns when new sessions have the setting, and so all others have been signalled.
  void reload_setting(const std::string& name, const std::string& value) {
    ASSERT_TRUE(backend_.execute_sql(fmt::format("ALTER SYSTEM SET {} = {}", name, value).c_str()));
    query_value("SELECT pg_reload_conf()");
    wait_until([&] {
      PQreset(backend_.connection.get());
      return query_value(("SHOW " + name).c_str()) == value;
    });
  }
};

// In SQLite the blocked transaction would keep tagged messages from reaching the worker's queue.
TEST_F(PostgresVerdict, AQueuedMessageThatIsCancelledIsNotApplied) {
  queue_batch({.apply = insert_messages}, {1, 2, 3});
  // The blocked message shows when the cancellations have arrived.
  ASSERT_THAT(sender_.cancel(message_ids_[2]), IsOk());
  ASSERT_THAT(sender_.cancel(message_ids_[0]), IsOk());
  wait_until([&] { return is_blocked_message_cancelled_.load(); });
  // This call waits for the I/O thread, which may be between the two.
  std::ignore = consumer_->get_receiver().get_statistics();
  is_blocked_ = false;
  EXPECT_THAT(collect_tags(4, Outcome::not_delivered), ElementsAre(2));
  EXPECT_EQ(query_value("SELECT array_agg(tag ORDER BY row_index) FROM ledger"), "{1,3}");
}

TEST_F(PostgresVerdict, TheQueuedMessagesOfARefusedSenderAreNotApplied) {
  const auto is_allowed = std::make_shared<std::atomic<bool>>(true);
  queue_batch(
      {.receiver = {.authorize =
                        [is_allowed](std::string_view /*name*/) { return is_allowed->load(); }},
       .apply = insert_messages},
      {1, 2, 3});
  *is_allowed = false;
  consumer_->get_receiver().disconnect_sender(kSenderName);
  wait_until([&] { return is_blocked_message_revoked_.load(); });
  is_blocked_ = false;
  ASSERT_THAT(consumer_->close(kTestTimeout), IsOk());
  EXPECT_EQ(query_value("SELECT count(*) FROM ledger"), "0");
}

TEST_F(PostgresVerdict, ACommitIsDurableAlthoughTheSessionsSettingWasLowered) {
  open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    transaction.execute("SET synchronous_commit = off");
    return insert_messages(transaction, messages);
  }});
  // A deferred trigger runs with the settings of the commit.
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE FUNCTION record_setting() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      UPDATE ledger SET sender_name = current_setting('synchronous_commit'); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER record_setting AFTER INSERT ON ledger INITIALLY DEFERRED
      FOR EACH ROW EXECUTE FUNCTION record_setting())"));
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  EXPECT_EQ(query_value("SELECT sender_name FROM ledger"), "on");
}

// Only a warning shows that the commit's wait for a synchronous replica was cancelled.
TEST_F(PostgresVerdict, ACommitGetsWarningsAlthoughTheApplicationHasSuppressedThem) {
  open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    transaction.execute("SET LOCAL client_min_messages = error");
    return insert_messages(transaction, messages);
  }});
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE FUNCTION record_setting() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      UPDATE ledger SET sender_name = current_setting('client_min_messages'); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER record_setting AFTER INSERT ON ledger INITIALLY DEFERRED
      FOR EACH ROW EXECUTE FUNCTION record_setting(); SET client_min_messages = error)"));
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  EXPECT_EQ(query_value("SELECT sender_name FROM ledger"), "warning");
  ASSERT_TRUE(backend_.begin_transaction());
  ASSERT_THAT(backend_.claim_receipts({}), IsOk());
  EXPECT_EQ(query_value("SHOW client_min_messages"), "warning");
}

// A reload changes a setting unless its source is the session.
TEST_F(PostgresVerdict, AClaimKeepsASufficientSynchronousCommitFromBeingReloaded) {
  ASSERT_TRUE(backend_.execute_sql("ALTER ROLE test SET synchronous_commit = remote_apply"));
  PQreset(backend_.connection.get());
  ASSERT_TRUE(backend_.begin_transaction());
  ASSERT_THAT(backend_.claim_receipts({}), IsOk());
  EXPECT_EQ(
      query_value(
          "SELECT setting || ' ' || source FROM pg_settings WHERE name = 'synchronous_commit'"),
      "remote_apply session");
}

TEST_F(PostgresVerdict, ApplyRunsWithTheDatabasesTransactionDefaults) {
  reload_setting("default_transaction_isolation", "serializable");
  open_consumer({.apply = [](sql::Transaction& transaction, Messages /*messages*/) {
    transaction.execute("INSERT INTO ledger VALUES (current_setting('transaction_isolation'))");
    return Status();
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  EXPECT_EQ(query_value("SELECT sender_name FROM ledger"), "serializable");
  reload_setting("default_transaction_read_only", "on");
  send_message(connection_, 2);
  wait_until([&] { return log_.contains("read-only"); });
  EXPECT_EQ(query_value("SELECT count(*) FROM ledger"), "1");
}

TEST_F(PostgresVerdict, AMissingPartitionOrAnExhaustedSequenceRejectsNothing) {
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE SEQUENCE ids MAXVALUE 2 START 2;
    CREATE TABLE ledger (sender_name TEXT, tag BIGINT, row_index BIGINT,
                         id BIGINT DEFAULT nextval('ids')) PARTITION BY RANGE (tag))"));
  open_consumer({.receiver = {.max_delivery_count = 1}});
  send_message(connection_, 1);
  wait_until([&] { return log_.contains("no partition") && log_.contains("maximum value"); });
  ASSERT_TRUE(backend_.execute_sql("CREATE TABLE other_tags PARTITION OF ledger DEFAULT"));
  ASSERT_TRUE(backend_.execute_sql("ALTER SEQUENCE ids NO MAXVALUE"));
  expect_delivered(sender_, 1);
}

TEST_F(PostgresVerdict, OnlyAnErrorThatAValueCausesCountsTowardTheDeliveryLimit) {
  expect_rejections(
      {"DO $$ BEGIN RAISE SQLSTATE '45000'; END $$", "DO $$ BEGIN RAISE SQLSTATE 'U0001'; END $$",
       "SELECT to_tsquery('Smith Jones')", "SELECT '$ $'::text::jsonpath",
       "SELECT 'NaN'::numeric::bigint"},
      {"SELECT Smith Jones Brown", "SELECT 1; SELECT 2", "SELECT FROM missing",
       "SELECT count(*) FROM ledger FOR UPDATE", "DO $$ BEGIN RAISE SQLSTATE '39000'; END $$",
       "DO 'BEGIN RAISE deadlock_detected; END'"});
}

TEST_F(PostgresVerdict, TheUnusedResultOfAStatementMayHaveAnyType) {
  open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    transaction.execute("SELECT 1.5");
    EXPECT_THAT(transaction.get_native_handle(), IsOk());
    transaction.execute("SELECT 1.5");
    transaction.set_reply(*messages.front(), "reference");
    return Status();
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
}

TEST_F(PostgresVerdict, TextKeepsItsCharactersInALatin1Database) {
  ASSERT_TRUE(backend_.execute_sql("CREATE DATABASE latin ENCODING LATIN1 TEMPLATE template0"));
  const auto apply = [](sql::Transaction& transaction, Messages /*messages*/) {
    const sql::Row expected{std::int64_t{0xfc}, "\u00a3"};
    EXPECT_THAT(require_value(transaction.query("SELECT ascii($1), chr(163)", "\u00fc")),
                ElementsAre(expected));
    return Status();
  };
  consumer_ = require_value(
      postgres::open_consumer({backend_.server.get_connection_string() + " dbname=latin"},
                              {.receiver = {.credentials = issue_credentials(kReceiverName),
                                            .listen = {get_private_address()}},
                               .apply = apply}));
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
}

}  // namespace
}  // namespace pullwire
