// The known issues of the PostgreSQL consumer.
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

using KnownConsumerIssue = ConsumerTest<PostgresBackend>;

TEST_F(KnownConsumerIssue, ConsecutiveSlowAppliesDelayOtherExpiry) {
  Sender other = open_sender({.credentials = issue_credentials("other.test")});
  Connection connection = connect_sender(other, {get_private_address()});
  const auto current_message = std::make_shared<std::atomic<const Message*>>(nullptr);
  const auto apply = [current_message](sql::Transaction& transaction, Messages messages) {
    *current_message = messages.front();
    wait_until([&] { return *current_message == nullptr; });
    return insert_messages(transaction, messages);
  };
  const auto wait_for_apply = [&] { wait_until([&] { return *current_message != nullptr; }); };
  open_consumer({.receiver = {.io_threads = 1}, .apply = apply});
  wait_for_event(other, EventKind::connected);
  send_message(connection_, 0);
  wait_for_apply();
  // The write of a cancellation may fit between two transactions, so this takes several attempts.
  bool is_delayed = false;
  for (std::uint64_t tag = 1; tag <= 6 && !is_delayed; ++tag) {
    send_message(connection_, tag);
    ASSERT_THAT(sender_.cancel(current_message->load()->id()), IsOk());
    wait_until([&] { return current_message->load()->is_cancelled(); });
    // The shard defers that write for 250 ms.
    std::this_thread::sleep_for(500ms);
    *current_message = nullptr;
    wait_for_apply();
    std::this_thread::sleep_for(500ms);
    const SendOptions expired{.tag = tag, .expires_at = std::chrono::system_clock::now() - 1s};
    require_value(connection.send(make_payload(tag, 100), expired));
    is_delayed = other.poll_completions(3s).empty();
  }
  *current_message = nullptr;
  if (is_delayed) {
    EXPECT_EQ(collect_completions(other, 1).front().outcome(), Outcome::not_delivered);
    GTEST_SKIP() << "expected failure: another sender's expiry waits for a slow apply";
  }
}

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

}  // namespace
}  // namespace pullwire
