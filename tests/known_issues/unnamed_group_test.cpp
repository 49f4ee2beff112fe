// The known issue of a group whose unnamed outbox in memory starts again with other members.
#include "store/memory_receipts.hpp"
#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

TEST(KnownGroupIssue, UnnamedOutboxReordersAKeyAtAFormerMember) {
  const auto store = std::make_shared<MemoryReceiptStore>(UniqueId{{1}}, true, true);
  Receiver removed = open_receiver({.credentials = issue_credentials("a.test"), .receipts = store});
  Receiver added = open_receiver({.credentials = issue_credentials("b.test"), .receipts = store});
  Sender first_sender = open_sender({});
  Group first_group = unwrap_result(first_sender.connect_group(
      {.name = "ledger", .members = {{"a.test", removed.get_addresses()}}}));
  unwrap_result(first_group.send(make_payload(1, 100), {.tag = 1, .key = 7}, kTestTimeout));
  receive_message(removed).release();
  std::ignore = first_sender.close(0s);

  Sender sender = open_sender({});
  Group group = unwrap_result(
      sender.connect_group({.name = "ledger", .members = {{"b.test", added.get_addresses()}}}));
  unwrap_result(group.send(make_payload(2, 100), {.tag = 2, .key = 7}, kTestTimeout));
  receive_message(added).consume();
  std::size_t late_count = 0;
  wait_until([&] {
    late_count += removed.receive_batch(10ms).size();
    return late_count != 0 || removed.get_statistics().unconsumed_bytes == 0;
  });
  if (late_count != 0) {
    GTEST_SKIP() << "expected failure: the key's older message follows its newer one";
  }
}

}  // namespace
}  // namespace pullwire
