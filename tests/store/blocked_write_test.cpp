// Verdicts that the receiver writes while the consumer's transactions lock their connection.
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

void send_expired(Connection& connection, std::uint64_t tag) {
  const SendOptions expired{.tag = tag, .expires_at = std::chrono::system_clock::now() - 1s};
  require_value(connection.send(make_payload(tag, 100), expired));
}

/// Each call of `apply` holds its transaction open until the test ends that call.
class BlockedWriteTest : public ConsumerTest<OptionalDriverBackend> {
 protected:
  ~BlockedWriteTest() override {
    ended_call_count_ = INT_MAX;
    consumer_.reset();
  }

  void open_slow_consumer() {
    backend_.store_options.statement_timeout = 2 * kTestTimeout;
    // Only the test ends a call.
    backend_.store_options.takeover_timeout = kTestTimeout;
    const auto apply = [this](sql::Transaction& transaction, Messages messages) {
      require_success(insert_messages(transaction, messages));
      if (const auto rows = transaction.run_statements(); !rows) {
        return Status(rows.error());
      }
      is_cancelled_ = false;
      current_tag_ = messages.front()->tag();
      const int call_number = ++call_count_;
      // It has no timeout, which would unblock the writes before the test's own wait fails.
      while (ended_call_count_ < call_number) {
        is_cancelled_ = messages.front()->is_cancelled();
        std::this_thread::sleep_for(1ms);
      }
      return Status();
    };
    open_consumer(
        {.receiver = {.io_threads = 1}, .apply = apply, .worker_count = 1, .max_batch_size = 1});
    wait_for_event(other_, EventKind::connected);
  }

  void wait_for_call() {
    wait_until([this] { return call_count_ > ended_call_count_; });
  }
  void end_call() { ++ended_call_count_; }

  /// The call of `apply` stays blocked meanwhile.
  void expect_other_expiry(std::uint64_t tag) {
    send_expired(other_connection_, tag);
    EXPECT_EQ(collect_completions(other_, 1).front().outcome(), Outcome::not_delivered);
    EXPECT_EQ(call_count_, ended_call_count_ + 1);
  }

  std::atomic<int> call_count_ = 0;
  std::atomic<int> ended_call_count_ = 0;
  /// These two are of the message in the current call.
  std::atomic<std::uint64_t> current_tag_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  Sender other_ = open_sender({.credentials = issue_credentials("other.test")});
  Connection other_connection_ = connect_sender(other_, {get_private_address()});
};

TEST_F(BlockedWriteTest, ConsecutiveSlowAppliesDelayNoOtherSendersExpiry) {
  open_slow_consumer();
  message_ids_[0] = send_message(connection_, 0);
  wait_for_call();
  // The write of a cancellation may fit between two transactions, so this takes several attempts.
  for (std::uint64_t tag = 1; tag <= 4; ++tag) {
    message_ids_[tag] = send_message(connection_, tag);
    ASSERT_THAT(sender_.cancel(message_ids_.at(current_tag_)), IsOk());
    wait_until([&] { return is_cancelled_.load(); });
    // In every other round, the write has not yet asked the worker for a pause.
    std::this_thread::sleep_for(tag % 2 * 300ms);
    end_call();
    wait_for_call();
    expect_other_expiry(tag);
  }
}

/// The parameter is the style of the driver, or none for libpq.
class RacingWriteTest : public BlockedWriteTest,
                        public ::testing::WithParamInterface<std::optional<DriverStyle>> {};

INSTANTIATE_TEST_SUITE_P(Drivers, RacingWriteTest,
                         ::testing::Values(std::nullopt, DriverStyle::database_sql,
                                           DriverStyle::jdbc));

