#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class RestoreTest : public WorldTest {
 protected:
  RestoreTest() {
    config_.scenario.durable = true;
    config_.receipt_mode = ReceiptMode::directory;
    add_gateways(1, {make_path(20ms, 100)});
  }

  void deliver_messages(std::size_t count) {
    send_messages(0, count, 2_KiB);
    world_->finish_work(5s);
    world_->run_for(1s);
  }

  void restart_sender_and_deliver(int start_count) {
    for (int start = 0; start < start_count; ++start) {
      world_->kill_sender(0);
      world_->start_sender(0);
      deliver_messages(1);
    }
  }
};

TEST_F(RestoreTest, OldOutboxIsReportedAndRepeatsNothing) {
  start_world();
  send_messages(0, 5, 2_KiB);
  world_->run_for(5ms);
  const DiskSnapshot snapshot = world_->take_snapshot(get_sender().get_host().get_disk());
  deliver_messages(5);
  world_->restore_outbox(0, snapshot);
  world_->start_sender(0);
  deliver_messages(5);
  EXPECT_EQ(get_sender().get_event_count(EventKind::outbox_behind), 1U);
  EXPECT_EQ(get_receiver().get_event_count(EventKind::outbox_behind), 1U);
  expect_all_delivered_once(1s);
}

TEST_F(RestoreTest, ReplyOutlastsAnAttachThatConfirmsItsUnsyncedOutcome) {
  start_world();
  get_receiver().access_behavior() = {.batch_size = 1, .batch_interval = 1s, .reply_fraction = 1};
  send_messages(0, 5, 100);
  world_->run_for(5ms);
  lab::FakeDisk& disk = get_sender().get_host().get_disk();
  disk.set_faults({.operations_until_crash = 0});
  world_->run_for(1500ms);
  ReceiverHost& host = get_receiver().get_host();
  const std::string name = make_sender_name(0);
  host.access_shard(name).disconnect_sender(host.read_clock(), name, {ErrorCode::closed, "test"});
  world_->run_for(8s);
  ASSERT_EQ(get_receiver().get_event_count(EventKind::connected), 2U);
  ASSERT_EQ(get_messages().back().stored_verdict, Verdict::consumed);
  ASSERT_EQ(count_delivered(), 0U);
  world_->kill_sender(0);
  disk.lose_power();
  world_->start_sender(0);
  // The oracle requires each reply.
  expect_all_delivered_once(5s);
}

TEST_F(RestoreTest, SenderWaitsUntilLostReceiptsAreAcknowledged) {
  start_world();
  deliver_messages(5);
  get_receiver().access_behavior().report_delay = 10s;
  world_->restore_receipts(0, {});
  world_->start_receiver(0);
  send_messages(0, 1, 2_KiB);
  world_->run_for(9s);
  EXPECT_EQ(get_sender().get_event_count(EventKind::receipts_lost), 1U);
  EXPECT_EQ(get_messages().back().handed_count, 0U);
  expect_all_delivered_once(3s);
}

TEST_F(RestoreTest, SenderThatMissedTheReplyStillHearsOfLostReceipts) {
  start_world();
  deliver_messages(5);
  world_->restore_receipts(0, {});
  world_->start_receiver(0);
  send_messages(0, 1, 2_KiB);
  get_receiver().access_behavior().report_delay = 0s;
  while (get_receiver().get_event_count(EventKind::receipts_lost) == 0) {
    world_->run_for(10us);
  }
  world_->kill_sender(0);
  world_->run_for(100ms);
  world_->kill_receiver(0);
  world_->start_receiver(0);
  world_->start_sender(0);
  expect_all_delivered_once(3s);
  EXPECT_EQ(get_sender().get_event_count(EventKind::receipts_lost), 1U);
}

TEST_F(RestoreTest, SenderThatMissedTheReplyStillHearsThatItsOutboxIsBehind) {
  start_world();
  deliver_messages(1);
  // The store's backup has the first outbox's receipt, and lacks that of the second outbox.
  const DiskSnapshot backup = world_->take_snapshot(get_receiver().get_host().get_disk());
  world_->restore_outbox(0, {});
  world_->restore_receipts(0, {});
  world_->start_receiver(0);
  restart_sender_and_deliver(1);
  world_->kill_sender(0);
  world_->restore_receipts(0, backup);
  world_->start_receiver(0);
  const std::size_t sender_count = get_sender().get_event_count(EventKind::outbox_behind);
  const std::size_t attach_count = get_receiver().get_event_count(EventKind::connected);
  world_->start_sender(0);
  while (get_receiver().get_event_count(EventKind::connected) == attach_count) {
    world_->run_for(10us);
  }
  restart_sender_and_deliver(1);
  EXPECT_EQ(get_sender().get_event_count(EventKind::outbox_behind), sender_count + 1);
}

