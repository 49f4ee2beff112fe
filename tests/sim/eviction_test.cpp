// What a receiver does once it has evicted streams of a sender name.
#include "tests/sim/eviction_fixture.hpp"

namespace pullwire::sim {
namespace {

class EvictionTest : public EvictionFixture {
 protected:
  /// Leaves the horizon's sequence far above those of a new outbox.
  void evict_long_stream() {
    send_messages(kOriginal, 500, 100);
    world_->run_for(2s);
    restart_and_deliver(kOriginal, 2 * kKeptCount);
  }

  /// Stores a message without a network, and then restarts with one.
  void restart_after_offline_start() {
    isolate_pairs({{kOriginal, kPrimary}});
    restart_and_deliver(kOriginal, 1);
    world_->kill_sender(kOriginal);
    isolate_pairs({});
    world_->start_sender(kOriginal);
    world_->finish_work(20s);
  }

  /// The original stays attached, and idle, while a second outbox starts many times. That one is
  /// then the first to reach a new receiver process.
  void restart_second_outbox_and_receiver() {
    world_->clone_outbox({});
    restart_and_deliver(kClone, 3 * kKeptCount);
    isolate_pairs({{kOriginal, kPrimary}});
    world_->kill_receiver(kPrimary);
    world_->start_receiver(kPrimary);
    restart_and_deliver(kClone, 2);
    send_messages(kOriginal, 1, 100);
    world_->run_for(10s);
    isolate_pairs({});
  }
};

TEST_F(EvictionTest, BackupsOfAnEvictedStreamRepeatNothing) {
  start_world();
  const DiskSnapshot first_backup = deliver_after_backup();
  const DiskSnapshot second_backup = deliver_after_backup();
  restart_and_deliver(kOriginal, 2 * kKeptCount);
  drain_and_restart_primary();
  restore_and_deliver(first_backup);
  restore_and_deliver(second_backup);
  restore_and_deliver({});
  expect_all_delivered_once(5s);
}

TEST_F(EvictionTest, RenewalForOneBackupDoesNotVouchForALaterOne) {
  start_world();
  const DiskSnapshot first_backup = deliver_after_backup();
  const DiskSnapshot second_backup = deliver_after_backup();
  restart_and_deliver(kOriginal, 2 * kKeptCount);
  restore_and_deliver(first_backup);
  // The streams of a second outbox overtake the one that has come back, which is then renewed.
  world_->clone_outbox({});
  restart_and_deliver(kClone, 2 * kFinishedStreamCount);
  restore_and_deliver(second_backup);
  expect_all_delivered_once(5s);
}

TEST_F(EvictionTest, StoreKeepsFewReceiptsOfOldStreams) {
  start_world();
  for (std::size_t start = 0; start < 2 * kKeptCount; ++start) {
    send_messages(kOriginal, 20, 100);
    world_->run_for(1s);
    restart_and_deliver(kOriginal, 1);
  }
  // A stream has three receipts: its lower sequences, its verdicts and its renewal. Those that the
  // outbox still lists, and two more, keep one per message.
  EXPECT_LT(world_->get_store(0)->load_sender(make_sender_name(0))->receipts.size(),
            3 * (kKeptCount + kKeptCount / 8) + (kFinishedStreamCount + 3) * 21);
}

TEST_F(EvictionTest, StreamEvictedUnderARunningSenderRepeatsNothing) {
  start_world();
  send_messages(kOriginal, 1, 100);
  while (get_messages().empty() || !get_messages()[0].verdict) {
    world_->run_for(100us);
  }
  get_sender().get_host().get_process().pause();
  isolate_pairs({{kOriginal, kPrimary}});
  world_->clone_outbox({});
  restart_and_deliver(kClone, 3 * kKeptCount);
  world_->kill_sender(kClone);
  isolate_pairs({});
  get_sender().get_host().get_process().resume();
  send_messages(kOriginal, 1, 100);
  world_->finish_work(20s);
  EXPECT_EQ(get_messages().front().outcome, Outcome::unknown);
  EXPECT_EQ(get_messages().front().handed_count, 1U);
}

TEST_F(EvictionTest, StreamEvictedBeforeItsFirstAttachRepeatsNothing) {
  start_world();
  world_->run_for(1s);
  isolate_pairs({{kOriginal, kPrimary}});
  world_->restore_outbox(kOriginal, {});
  world_->start_sender(kOriginal);
  send_messages(kOriginal, 1, 100);
  start_clone();
  world_->run_for(1s);
  ASSERT_EQ(get_messages().front().handed_count, 1U);
  restart_and_deliver(kClone, 2 * kKeptCount);
  world_->kill_sender(kClone);
  isolate_pairs({});
  world_->finish_work(20s);
  EXPECT_EQ(get_messages().front().handed_count, 1U);
}

TEST_F(EvictionTest, StreamEvictedBeforeItsPredecessorRepeatsNothing) {
  start_world();
  send_messages(kOriginal, 1, 100);
  world_->run_for(1s);
  const DiskSnapshot first_backup = take_outbox_snapshot();
  restart_and_deliver(kOriginal, 1);
  const DiskSnapshot second_backup = deliver_after_backup();
  // Each restore keeps the first stream in use, so the second stream is evicted instead.
  for (std::size_t start = 0; start < 2 * kKeptCount; ++start) {
    restore_and_deliver(first_backup);
  }
  restore_and_deliver(second_backup);
  expect_all_delivered_once(5s);
}

TEST_F(EvictionTest, WipedOutboxDeliversAfterAnOfflineStart) {
  start_world();
  evict_long_stream();
  world_->restore_outbox(kOriginal, {});
  restart_after_offline_start();
  restart_and_deliver(kOriginal, 2 * kKeptCount);
  restart_after_offline_start();
  expect_all_delivered_once(1s);
}

TEST_F(EvictionTest, RestoredOutboxDeliversAfterAnOfflineStart) {
  start_world();
  deliver_after_backup();
  const DiskSnapshot backup = take_outbox_snapshot();
  evict_long_stream();
  world_->restore_outbox(kOriginal, backup);
  restart_after_offline_start();
  expect_all_delivered_once(1s);
}

TEST_F(EvictionTest, ClockThatWasOnceAheadDoesNotMoveTheHorizon) {
  start_world();
  get_sender().get_host().set_wall_clock_error(kLargeClockError);
  restart_and_deliver(kOriginal, 2);
  get_sender().get_host().set_wall_clock_error({});
  evict_long_stream();
  world_->restore_outbox(kOriginal, {});
  restart_after_offline_start();
  expect_all_delivered_once(1s);
}

TEST_F(EvictionTest, BackupFromAClockThatWasAheadRepeatsNothing) {
  start_world();
  get_sender().get_host().set_wall_clock_error(kLargeClockError);
  restart_and_deliver(kOriginal, 1);
  const DiskSnapshot backup = deliver_after_backup();
  restart_and_deliver(kOriginal, kKeptCount);
  get_sender().get_host().set_wall_clock_error({});
  restart_and_deliver(kOriginal, 2 * kKeptCount);
  restore_and_deliver(backup);
  EXPECT_EQ(get_messages().at(1).handed_count, 1U);
}

TEST_F(EvictionTest, IntactOutboxNeedsNoClock) {
  start_world();
  evict_long_stream();
  get_sender().get_host().set_wall_clock_error(-kLargeClockError);
  restart_after_offline_start();
  expect_all_delivered_once(1s);
}

TEST_F(EvictionTest, OutboxInMemoryNeedsNoClock) {
  config_.scenario.durable = false;
  start_world();
  evict_long_stream();
  get_sender().get_host().set_wall_clock_error(-kLargeClockError);
  restart_and_deliver(kOriginal, 2);
  expect_all_delivered_once(1s);
}

TEST_F(EvictionTest, WipedOutboxWithAnEarlyClockHearsUnknownOnlyUntilItIsAttached) {
  start_world();
  evict_long_stream();
  get_sender().get_host().set_wall_clock_error(-kLargeClockError);
  world_->restore_outbox(kOriginal, {});
  restart_after_offline_start();
  EXPECT_EQ(get_messages().back().outcome, Outcome::unknown);
  world_->run_for(1s);
  send_messages(kOriginal, 1, 100);
  drain_and_restart_primary();
  world_->finish_work(20s);
  EXPECT_EQ(get_messages().back().outcome, Outcome::delivered);
}

TEST_F(EvictionTest, AttachedStreamOutlivesManyStartsOfASecondOutbox) {
  start_world();
  send_messages(kOriginal, 1, 100);
  restart_second_outbox_and_receiver();
  expect_all_delivered_once(20s);
  EXPECT_EQ(get_receiver().get_event_count(EventKind::receipts_lost), 0U);
}

TEST_F(EvictionTest, AttachedStreamWithoutReceiptsIsNotTakenForAnEvictedOne) {
  start_world();
  restart_second_outbox_and_receiver();
  expect_all_delivered_once(20s);
}

TEST_F(EvictionTest, StreamThatWasBrieflyAttachedBeforeTheHorizonReachedItDelivers) {
  start_world();
  isolate_pairs({{kOriginal, kPrimary}});
  world_->kill_sender(kOriginal);
  world_->start_sender(kOriginal);
  world_->clone_outbox({});
  restart_and_deliver(kClone, kKeptCount);
  isolate_pairs({});
  world_->run_for(10s);
  isolate_pairs({{kOriginal, kPrimary}});
  send_messages(kOriginal, 1, 100);
  drain_and_restart_primary();
  restart_and_deliver(kClone, kKeptCount - 1);
  isolate_pairs({});
  expect_all_delivered_once(20s);
}

TEST_F(EvictionTest, StreamsThatWereAttachedLastAreEvictedLast) {
  start_world();
  restart_and_deliver(kOriginal, kFinishedStreamCount + 1);
  world_->clone_outbox({});
  restart_and_deliver(kClone, 2 * kFinishedStreamCount);
  // A new receiver process renews the second outbox's streams, which the original's have overtaken.
  isolate_pairs({{kOriginal, kPrimary}});
  drain_and_restart_primary();
  world_->run_for(2s);
  isolate_pairs({});
  world_->clone_outbox({});
  // The original attaches again, and brings no new stream.
  drain_and_restart_primary();
  world_->run_for(10s);
  world_->close_sender(kOriginal);
  restart_and_deliver(kClone, kKeptCount - 1);
  world_->kill_sender(kClone);
  restart_and_deliver(kOriginal, 1);
  EXPECT_EQ(get_receiver().get_event_count(EventKind::receipts_lost), 0U);
}

TEST_F(EvictionTest, MessageSubmittedAfterItsStreamsEvictionEndsAsUnknown) {
  start_world();
  isolate_pairs({{kOriginal, kPrimary}});
  world_->clone_outbox({});
  restart_and_deliver(kClone, 3 * kKeptCount);
  world_->kill_sender(kClone);
  send_messages(kOriginal, 1, 100);
  world_->run_for(10s);
  isolate_pairs({});
  world_->finish_work(20s);
  EXPECT_EQ(get_messages().back().outcome, Outcome::unknown);
  EXPECT_EQ(get_messages().back().handed_count, 0U);
}

TEST_F(EvictionTest, HealthyRestartsReportAndFlagNothing) {
  start_world();
  restart_and_deliver(kOriginal, 3 * kKeptCount);
  EXPECT_EQ(get_receiver().get_event_count(EventKind::receipts_lost), 0U);
  EXPECT_EQ(get_receiver().get_event_count(EventKind::outbox_behind), 0U);
  EXPECT_EQ(std::ranges::count(get_messages(), 1U, &MessageHistory::flagged_count), 0);
}

TEST_F(EvictionTest, NewOutboxBelowTheHorizonDeliversAcrossAReceiverCrash) {
  start_world();
  restart_and_deliver(kOriginal, 2 * kKeptCount);
  get_receiver().access_behavior().is_receiving = false;
  restore_and_deliver({});
  world_->kill_receiver(kPrimary);
  world_->start_receiver(kPrimary);
  get_receiver().access_behavior().is_receiving = true;
  expect_all_delivered_once(5s);
}

TEST_F(EvictionTest, RenumberedStreamWithAnOldRenewalDelivers) {
  config_.receipt_mode = ReceiptMode::directory;
  start_world();
  world_->clone_outbox({});
  // Renews the original's stream, which has no messages.
  restart_and_deliver(kClone, 4);
  isolate_pairs({{kOriginal, kPrimary}});
  drain_and_restart_primary();
  restart_and_deliver(kClone, kKeptCount - 2);
  isolate_pairs({});
  world_->run_for(15s);  // The original attaches, and gets a new index.
  isolate_pairs({{kOriginal, kPrimary}});
  send_messages(kOriginal, 1, 100);
  world_->run_for(10ms);
  const std::size_t index = get_messages().size() - 1;
  drain_and_restart_primary();
  restart_and_deliver(kClone, kKeptCount / 2);
  isolate_pairs({});
  world_->finish_work(30s);
  EXPECT_EQ(get_messages()[index].outcome, Outcome::delivered);
}

}  // namespace
}  // namespace pullwire::sim