TEST_P(RacingWriteTest, ASlowApplyDelaysNoOtherSendersExpiry) {
  backend_.driver_style = GetParam();
  open_slow_consumer();
  send_message(connection_, 0);
  wait_for_call();
  end_call();
  expect_delivered(sender_, 1);
  // The write starts while the worker is idle, and reaches its recall during the next call.
  ASSERT_TRUE(backend_.begin_transaction());
  query_value(fmt::format("SELECT 1 FROM pullwire_rows WHERE get_byte(key, 0) = {} FOR UPDATE",
                          static_cast<int>(RowKind::connection))
                  .c_str());
  send_expired(connection_, 1);
  // The second attempt follows the search for the locked rows.
  std::set<std::string> attempts;
  wait_until([&] {
    attempts.insert(query_value("SELECT virtualtransaction FROM pg_locks WHERE NOT granted"));
    attempts.erase("");
    return attempts.size() >= 2;
  });
  require_value(connection_.send(make_payload(2, 100), {.ordered = false}));
  wait_for_call();
  ASSERT_TRUE(backend_.execute_sql("ROLLBACK"));
  expect_other_expiry(1);
  end_call();
  EXPECT_THAT(collect_tags(2, Outcome::not_delivered), ::testing::ElementsAre(1));
}

TEST_F(BlockedWriteTest, AWorkerThatAlwaysHasMessagesLetsABlockedWriteRun) {
  constexpr int kMessageCount = 100;
  open_slow_consumer();
  for (std::uint64_t tag = 0; tag < kMessageCount; ++tag) {
    send_message(connection_, tag);
  }
  wait_for_call();
  // A recall that starts between two calls then reaches the log only during the next one.
  ASSERT_TRUE(backend_.execute_sql(R"(
    ALTER FUNCTION pullwire_append_at_end RENAME TO append_at_once;
    CREATE FUNCTION pullwire_append_at_end(log_key BYTEA, entry BYTEA) RETURNS void AS
      'BEGIN PERFORM pg_sleep(0.1); PERFORM append_at_once(log_key, entry); END' LANGUAGE plpgsql)"));
  send_expired(connection_, kMessageCount);
  bool has_expired = false;
  while (!has_expired && ended_call_count_ < kMessageCount - 1) {
    std::this_thread::sleep_for(300ms);
    end_call();
    wait_for_call();
    for (const Completion& completion : sender_.poll_completions(0s)) {
      has_expired = has_expired || completion.outcome() == Outcome::not_delivered;
    }
  }
  EXPECT_TRUE(has_expired);
  EXPECT_EQ(failure_count_, 0);
}

using OwnTransactionTest = StoreTest<PostgresBackend>;

TEST_F(OwnTransactionTest, ASlowClaimDelaysNoOtherSenderAndIsNoOutage) {
  store_ = require_value(
      postgres::open_receipt_store({.connection_string = backend_.server.get_connection_string(),
                                    .statement_timeout = 3s,
                                    .takeover_timeout = kTestTimeout}));
  ReceiverOptions options{.listen = {get_private_address()}, .io_threads = 1};
  options.receipts = store_;
  options.transactional = true;
  Receiver receiver = open_receiver(std::move(options));
  Sender sender = open_sender();
  Sender other = open_sender({.credentials = issue_credentials("other.test")});
  Connection connection = connect_sender(sender, {get_private_address()});
  Connection other_connection = connect_sender(other, {get_private_address()});
  wait_for_event(other, EventKind::connected);
  send_message(connection, 1);
  Message message = receive_message(receiver);
  const Receipt receipt = message.make_receipt();
  ASSERT_TRUE(backend_.begin_transaction());
  require_value(backend_.claim_receipts({{receipt, receipt.ownership.epoch}}));
  send_expired(connection, 2);
  wait_until([&] {
    return backend_.query_value("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted") == "t";
  });
  // The claim outlasts statement_timeout.
  for (std::uint64_t tag = 1; tag <= 4; ++tag) {
    send_expired(other_connection, tag);
    EXPECT_EQ(collect_completions(other, 1).front().outcome(), Outcome::not_delivered);
    std::this_thread::sleep_for(900ms);
  }
  ASSERT_TRUE(backend_.execute_sql("COMMIT"));
  message.settle_committed(receipt);
  for (const Completion& completion : collect_completions(sender, 2)) {
    EXPECT_EQ(completion.outcome(),
              completion.tag() == 1 ? Outcome::delivered : Outcome::not_delivered);
  }
  for (const Event& event : receiver.poll_events()) {
    EXPECT_NE(event.kind, EventKind::storage_failed);
  }
}

}  // namespace
}  // namespace pullwire
