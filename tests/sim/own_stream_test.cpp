// An outbox takes a stream that it does not list for its own only with proof.
#include "tests/sim/clone_fixture.hpp"
#include "wire/attach.hpp"

namespace pullwire::sim {
namespace {

/// More starts than an outbox remembers streams for.
constexpr int kManyStartCount = 280;

class OwnStreamTest : public CloneTest {
 protected:
  OwnStreamTest() { start_world(); }

  void restart_and_deliver(int start_count, std::size_t message_count = 1) {
    for (int index = 0; index < start_count; ++index) {
      restart_original();
      const std::size_t expected_count = count_delivered() + message_count;
      send_messages(kOriginal, message_count, 100);
      while (count_delivered() < expected_count && !world_->get_environment().get_violation()) {
        world_->run_for(1s);
      }
      world_->run_for(1s);
    }
  }

  void restart_and_cancel(int start_count) {
    for (int index = 0; index < start_count; ++index) {
      restart_original();
      get_sender().send_message({.size = 100, .lifetime = 0s});
      world_->run_for(2s);
    }
  }

  /// Cuts the original off, and leaves a message in its current stream and in each later one.
  void queue_messages_in_many_streams() {
    isolate_pairs({{kOriginal, kPrimary}});
    for (std::size_t count = 0; count <= kLatestStreamCount + 1; ++count) {
      send_and_wait();
      restart_original();
    }
  }

  /// An empty outbox delivers a message, and a copy of the original delivers the pending ones. The
  /// original then attaches.
  void settle_in_copy_after_another_outbox() {
    world_->clone_outbox({});
    world_->start_sender(kClone);
    send_messages(kClone, 1, 100);
    run_until([&] { return count_delivered(kClone) == 1; });
    // The copy has the report, and settles the original's pending messages.
    start_clone();
    run_until([&] { return count_delivered() == get_messages().size(); });
    world_->kill_sender(kClone);
    isolate_pairs({});
    world_->run_for(20s);
  }

  std::uint32_t count_events(EventKind kind) { return get_sender().get_event_count(kind); }
};

TEST_F(OwnStreamTest, BackupIsBehindAfterBothEndsWereWiped) {
  restart_and_deliver(kManyStartCount);
  const DiskSnapshot backup = take_outbox_snapshot();
  world_->restore_outbox(kOriginal, {});
  world_->restore_database(0, {});
  restart_and_deliver(1, 257);
  world_->restore_outbox(kOriginal, backup);
  restart_and_deliver(1);
  EXPECT_EQ(count_events(EventKind::outbox_behind), 1U);
}

TEST_F(OwnStreamTest, StoreFromARememberedStartOnlyLacksReceipts) {
  restart_and_deliver(30);
  RowMap backup = get_database().take_backup();
  restart_and_deliver(240);
  world_->restore_database(0, std::move(backup));
  restart_and_deliver(2);
  EXPECT_EQ(count_events(EventKind::receipts_lost), 1U);
  EXPECT_EQ(count_events(EventKind::outbox_behind), 0U);
}

// The outbox is in the same state as in BackupIsBehindAfterBothEndsWereWiped.
TEST_F(OwnStreamTest, StoreFromAForgottenStartRaisesBothReportsOnce) {
  restart_and_deliver(1);
  RowMap backup = get_database().take_backup();
  restart_and_deliver(kManyStartCount);
  world_->restore_database(0, std::move(backup));
  restart_and_deliver(2);
  EXPECT_EQ(count_events(EventKind::receipts_lost), 1U);
  EXPECT_EQ(count_events(EventKind::outbox_behind), 1U);
}

TEST_F(OwnStreamTest, StreamsThatACopyHasMovedHideNoOther) {
  restart_and_deliver(1);
  queue_messages_in_many_streams();
  settle_in_copy_after_another_outbox();
  EXPECT_EQ(count_events(EventKind::outbox_behind), 1U);
}

TEST_F(OwnStreamTest, StreamsThatACopyHasMovedBehindAPendingOneHideNoOther) {
  restart_and_deliver(1);
  get_receiver().access_behavior().hold_time = {15s, 15s};
  get_sender().send_message({.size = 100, .is_ordered = false});
  world_->run_for(200ms);
  get_receiver().access_behavior() = {};
  // This stream is fully confirmed, and moves only because it follows a pending one.
  restart_and_deliver(1);
  restart_original();
  ASSERT_EQ(count_delivered(), 2U);
  queue_messages_in_many_streams();
  settle_in_copy_after_another_outbox();
  EXPECT_EQ(count_events(EventKind::outbox_behind), 1U);
}

TEST_F(OwnStreamTest, PartlyConfirmedStreamThatACopyHasSettledHidesNoOther) {
  restart_and_deliver(1);
  RowMap backup = get_database().take_backup();
  restart_and_deliver(1);
  queue_messages_in_many_streams();
  // The copy registers the partly confirmed stream anew, so it needs no move.
  world_->restore_database(0, std::move(backup));
  settle_in_copy_after_another_outbox();
  EXPECT_EQ(count_events(EventKind::outbox_behind), 1U);
}

TEST_F(OwnStreamTest, ManyStartsWithOnlyCancellationsRaiseNoReport) {
  restart_and_deliver(2);
  restart_and_cancel(kManyStartCount);
  restart_and_deliver(1);
  EXPECT_EQ(count_events(EventKind::outbox_behind), 0U);
}

TEST_F(OwnStreamTest, StartsWithOnlyCancellationsHideNoReplacement) {
  restart_and_deliver(2);
  restart_and_cancel(kFinishedStreamCount + 1);
  const DiskSnapshot backup = take_outbox_snapshot();
  world_->restore_outbox(kOriginal, {});
  restart_and_deliver(1);
  ASSERT_EQ(count_events(EventKind::outbox_behind), 1U);
  world_->restore_outbox(kOriginal, backup);
  restart_and_deliver(1);
  EXPECT_EQ(count_events(EventKind::outbox_behind), 2U);
}

}  // namespace
}  // namespace pullwire::sim
