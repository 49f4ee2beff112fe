// Repeats across receiver processes.
#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {
namespace {

using OwnershipTest = CloneTest;

class OwnershipStoreTest : public OwnershipTest, public testing::WithParamInterface<ReceiptMode> {
 protected:
  OwnershipStoreTest() { config_.receipt_mode = GetParam(); }

  /// The primary must be unreachable for the original, which has one pending message.
  void expect_flag_after_clone_and_crash() {
    get_receiver().access_behavior().is_settling = false;
    start_clone();
    world_->run_for(2s);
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
  config_.receipt_mode = ReceiptMode::directory;
  start_world();
  get_receiver().get_host().begin_drain(10s);
  world_->run_for(1s);
  const DiskSnapshot backup = world_->take_snapshot(get_receiver().get_host().get_disk());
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

TEST_F(OwnershipTest, PrimaryDropsWhatACloneGaveToTheStandby) {
  config_.scenario.aggregators.standby = true;
  start_world();
  get_receiver(kPrimary).access_behavior().is_receiving = false;
  get_receiver(kStandby).access_behavior().is_settling = false;
  isolate_pairs({{kClone, kPrimary}});
  send_messages(kOriginal, 1, 2_KiB);
  start_clone();
  world_->run_for(2s);
  ASSERT_EQ(get_messages().at(0).handed_count, 1U);
  world_->kill_sender(kClone);
  get_receiver(kPrimary).access_behavior().is_receiving = true;
  world_->finish_work(5s);
  EXPECT_EQ(get_messages().at(0).flagged_count, 2U);
  get_receiver(kStandby).access_behavior().is_settling = true;
}

TEST_F(OwnershipTest, StandbyWaitsForTheLeaseOfABusyPrimary) {
  // A transaction's epoch check would stop the primary before its lease ends.
  config_.receipt_mode = ReceiptMode::database;
  config_.scenario.aggregators.standby = true;
  start_world();
  // The primary takes its queue slowly, and the standby takes all of it at once.
  get_receiver(kPrimary).access_behavior() = {.batch_size = 1, .batch_interval = 10ms};
  isolate_pairs({{kClone, kPrimary}});
  send_messages(kOriginal, 200, 100);
  start_clone();
  // Without packets from the original, the primary would flag every message.
  for (int count = 0; count < 20; ++count) {
    send_messages(kOriginal, 1, 100);
    world_->run_for(50ms);
  }
  world_->finish_work(20s);
  EXPECT_EQ(count_delivered(), 220U);
}

TEST_F(OwnershipTest, PausedReceiverBehindTheAddressesRepeatsNothing) {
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
  expect_all_delivered_once(1s);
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

TEST_F(OwnershipTest, OtherReceiverBehindTheAddressesEndsNoSession) {
  config_.scenario.aggregators.standby = true;
  config_.deployment.hides_standbys = true;
  start_world();
  world_->run_for(20s);
  EXPECT_EQ(get_sender().get_event_count(EventKind::connected), 1U);
}

TEST_F(OwnershipTest, SendersOfOneNameAtTwoReceiversBothProgress) {
  config_.scenario.aggregators.standby = true;
  start_world();
  isolate_pairs({{kOriginal, kStandby}, {kClone, kPrimary}});
  world_->clone_outbox({});
  world_->start_sender(kClone);
  run_steady_load(30s, 100);
  EXPECT_GT(count_delivered(kOriginal), 1500U);
  EXPECT_GT(count_delivered(kClone), 1500U);
}

TEST_F(OwnershipTest, AttachOfAnotherSenderOfTheNameLosesNoOutcome) {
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

}  // namespace
}  // namespace pullwire::sim
