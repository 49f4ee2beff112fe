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
