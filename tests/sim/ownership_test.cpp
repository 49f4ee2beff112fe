// Repeats across receiver processes.
#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {
namespace {

using OwnershipTest = CloneTest;

/// The parameter is one of the two modes with a database.
class SharedStoreTest : public OwnershipTest, public testing::WithParamInterface<ReceiptMode> {
 protected:
  SharedStoreTest() { config_.receipt_mode = GetParam(); }

  static bool has_claims() { return GetParam() == ReceiptMode::transaction; }
  /// Returns the hand-overs of `message`, except those whose claims have failed.
  static std::uint32_t count_hand_overs(const MessageHistory& message) {
    return message.handed_count - message.fenced_count;
  }
};

INSTANTIATE_TEST_SUITE_P(Stores, SharedStoreTest,
                         testing::Values(ReceiptMode::database, ReceiptMode::transaction),
                         [](const auto& parameter) {
                           return parameter.param == ReceiptMode::database ? "Consume" : "Claim";
                         });

class OwnershipStoreTest : public OwnershipTest, public testing::WithParamInterface<ReceiptMode> {
 protected:
  OwnershipStoreTest() { config_.receipt_mode = GetParam(); }

  /// The primary must be unreachable for the original, which has one pending message.
  void expect_flag_after_clone_and_crash() {
    get_receiver().access_behavior().is_settling = false;
    start_clone();
    // With receipts in memory the clone meets another store, and first waits out the lease.
    world_->run_for(2s + (GetParam() == ReceiptMode::memory ? kSingleAddressLeaseMargin : 0s));
    ASSERT_EQ(get_messages().back().handed_count, 1U);
    world_->kill_sender(kClone);
    world_->kill_receiver(kPrimary);
    world_->start_receiver(kPrimary);
    get_receiver().access_behavior().is_settling = true;
    isolate_pairs({});
    world_->finish_work(5s);
    EXPECT_EQ(get_messages().back().flagged_count, 2U);
  }
};

TEST_P(OwnershipStoreTest, CloneBeforeTheFirstAttachCausesAFlag) {
  start_world();
  isolate_pairs({{kOriginal, kPrimary}});
  world_->restore_outbox(kOriginal, {});
  world_->start_sender(kOriginal);
  send_messages(kOriginal, 1, 2_KiB);
  expect_flag_after_clone_and_crash();
}

TEST_P(OwnershipStoreTest, CloneAfterADrainCausesAFlag) {
  start_world();
  get_receiver().get_host().begin_drain(10s);
  world_->run_for(200ms);
  isolate_pairs({{kOriginal, kPrimary}});
  world_->start_receiver(kPrimary);
  send_messages(kOriginal, 1, 2_KiB);
  expect_flag_after_clone_and_crash();
}

TEST_P(OwnershipStoreTest, DrainAndRestartRepeatsNothing) {
  start_world();
  for (int restart = 0; restart < 3; ++restart) {
    send_messages(kOriginal, 50, 64_KiB);
    world_->run_for(100ms);
    drain_and_restart_primary();
    expect_all_delivered_once(5s);
  }
  send_messages(kOriginal, 1, 100);
  expect_all_delivered_once(5s);
  EXPECT_EQ(get_messages().back().flagged_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(Stores, OwnershipStoreTest,
                         testing::Values(ReceiptMode::memory, ReceiptMode::directory,
                                         ReceiptMode::transaction));

TEST_F(OwnershipTest, CloneBetweenADrainAndARestoreCausesAFlag) {
  start_world();
  get_receiver().get_host().begin_drain(10s);
  world_->run_for(1s);
  RowMap backup = get_database().take_backup();
  isolate_pairs({{kOriginal, kPrimary}});
  world_->start_receiver(kPrimary);
  send_messages(kOriginal, 1, 2_KiB);
  start_clone();
  world_->run_for(2s);
  world_->kill_sender(kClone);
  world_->restore_database(0, std::move(backup));
  isolate_pairs({});
  world_->finish_work(10s);
  EXPECT_EQ(get_messages().back().flagged_count, 2U);
}

TEST_F(OwnershipTest, CloneBetweenADrainAndARestoreOfADirectoryCausesAFlag) {
  config_.receipt_mode = ReceiptMode::directory;
  start_world();
  get_receiver().get_host().begin_drain(10s);
  world_->run_for(1s);
  const DiskSnapshot backup{.image = get_receiver().get_host().get_disk().take_snapshot()};
  isolate_pairs({{kOriginal, kPrimary}});
  world_->start_receiver(kPrimary);
  send_messages(kOriginal, 1, 2_KiB);
  start_clone();
  world_->run_for(2s);
  world_->kill_sender(kClone);
  world_->restore_receipts(kPrimary, backup);
  world_->start_receiver(kPrimary);
  isolate_pairs({});
  world_->finish_work(10s);
  EXPECT_EQ(get_messages().back().flagged_count, 2U);
}

TEST_F(OwnershipTest, BacklogOnDiskThatACloneDeliveredIsFlagged) {
  config_.receipt_mode = ReceiptMode::memory;
  config_.deployment.max_message_size = 16_KiB;
  for (lab::GatewaySpec& gateway : config_.scenario.gateways) {
    gateway.send_buffer_bytes = 16_KiB;
  }
  start_world();
  isolate_pairs({{kOriginal, kPrimary}});
  send_messages(kOriginal, 3, 10_KiB);
  world_->run_for(100ms);
  ASSERT_EQ(get_messages().size(), 3U);
  start_clone();
  run_until([&] { return count_delivered() == 3; });
  world_->kill_sender(kClone);
  world_->kill_receiver(kPrimary);
  world_->start_receiver(kPrimary);
  isolate_pairs({});
  world_->finish_work(10s);
  EXPECT_EQ(get_messages().back().flagged_count, 2U);
}

TEST_P(SharedStoreTest, RestartedSenderFencesTheQueueOfTheStandby) {
  config_.has_clone_host = false;
  config_.scenario.gateways.pop_back();
  config_.deployment.outbox_name.clear();
  config_.scenario.aggregators.standby = true;
  start_world();
  world_->kill_receiver(0);
  get_receiver(1).access_behavior().is_receiving = false;
  send_messages(0, 1, 2_KiB);
  world_->run_for(3s);
  world_->start_receiver(0);
  send_messages(0, 1, 2_KiB);
  world_->run_for(20ms);
  world_->kill_sender(0);
  world_->start_sender(0);
  world_->finish_work(2s);
  get_receiver(1).access_behavior().is_receiving = true;
  world_->run_for(1s);
  EXPECT_EQ(count_delivered(), 2U);
  EXPECT_EQ(std::ranges::count(get_messages(), 1U, count_hand_overs), 2);
}

TEST_P(SharedStoreTest, OnlyAClaimReplacesTheOwnershipCheckOfAnUntaggedMessage) {
  config_.has_increasing_tags = false;
  start_world();
  get_receiver().get_host().pause_store();
  send_and_wait();
  EXPECT_EQ(get_messages().at(0).handed_count, has_claims() ? 1U : 0U);
  get_receiver().get_host().resume_store();
}

TEST_P(SharedStoreTest, PrimaryDropsWhatACloneGaveToTheStandby) {
  config_.scenario.aggregators.standby = true;
  start_world();
  get_receiver(kPrimary).access_behavior().is_receiving = false;
  get_receiver(kStandby).access_behavior().is_settling = false;
  send_and_wait();
  isolate_pairs({{kClone, kPrimary}, {kOriginal, kPrimary}, {kOriginal, kStandby}});
  start_clone();
  run_until([&] { return get_messages().at(0).handed_count == 1; });
  world_->kill_sender(kClone);
  isolate_pairs({{kOriginal, kStandby}});
  get_receiver(kPrimary).access_behavior().is_receiving = true;
  world_->finish_work(5s);
  const MessageHistory& message = get_messages().at(0);
  EXPECT_EQ(count_hand_overs(message), 2U);
  EXPECT_EQ(message.flagged_count, message.handed_count);
  get_receiver(kStandby).access_behavior().is_settling = true;
}

TEST_F(OwnershipTest, BusyPrimaryStopsWhenAStandbyTakesOver) {
  // A claim would stop the primary before its ownership check does.
  config_.receipt_mode = ReceiptMode::database;
  config_.scenario.aggregators.standby = true;
  start_world();
  // The primary takes its queue slowly, and the standby takes all of it at once.
  get_receiver(kPrimary).access_behavior() = {.batch_size = 1, .batch_interval = 10ms};
  send_messages(kOriginal, 200, 100);
  world_->run_for(200ms);
  move_original(kStandby);
  world_->finish_work(20s);
  EXPECT_EQ(count_delivered(), 200U);
  EXPECT_LE(std::ranges::count(get_messages(), 2U, &MessageHistory::handed_count), 1);
}

TEST_P(SharedStoreTest, PausedReceiverBehindTheAddressesRepeatsNothing) {
  config_.scenario.aggregators.standby = true;
  config_.deployment.hides_standbys = true;
  start_world();
  const std::uint32_t owner =
      get_receiver(kPrimary).get_event_count(EventKind::connected) != 0 ? kPrimary : kStandby;
  get_receiver(owner).access_behavior().is_receiving = false;
  send_messages(kOriginal, 5, 2_KiB);
  world_->run_for(100ms);
  get_receiver(owner).get_host().get_process().pause();
  world_->finish_work(5s);
  get_receiver(owner).get_host().get_process().resume();
  get_receiver(owner).access_behavior().is_receiving = true;
  world_->run_for(1s);
  EXPECT_EQ(count_delivered(), 5U);
  EXPECT_EQ(std::ranges::count(get_messages(), 1U, count_hand_overs), 5);
}

TEST_F(OwnershipTest, DelayedPacketIsFlaggedAfterAMoveToAnotherStore) {
  // Each receiver has its own store, so only the sender's lease can cause the late flag.
  config_.receipt_mode = ReceiptMode::memory;
  config_.scenario.durable = false;
  config_.scenario.aggregators.standby = true;
  config_.deployment.hides_standbys = true;
  start_world();
  const std::uint32_t owner =
      get_receiver(kPrimary).get_event_count(EventKind::connected) != 0 ? kPrimary : kStandby;
  ObservedReceiver& successor = get_receiver(owner == kPrimary ? kStandby : kPrimary);
  successor.access_behavior().is_settling = false;
  world_->get_environment().get_fabric().set_filter(
      [owner](const Flow& flow) { return flow.receiver == owner ? 5s : 0s; });
  send_messages(kOriginal, 1, 100);
  world_->run_for(10s);
  EXPECT_EQ(get_messages().at(0).handed_count, 2U);
  EXPECT_EQ(get_messages().at(0).flagged_count, 2U);
  successor.access_behavior().is_settling = true;
}

TEST_F(OwnershipTest, LeaseRecoversAfterTheSendersClockHasStopped) {
  config_.scenario.aggregators.standby = true;
  start_world();
  Process& process = get_sender(kOriginal).get_host().get_process();
  process.begin_suspend();
  world_->run_for(3s);
  process.end_suspend(false);
  for (int index = 0; index < 20; ++index) {
    send_messages(kOriginal, 1, 100);
    world_->run_for(200ms);
  }
  ASSERT_EQ(count_delivered(), 20U);
  ASSERT_EQ(get_sender(kOriginal).get_event_count(EventKind::disconnected), 0U);
  // The acknowledgement of the first outcome shows the new offset.
  for (std::size_t index = 1; index < get_messages().size(); ++index) {
    EXPECT_EQ(get_messages()[index].flagged_count, 0U) << "message " << index;
  }
}

TEST_F(OwnershipTest, OtherReceiverBehindTheAddressesEndsNoSession) {
  config_.scenario.aggregators.standby = true;
  config_.deployment.hides_standbys = true;
  start_world();
  world_->run_for(20s);
  EXPECT_EQ(get_sender().get_event_count(EventKind::connected), 1U);
}

TEST_P(SharedStoreTest, TwoOutboxesOfOneNameAtTwoReceiversBothProgress) {
  config_.deployment.outbox_name.clear();
  config_.scenario.aggregators.standby = true;
  start_world();
  isolate_pairs({{kOriginal, kStandby}, {kClone, kPrimary}});
  world_->clone_outbox({});
  world_->start_sender(kClone);
  run_steady_load(30s, 100);
  EXPECT_GT(count_delivered(kOriginal), 2990U);
  EXPECT_GT(count_delivered(kClone), 2990U);
  // Each ends the other's open stream once.
  for (ObservedSender& sender : world_->get_senders()) {
    EXPECT_EQ(sender.get_event_count(EventKind::connected), has_claims() ? 2U : 1U);
    EXPECT_EQ(sender.get_event_count(EventKind::disconnected), has_claims() ? 1U : 0U);
  }
}

TEST_F(OwnershipTest, AttachOfAnotherSenderOfTheNameLosesNoOutcome) {
  config_.deployment.outbox_name.clear();
  start_world();
  // The application commits, releases the message, and does not ask for it again yet.
  get_receiver().access_behavior() = {.batch_interval = 1s, .release_after_commit_probability = 1};
  send_messages(kOriginal, 1, 100);
  world_->run_for(100ms);
  world_->clone_outbox({});
  world_->start_sender(kClone);
  expect_all_delivered_once(3s);
}

TEST_F(OwnershipTest, DeadSessionDoesNotKeepTheMemoryOfItsName) {
  config_.deployment.outbox_name.clear();
  config_.deployment.max_message_size = 256_KiB;
  config_.scenario.aggregators.memory_budget_bytes = 1_MiB;
  start_world();
  world_->clone_outbox({});
  world_->start_sender(kClone);
  world_->run_for(1s);
  send_messages(kClone, 1, 256_KiB);
  world_->run_for(15ms);
  world_->kill_sender(kClone);
  send_messages(kOriginal, 1, 256_KiB);
  world_->finish_work(3s);
  EXPECT_EQ(count_delivered(kOriginal), 1U);
}

using ClockOffsetTest = WorldTest;

TEST_F(ClockOffsetTest, LeaseRecoversWithSeveralAddresses) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.scenario.aggregators.standby = true;
  config_.deployment.hides_standbys = true;
  start_world();
  run_steady_load(5s, 100);
  get_sender().get_host().get_process().begin_suspend();
  world_->run_for(3s);
  world_->end_sender_suspend(0);
  run_steady_load(20s, 100);
  expect_all_delivered_once(5s);
  EXPECT_EQ(get_messages().back().flagged_count, 0U);
}

}  // namespace
}  // namespace pullwire::sim
