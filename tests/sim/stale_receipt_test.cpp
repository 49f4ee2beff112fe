// Receipts of an evicted stream that outlive its eviction: in a read, in a former owner's memory,
// or in a late write.
#include "tests/sim/eviction_fixture.hpp"

namespace pullwire::sim {
namespace {

class StaleReceiptTest : public EvictionFixture {
 protected:
  void restore_and_start(const DiskSnapshot& backup) {
    world_->restore_outbox(kOriginal, backup);
    world_->start_sender(kOriginal);
    world_->run_for(3s);
  }

  void set_receipt_disk_failing(bool is_failing) {
    get_receiver().get_host().get_disk().set_faults(
        {.sync_failure_probability = is_failing ? 1.0 : 0.0});
  }

  /// After this, the second further start of the second outbox evicts the stream of message 0.
  void restart_second_outbox_until_eviction_is_due() {
    world_->kill_sender(kOriginal);
    world_->run_for(2 * kReceiverIdleTimeout);
    world_->clone_outbox({});
    restart_and_deliver(kClone, kKeptCount + kKeptCount / 8 + kFinishedStreamCount - 1);
  }

  /// Leaves the primary holding a message, and lets the standby evict its stream. Returns a backup
  /// in which a later message of that stream is pending.
  DiskSnapshot evict_at_the_standby() {
    get_receiver(kPrimary).access_behavior().is_settling = false;
    send_messages(kOriginal, 1, 100);
    world_->run_for(1s);
    isolate_pairs({{kOriginal, kPrimary}});
    world_->run_for(3s);
    DiskSnapshot backup = deliver_after_backup();
    restart_and_deliver(kOriginal, 2 * kKeptCount, 2s);
    return backup;
  }
};

TEST_F(StaleReceiptTest, ReadThatRacesWithAnEvictionRepeatsNothing) {
  config_.host_model.disk_delay = {5ms, 5ms};
  start_world();
  const DiskSnapshot backup = deliver_after_backup();
  restart_second_outbox_until_eviction_is_due();
  restart_and_deliver(kClone, 1);
  restart_and_deliver(kClone, 1, 2ms);
  restore_and_start(backup);
  world_->kill_sender(kOriginal);
  drain_and_restart_primary();
  restore_and_start(backup);
  EXPECT_EQ(get_messages()[0].handed_count, 1U);
}

TEST_F(StaleReceiptTest, AttachDuringAQueuedDeletionRepeatsNothing) {
  config_.receipt_mode = ReceiptMode::directory;
  start_world();
  const DiskSnapshot backup = deliver_after_backup();
  restart_second_outbox_until_eviction_is_due();
  restart_and_deliver(kClone, 1);
  world_->kill_sender(kClone);
  set_receipt_disk_failing(true);
  world_->start_sender(kClone);
  world_->run_for(1s);
  restore_and_start(backup);
  set_receipt_disk_failing(false);
  world_->run_for(5s);
  world_->kill_sender(kOriginal);
  drain_and_restart_primary();
  restore_and_start(backup);
  EXPECT_EQ(get_messages()[0].handed_count, 1U);
}

TEST_F(StaleReceiptTest, FormerOwnerThatHoldsItsSecondMessageRepeatsNothing) {
  config_.scenario.aggregators.standby = true;
  start_world();
  deliver_after_backup();
  const DiskSnapshot backup = evict_at_the_standby();
  isolate_pairs({});
  restore_and_start(backup);
  get_receiver(kPrimary).access_behavior().is_settling = true;
  world_->finish_work(20s);
  EXPECT_EQ(get_messages()[2].handed_count, 1U);
}

TEST_F(StaleReceiptTest, LateConsumeOfAFormerOwnerRepeatsNothing) {
  config_.scenario.aggregators.standby = true;
  config_.receipt_mode = ReceiptMode::database;
  start_world();
  const DiskSnapshot backup = evict_at_the_standby();
  get_receiver(kPrimary).access_behavior().is_settling = true;
  world_->run_for(1s);
  restore_and_start(backup);
  EXPECT_EQ(get_messages()[1].handed_count, 1U);
}

TEST_F(StaleReceiptTest, FormerOwnerWithOutdatedReceiptsRepeatsNothing) {
  config_.scenario.aggregators.standby = true;
  start_world();
  // Only a rejection outranks the forgotten verdict that the standby stores.
  get_receiver(kPrimary).access_behavior().reject_fraction = 1;
  get_receiver(kStandby).access_behavior().reject_fraction = 1;
  deliver_after_backup();
  isolate_pairs({{kOriginal, kPrimary}});
  world_->run_for(10s);
  const DiskSnapshot first_backup = deliver_after_backup();
  const DiskSnapshot second_backup = deliver_after_backup();
  restart_and_deliver(kOriginal, 2 * kKeptCount, 2s);
  restore_and_start(first_backup);
  isolate_pairs({});
  restore_and_start(second_backup);
  EXPECT_EQ(get_messages()[2].handed_count, 1U);
}

TEST_F(StaleReceiptTest, FormerOwnerWithAnOutdatedRenewalRepeatsNothing) {
  config_.scenario.aggregators.standby = true;
  start_world();
  // The primary renews the original's stream when the second outbox's streams overtake it.
  world_->clone_outbox({});
  restart_and_deliver(kClone, 2 * kFinishedStreamCount);
  world_->kill_sender(kClone);
  isolate_pairs({{kOriginal, kPrimary}});
  world_->run_for(10s);
  const Tag tag = get_messages().size();
  const DiskSnapshot backup = deliver_after_backup();
  restart_and_deliver(kOriginal, 2 * kKeptCount, 2s);
  isolate_pairs({});
  restore_and_start(backup);
  EXPECT_EQ(get_messages()[tag].handed_count, 1U);
}

TEST_F(StaleReceiptTest, FormerOwnerRenewsAStreamThatWasEvictedElsewhere) {
  config_.scenario.aggregators.standby = true;
  start_world();
  deliver_after_backup();
  isolate_pairs({{kOriginal, kPrimary}, {kOriginal, kStandby}, {kClone, kPrimary}});
  world_->clone_outbox({});
  restart_and_deliver(kClone, 2 * kKeptCount, 2s);
  world_->kill_sender(kClone);
  isolate_pairs({{kOriginal, kStandby}});
  world_->run_for(20s);
  send_messages(kOriginal, 1, 100);
  drain_and_restart_primary();
  expect_all_delivered_once(20s);
}

TEST_F(StaleReceiptTest, FormerOwnerReportsAnEvictedBackupAfterALostReply) {
  config_.scenario.aggregators.standby = true;
  start_world();
  deliver_after_backup();
  isolate_pairs({{kOriginal, kPrimary}});
  world_->run_for(10s);
  const DiskSnapshot backup = deliver_after_backup();
  restart_and_deliver(kOriginal, 2 * kKeptCount, 2s);
  world_->restore_outbox(kOriginal, backup);
  world_->start_sender(kOriginal);
  while (get_receiver(kStandby).get_event_count(EventKind::outbox_behind) == 0) {
    world_->run_for(1ms);
  }
  world_->kill_sender(kOriginal);
  world_->run_for(1s);
  isolate_pairs({});
  restore_and_start(backup);
  EXPECT_EQ(get_sender().get_event_count(EventKind::outbox_behind), 1U);
}

TEST_F(StaleReceiptTest, RenewalThatFollowsADeletionRepeatsNothing) {
  config_.scenario.aggregators.standby = true;
  config_.host_model.disk_delay = {5ms, 5ms};
  start_world();
  const DiskSnapshot backup = deliver_after_backup();
  restart_second_outbox_until_eviction_is_due();
  // The standby renews the stream at the session's first packet, and is paused before the commit.
  isolate_pairs({{kOriginal, kPrimary}, {kClone, kStandby}});
  world_->start_sender(kOriginal);
  ReceiverHost& standby = get_receiver(kStandby).get_host();
  while (standby.collect_statistics().packets_received == 0) {
    world_->run_for(1ms);
  }
  standby.get_process().pause();
  world_->kill_sender(kOriginal);
  restart_and_deliver(kClone, 2, 2s);
  standby.get_process().resume();
  world_->run_for(1s);
  isolate_pairs({});
  restore_and_start(backup);
  EXPECT_EQ(get_messages()[0].handed_count, 1U);
}

TEST_F(StaleReceiptTest, DeletionThatFollowsAStreamsReturnRepeatsNothing) {
  config_.scenario.aggregators.standby = true;
  config_.host_model.disk_delay = {5ms, 5ms};
  start_world();
  const DiskSnapshot backup = deliver_after_backup();
  // This message stays pending, and later gives the stream a verdict that the deletion spares.
  isolate_pairs({{kOriginal, kPrimary}, {kOriginal, kStandby}});
  send_messages(kOriginal, 1, 100);
  world_->run_for(100ms);
  restart_second_outbox_until_eviction_is_due();
  restart_and_deliver(kClone, 1);
  // The primary evicts the stream at the next attach, and is paused before the commit.
  const std::uint32_t attach_count = get_receiver().get_event_count(EventKind::connected);
  restart_and_deliver(kClone, 1, 0s);
  while (get_receiver().get_event_count(EventKind::connected) == attach_count) {
    world_->run_for(100us);
  }
  get_receiver().get_host().get_process().pause();
  world_->kill_sender(kClone);
  isolate_pairs({{kOriginal, kPrimary}, {kClone, kPrimary}});
  world_->start_sender(kOriginal);
  world_->run_for(3s);
  get_receiver().get_host().get_process().resume();
  world_->run_for(1s);
  // These starts make the standby renew the stream once more.
  restart_and_deliver(kClone, kKeptCount / 2, 2s);
  world_->kill_sender(kOriginal);
  world_->kill_receiver(kStandby);
  world_->start_receiver(kStandby);
  restore_and_start(backup);
  EXPECT_EQ(get_messages()[0].handed_count, 1U);
}

TEST_F(StaleReceiptTest, FailingStoreStopsAttachesThatQueueChanges) {
  config_.receipt_mode = ReceiptMode::directory;
  start_world();
  restart_and_deliver(kOriginal, 2 * kKeptCount);
  set_receipt_disk_failing(true);
  // With this clock each start is renewed in the store, and evicts a stream.
  get_sender().get_host().set_wall_clock_error(-kLargeClockError);
  for (int start = 0; start < 2000 && get_sender().get_event_count(EventKind::connect_failed) == 0;
       ++start) {
    world_->kill_sender(kOriginal);
    world_->start_sender(kOriginal);
    world_->run_for(200ms);
  }
  EXPECT_GT(get_sender().get_event_count(EventKind::connect_failed), 0U);
  set_receipt_disk_failing(false);
  send_messages(kOriginal, 1, 100);
  expect_all_delivered_once(20s);
}

TEST_F(StaleReceiptTest, LateConsumeWithAHigherIndexRepeatsNothing) {
  config_.scenario.aggregators.standby = true;
  config_.receipt_mode = ReceiptMode::database;
  start_world();
  // Starts without messages take indexes at the primary, and leave nothing in the store.
  for (int start = 0; start < 30; ++start) {
    world_->kill_sender(kOriginal);
    world_->start_sender(kOriginal);
    world_->run_for(300ms);
  }
  const DiskSnapshot backup = evict_at_the_standby();
  get_receiver(kPrimary).access_behavior().is_settling = true;
  world_->run_for(1s);
  restore_and_start(backup);
  EXPECT_EQ(get_messages()[1].handed_count, 1U);
}

}  // namespace
}  // namespace pullwire::sim
