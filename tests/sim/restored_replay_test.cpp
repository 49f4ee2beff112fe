// Replays of an outbox that has been restored to different histories.
#include <gmock/gmock.h>

#include "tests/sim/replay_fixture.hpp"

namespace pullwire::sim {
namespace {

class RestoredReplayTest : public ReplayTest {
 protected:
  void restore_and_start(const DiskSnapshot& snapshot, Duration retention = 1h) {
    world_->restore_outbox(kOriginal, snapshot);
    get_sender().get_host().set_retention(retention);
    world_->start_sender(kOriginal);
    world_->run_for(2s);
  }
};

// Tags 1 to 3 and tags 4 to 6 have the same sequences, in two streams.
TEST_F(RestoredReplayTest, LossOfAnotherHistoryLeavesTheMessagesWithItsSequences) {
  start_world();
  ASSERT_TRUE(world_->promote_database());
  send_unreplicated_messages(1);
  const DiskSnapshot common = take_outbox_snapshot();
  const RowMap replica = send_unreplicated_messages(3);
  const DiskSnapshot first_history = take_outbox_snapshot();
  world_->kill_sender(kOriginal);
  fail_over_and_promote(replica);
  restore_and_start(common);
  send_unreplicated_messages(3);
  const DiskSnapshot second_history = take_outbox_snapshot();

  // The store keeps the report of the first history's loss, and gives it to the second too.
  get_sender().set_report_delay(1h);
  restore_and_start(first_history, 0s);
  get_sender().set_report_delay(0s);
  restore_and_start(second_history);
  ASSERT_EQ(get_sender().get_event_count(EventKind::receipts_lost), 2U);

  fail_over_and_promote(replica);
  world_->finish_work(10s);
  EXPECT_THAT(list_applied_tags(), testing::ElementsAre(0, 4, 5, 6));
}

}  // namespace
}  // namespace pullwire::sim
