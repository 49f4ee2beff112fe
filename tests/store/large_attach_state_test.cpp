// Each commit of an outbox restates the attach state, at any size.
#include "lab/fake_disk/fake_disk.hpp"
#include "tests/store/outbox_helpers.hpp"

namespace pullwire {
namespace {

TEST(AttachStateTest, LargeOneSurvivesTheLossOfItsCommit) {
  const std::vector<std::byte> attach_state(5_KiB, std::byte{2});
  lab::FakeDisk disk(1);
  SystemRandom random;
  OpenedOutbox outbox = require_value(open_directory_outbox(disk, random, "/outbox"));
  require_success(outbox.store->commit_records(
      Records{{"agg", StreamStart{make_id(1), 0}}, {"agg", make_message(0, 100)}}));
  const std::vector<std::byte> before = disk.take_snapshot()["/outbox/outbox.0.log"];
  require_success(outbox.store->commit_records(Records{{"agg", StoredAttachState{attach_state}}}));
  const std::vector<std::byte> after = disk.take_snapshot()["/outbox/outbox.0.log"];
  require_success(
      outbox.store->commit_records(Records{{"agg", StoredOutcome{0, 100, Outcome::delivered}}}));
  outbox.store.reset();
  // Erases the second commit. The first two blocks are the checkpoint and the seal.
  lab::DiskImage image = disk.take_snapshot();
  for (std::size_t offset = 2 * kFileBlockSize; offset < before.size(); ++offset) {
    if (before[offset] != after[offset]) {
      image["/outbox/outbox.0.log"][offset] = before[offset];
    }
  }
  disk.restore_snapshot(image);
  outbox = require_value(open_directory_outbox(disk, random, "/outbox"));
  ASSERT_EQ(outbox.recovered.connections["agg"].outcomes.size(), 1U);
  EXPECT_EQ(outbox.recovered.connections["agg"].attach_state, attach_state);
}

}  // namespace
}  // namespace pullwire
