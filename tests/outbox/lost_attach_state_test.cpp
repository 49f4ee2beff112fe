// An outbox that confirms an outcome must know the marks of the attach that it came from.
#include "lab/fake_disk/fake_disk.hpp"
#include "tests/store/outbox_helpers.hpp"

namespace pullwire {
namespace {

TEST(LostAttachStateTest, NoLostCommitLeavesAnOutcomeWithAnEarlierAttachState) {
  const std::vector<std::byte> attach_state(500, std::byte{2});
  lab::FakeDisk disk(1);
  SystemRandom random;
  const auto open_outbox = [&] {
    return require_value(open_directory_outbox(disk, random, "/outbox"));
  };
  OpenedOutbox outbox = open_outbox();
  for (const Records& records :
       {Records{{"agg", StoredAttachState{{std::byte{1}}}},
                {"agg", StreamStart{make_id(1), 0}},
                {"agg", make_message(0, 100)}},
        Records{{"agg", StoredReceiptStoreId{make_id(9)}},
                {"agg", StoredAttachState{attach_state}}},
        Records{{"agg", StoredOutcome{0, 100, Outcome::delivered}}},
        Records{{"agg", StoredAcknowledgement{0}}}, Records{{"agg", make_message(1, 100)}}}) {
    require_success(outbox.store->commit_records(records));
  }
  outbox.store.reset();
  const lab::DiskImage original = disk.take_snapshot();
  constexpr std::size_t kBlockCount = 24;
  for (std::size_t begin = 2; begin < kBlockCount; ++begin) {
    for (std::size_t end = begin + 1; end <= kBlockCount; ++end) {
      lab::DiskImage image = original;
      std::fill_n(&image["/outbox/outbox.0.log"].at(begin * kFileBlockSize),
                  (end - begin) * kFileBlockSize, std::byte{});
      disk.restore_snapshot(image);
      const RecoveredConnection connection = open_outbox().recovered.connections["agg"];
      EXPECT_TRUE(
          connection.next_sequence == 0 || connection.pending_messages.contains(0) ||
          (connection.attach_state == attach_state && connection.receipt_store_id == make_id(9)))
          << "blocks " << begin << " to " << end;
    }
  }
}

}  // namespace
}  // namespace pullwire