TEST_F(RestoreTest, OldOutboxIsReportedIfItsStreamWasSettledAfterTheNextOne) {
  start_world();
  get_receiver().access_behavior().hold_time = {1h, 1h};
  send_messages(0, 1, 2_KiB);
  world_->run_for(1s);
  const DiskSnapshot backup = world_->take_snapshot(get_sender().get_host().get_disk());
  get_receiver().access_behavior().hold_time = {};
  world_->kill_sender(0);
  world_->start_sender(0);
  send_messages(0, 1, 2_KiB);
  world_->run_for(1s);
  // The next receiver process finds a receipt of only the second stream.
  world_->kill_receiver(0);
  world_->start_receiver(0);
  world_->finish_work(5s);
  world_->restore_outbox(0, backup);
  restart_sender_and_deliver(1);
  EXPECT_EQ(get_sender().get_event_count(EventKind::outbox_behind), 1U);
}

TEST_F(RestoreTest, BackupIsBehindANewOutboxWithLowerSequences) {
  start_world();
  restart_sender_and_deliver(2 * kFinishedStreamCount);
  const DiskSnapshot backup = world_->take_snapshot(get_sender().get_host().get_disk());
  world_->restore_outbox(0, {});
  world_->restore_receipts(0, {});
  world_->start_receiver(0);
  restart_sender_and_deliver(1);
  world_->restore_outbox(0, backup);
  restart_sender_and_deliver(1);
  EXPECT_EQ(get_sender().get_event_count(EventKind::outbox_behind), 1U);
}

TEST_F(RestoreTest, OldStoreDoesNotMakeTheOutboxLookOld) {
  start_world();
  deliver_messages(1);
  const DiskSnapshot snapshot = world_->take_snapshot(get_receiver().get_host().get_disk());
  restart_sender_and_deliver(2 * kFinishedStreamCount);
  world_->restore_receipts(0, snapshot);
  world_->start_receiver(0);
  restart_sender_and_deliver(1);
  EXPECT_EQ(get_sender().get_event_count(EventKind::receipts_lost), 1U);
  EXPECT_EQ(get_sender().get_event_count(EventKind::outbox_behind), 0U);
}

TEST_F(RestoreTest, LossThatReachesTheOldestListedStreamCoversAllEarlierOnes) {
  start_world();
  restart_sender_and_deliver(2 * kFinishedStreamCount);
  world_->restore_receipts(0, {});
  world_->start_receiver(0);
  restart_sender_and_deliver(1);
  const std::vector<StreamRange>& ranges = get_sender().get_lost_ranges();
  ASSERT_GT(ranges.size(), 1U);
  EXPECT_EQ(ranges[0].stream_id, StreamId());
  EXPECT_GT(ranges[0].sequences.end, 0U);
  std::uint64_t end = 0;
  for (const StreamRange& range : ranges) {
    EXPECT_EQ(range.sequences.begin, std::exchange(end, range.sequences.end));
  }
  EXPECT_EQ(end, 2 * kFinishedStreamCount);
}

TEST_F(RestoreTest, LossAfterTheOldestListedStreamReachesNoFurther) {
  start_world();
  restart_sender_and_deliver(2 * kFinishedStreamCount);
  const DiskSnapshot snapshot = world_->take_snapshot(get_receiver().get_host().get_disk());
  restart_sender_and_deliver(1);
  const MessageId lost_id = get_messages().back().id;
  world_->restore_receipts(0, snapshot);
  world_->start_receiver(0);
  restart_sender_and_deliver(1);
  const std::vector<StreamRange>& ranges = get_sender().get_lost_ranges();
  ASSERT_EQ(ranges.size(), 1U);
  EXPECT_EQ(ranges[0].stream_id, lost_id.stream_id);
  EXPECT_EQ(ranges[0].sequences, (SequenceRange{lost_id.sequence, lost_id.sequence + 1}));
}

TEST_F(RestoreTest, WhatOnlyACloneTransmittedComesAgainFlagged) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.has_clone_host = true;
  add_event(lab::EventKind::cut_path, 1s, 2s);
  start_world();
  get_receiver().access_behavior().is_settling = false;
  // The original cannot finish a transmission of this size while its path is cut.
  send_messages(0, 1, 2_MiB);
  world_->run_for(100ms);
  world_->clone_outbox(world_->take_snapshot(get_sender().get_host().get_disk()));
  world_->start_sender(1);
  world_->run_for(1s);
  ASSERT_EQ(get_messages().at(0).handed_count, 1U);
  world_->kill_sender(1);
  world_->kill_receiver(0);
  world_->start_receiver(0);
  get_receiver().access_behavior().is_settling = true;
  world_->finish_work(5s);
  EXPECT_EQ(get_messages().at(0).flagged_count, 2U);
}

}  // namespace
}  // namespace pullwire::sim
