// A PostgreSQL consumer whose transactions are SERIALIZABLE.
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

struct SerializableBackend : PostgresBackend {
  std::string get_connection_string() const {
    return server.get_connection_string() + " options=--default_transaction_isolation=serializable";
  }
  Result<Consumer> open_consumer(ConsumerOptions options) const {
    return postgres::open_consumer({get_connection_string()}, std::move(options));
  }
};

using SerializableConsumer = ConsumerTest<SerializableBackend>;

TEST_F(SerializableConsumer, TheReceiptsOfDifferentSendersDoNotConflict) {
  const auto apply = [this](sql::Transaction& transaction, Messages messages) {
    const Message& message = *messages.front();
    if (message.sender_name() == kSenderName && message.delivery_count() == 1) {
      is_blocked_ = true;
      wait_until([this] { return !is_blocked_; });
    }
    transaction.execute("INSERT INTO ledger (tag) VALUES ($1)", message.tag());
    transaction.set_reply(message, "reference");
    return Status();
  };
  open_consumer({.apply = apply});
  Consumer other_consumer = require_value(backend_.open_consumer(
      {.receiver = {.credentials = issue_credentials(kReceiverName), .listen = {"127.0.0.1:0"}},
       .apply = apply}));
  Sender other = open_sender({.credentials = issue_credentials("other.test")});
  Connection connection = connect_sender(other, other_consumer.get_receiver().get_addresses());
  send_message(connection_, 1);
  wait_until([this] { return is_blocked_.load(); });
  send_message(connection, 2);
  expect_delivered(other, 1);
  is_blocked_ = false;
  EXPECT_EQ(collect_completions(sender_, 1).front().reply(), "reference");
  EXPECT_EQ(failure_count_, 0);
  EXPECT_EQ(query_value("SELECT sum(tag) FROM ledger"), "3");
}

TEST_F(SerializableConsumer, TheStoresReadsDoNotFailAnApplyWhoseInputWasUpdated) {
  ASSERT_TRUE(backend_.execute_sql("CREATE TABLE rates AS SELECT 1 AS rate"));
  open_consumer({.apply = [this](sql::Transaction& transaction, Messages messages) {
    if (messages.front()->delivery_count() == 1) {
      require_value(transaction.query("SELECT rate FROM rates"));
      is_blocked_ = true;
      wait_until([this] { return !is_blocked_; });
    }
    return Status();
  }});
  send_message(connection_, 1);
  wait_until([this] { return is_blocked_.load(); });
  ASSERT_TRUE(backend_.execute_sql(
      "BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE rates SET rate = 2; COMMIT"));
  const auto store =
      require_value(postgres::open_receipt_store({backend_.get_connection_string()}));
  require_value(require_value(store->begin_transaction(TransactionKind::read))
                    ->list_rows(std::array{RowRange{"", "\xff", 100}}));
  is_blocked_ = false;
  expect_delivered(sender_, 1);
  EXPECT_EQ(failure_count_, 0);
}

// A pooler may have no other connection left for it.
TEST_F(SerializableConsumer, AWorkerNeedsOnlyItsOwnConnection) {
  std::atomic<std::int64_t> process_id = 0;
  const auto consumer =
      open_scoped_consumer({.apply = [&](sql::Transaction& transaction, Messages messages) {
        process_id = std::get<std::int64_t>(
            require_value(transaction.query("SELECT pg_backend_pid()"))[0][0]);
        is_blocked_ = true;
        wait_until([this] { return !is_blocked_; });
        transaction.set_reply(*messages.front(), "reference");
        return insert_messages(transaction, messages);
      }});
  send_message(connection_, 1);
  wait_until([this] { return is_blocked_.load(); });
  ASSERT_TRUE(backend_.execute_sql("ALTER ROLE test NOLOGIN"));
  query_value(fmt::format("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE "
                          "usename = 'test' AND pid NOT IN (pg_backend_pid(), {})",
                          process_id.load())
                  .c_str());
  is_blocked_ = false;
  wait_until(
      [&] { return failure_count_ > 0 || query_value("SELECT count(*) FROM ledger") == "1"; });
  EXPECT_EQ(failure_count_, 0);
  consumer_.reset();
}

using ReloadedConsumer = ConsumerTest<PostgresBackend>;

TEST_F(ReloadedConsumer, AWorkerNoticesThatTheDefaultLevelHasBecomeSerializable) {
  open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    const auto rows = require_value(transaction.query(R"(
      SELECT current_setting('transaction_isolation'), count(*) FROM pg_locks
      WHERE mode = 'SIReadLock' AND pid = pg_backend_pid()
        AND relation = 'pullwire_rows_pkey'::regclass)"));
    // The failure stands for the conflict that such a predicate lock causes.
    const bool is_expected = rows[0] == sql::Row{std::string("serializable"), std::int64_t{0}};
    return is_expected || messages.front()->tag() == 0 ? Status()
                                                       : Error{ErrorCode::storage, "injected"};
  }});
  send_message(connection_, 0);
  expect_delivered(sender_, 1);
  ASSERT_TRUE(
      backend_.execute_sql("ALTER SYSTEM SET default_transaction_isolation = 'serializable'"));
  query_value("SELECT pg_reload_conf()");
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
}

/// The parameter is the default isolation level.
class SnapshotConsumer : public ConsumerTest<PostgresBackend>,
                         public ::testing::WithParamInterface<std::string> {};

TEST_P(SnapshotConsumer, TheReceiversOwnWritesFailNoTransaction) {
  constexpr std::uint64_t kMessageCount = 200;
  require_value(backend_.open_store());
  // This slows the receiver's writes, which run at READ COMMITTED, so that they leave no gap.
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE FUNCTION delay_write() RETURNS trigger AS $$ BEGIN
      PERFORM pg_sleep(0.01); RETURN NULL; END $$ LANGUAGE plpgsql;
    CREATE TRIGGER delay AFTER UPDATE ON pullwire_rows
      WHEN (current_setting('transaction_isolation') = 'read committed')
      EXECUTE FUNCTION delay_write())"));
  ASSERT_TRUE(backend_.execute_sql(
      ("ALTER ROLE test SET default_transaction_isolation = '" + GetParam() + "'").c_str()));
  open_consumer();
  send_message(connection_, 0);
  expect_delivered(sender_, 1);
  for (std::uint64_t tag = 1; tag <= kMessageCount; ++tag) {
    const MessageId id = send_message(connection_, tag);
    if (tag % 2 == 0) {
      std::ignore = sender_.cancel(id);
    }
    std::this_thread::sleep_for(2ms);
  }
  EXPECT_GE(collect_tags(kMessageCount, Outcome::delivered).size(), kMessageCount / 2);
  EXPECT_FALSE(log_.contains("could not serialize") || log_.contains("has another version"));
}

INSTANTIATE_TEST_SUITE_P(Levels, SnapshotConsumer,
                         ::testing::Values("repeatable read", "serializable"),
                         [](const auto& test) {
                           return test.param.substr(0, test.param.find(' '));
                         });

}  // namespace
}  // namespace pullwire
