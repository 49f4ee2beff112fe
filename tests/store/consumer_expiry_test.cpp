// Messages that expire while their claims wait for locks in PostgreSQL.
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

/// A session that asks for a lock on the receipts, and holds it until it is destroyed. The server
/// grants the requests for a table's lock in their order.
class TableLock {
 public:
  explicit TableLock(const PostgresServer& server)
      : connection_(PQconnectdb(server.get_connection_string().c_str()), PQfinish) {
    EXPECT_EQ(PQsendQuery(connection_.get(), "BEGIN; LOCK pullwire_rows IN EXCLUSIVE MODE"), 1);
  }

 private:
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
};

using ConsumerExpiry = ConsumerTest<PostgresBackend>;

TEST_F(ConsumerExpiry, NoMessageIsAppliedAfterTwoLockWaitsOfItsBatch) {
  constexpr Duration kAfterMargin = 1200ms;
  const auto has_waiter = [this](const std::string& condition) {
    return query_value(("SELECT 1 FROM pg_locks WHERE NOT granted AND " + condition).c_str()) ==
           "1";
  };
  const auto get_held_bytes = [this] {
    return consumer_->get_receiver().get_statistics().unconsumed_bytes;
  };
  // The first claim of another sender needs a checkout, which waits before `apply` is called.
  Sender sender = open_sender({.credentials = issue_credentials("other.test")});
  Connection connection = connect_sender(sender, {get_private_address()});
  queue_batch({.apply = insert_messages, .worker_count = 1}, {});
  wait_for_event(sender, EventKind::connected);

  const std::uint64_t message_bytes = get_held_bytes();
  const auto first_expiry = std::chrono::system_clock::now() + 1s;
  const auto second_expiry = first_expiry + 2s;
  for (const auto& [tag, expiry] : {std::pair(1U, first_expiry), std::pair(2U, second_expiry)}) {
    const SendOptions options{.tag = tag, .ordered = false, .expires_at = expiry};
    ASSERT_THAT(connection.send(make_payload(tag, 100), options), IsOk());
  }
  // On a stalled host the messages expire earlier in this sequence, which must not fail the test.
  const auto wait_unless_expired = [&](const std::function<bool()>& condition) {
    wait_until([&] { return condition() || std::chrono::system_clock::now() > second_expiry; });
  };
  wait_unless_expired([&] { return get_held_bytes() >= 3 * message_bytes; });
  // Nothing shows the step to the worker's queue.
  std::this_thread::sleep_for(300ms);
  // Each lock is requested behind the worker, which so gets one transaction between two of them.
  const auto request_lock = [&] {
    auto lock = std::make_unique<TableLock>(backend_.server);
    wait_until([&] { return has_waiter("mode = 'ExclusiveLock'"); });
    return lock;
  };
  const auto wait_for_worker = [&] {
    wait_unless_expired([&] {
      return !has_waiter("mode = 'ExclusiveLock'") && has_waiter("mode <> 'ExclusiveLock'");
    });
  };
  auto checkout_lock = request_lock();
  is_blocked_ = false;
  wait_for_worker();
  auto first_lock = request_lock();
  checkout_lock.reset();
  wait_for_worker();
  auto second_lock = request_lock();

  // The worker gets its claims between the two locks, and rolls back for the first message.
  std::this_thread::sleep_until(first_expiry + kAfterMargin);
  first_lock.reset();
  std::this_thread::sleep_until(second_expiry + kAfterMargin);
  second_lock.reset();
  expect_delivered(sender_, 1);
  for (const Completion& completion : collect_completions(sender, 2)) {
    EXPECT_EQ(completion.outcome(), Outcome::not_delivered);
  }
  EXPECT_EQ(query_value("SELECT count(*) FROM ledger"), "0");
}

}  // namespace
}  // namespace pullwire
