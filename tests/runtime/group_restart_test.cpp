// The order of a key when a group with an outbox in memory is opened again with other members.
#include "store/backends/memory_receipts.hpp"
#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

TEST(GroupRestartTest, RemovedMemberHandsNothingOverAfterANewerMessageOfTheKey) {
  const auto store = std::make_shared<MemoryReceiptStore>(UniqueId{{1}}, true, true);
  Receiver removed = open_receiver({.credentials = issue_credentials("a.test"), .receipts = store});
  Receiver added = open_receiver({.credentials = issue_credentials("b.test"), .receipts = store});
  {
    Sender sender = open_sender({.outbox = Outbox::in_memory("spool")});
    Group group = unwrap_result(
        sender.connect_group({.name = "ledger", .members = {{"a.test", removed.get_addresses()}}}));
    unwrap_result(group.send(make_payload(1, 100), {.tag = 1, .key = 7}, kTestTimeout));
    receive_message(removed).release();
    std::ignore = sender.close(0s);
  }
  Sender sender = open_sender({.outbox = Outbox::in_memory("spool")});
  Group group = unwrap_result(
      sender.connect_group({.name = "ledger", .members = {{"b.test", added.get_addresses()}}}));
  unwrap_result(group.send(make_payload(2, 100), {.tag = 2, .key = 7}, kTestTimeout));
  receive_message(added).consume();
  std::size_t late_count = 0;
  wait_until([&] {
    late_count += removed.receive_batch(10ms).size();
    return late_count != 0 || removed.get_statistics().unconsumed_bytes == 0;
  });
  EXPECT_EQ(late_count, 0U);
}

TEST(OutboxNameTest, StartDoesNotConcernTheQueueOfAnotherName) {
  Receiver receiver = open_receiver({.credentials = issue_credentials("a.test")});
  {
    Sender sender = open_sender({.outbox = Outbox::in_memory("spool")});
    Connection connection = unwrap_result(sender.connect({"a.test", receiver.get_addresses()}));
    unwrap_result(connection.send(make_payload(1, 100), {.tag = 1}, kTestTimeout));
    receive_message(receiver).release();
    std::ignore = sender.close(0s);
  }
  Sender sender = open_sender({.outbox = Outbox::in_memory("job")});
  unwrap_result(sender.connect({"a.test", receiver.get_addresses()}));
  wait_until([&] { return sender.get_statistics().connections.at(0).connected; });
  EXPECT_EQ(receive_message(receiver).tag(), 1U);
}

}  // namespace
}  // namespace pullwire
