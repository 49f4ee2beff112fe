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
  open_consumer({.apply = [&](sql::Transaction& transaction, Messages messages) {
    process_id =
        std::get<std::int64_t>(require_value(transaction.query("SELECT pg_backend_pid()"))[0][0]);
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

TEST_F(SerializableConsumer, AClaimLocksTheOwnershipAndChecksTheVersionOfItsReceipt) {
  queue_batch({.apply = insert_messages}, {});
  EXPECT_EQ(query_value(R"(SELECT count(*) - (SELECT count(*) FROM (
                             SELECT FROM pullwire_rows FOR NO KEY UPDATE SKIP LOCKED) AS unlocked)
                           FROM pullwire_rows)"),
            "1");
  ASSERT_TRUE(backend_.execute_sql(R"(
    UPDATE pullwire_rows SET version = -version
    WHERE key IN (SELECT key FROM pullwire_rows FOR NO KEY UPDATE SKIP LOCKED))"));
  is_blocked_ = false;
  wait_until([&] { return log_.contains("has another version"); });
  EXPECT_EQ(query_value("SELECT count(*) - count(DISTINCT key) FROM pullwire_rows"), "0");
}

}  // namespace
}  // namespace pullwire
