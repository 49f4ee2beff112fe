// Verdicts that the receiver writes while the consumer's transactions lock their connection.
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

using BlockedWriteTest = ConsumerTest<PostgresBackend>;

TEST_F(BlockedWriteTest, ConsecutiveSlowAppliesDelayNoOtherSendersExpiry) {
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
  for (std::uint64_t tag = 1; tag <= 4; ++tag) {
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
    EXPECT_EQ(collect_completions(other, 1).front().outcome(), Outcome::not_delivered);
  }
  *current_message = nullptr;
}

}  // namespace
}  // namespace pullwire
