// Repeats across receiver processes, and across the eviction of streams.
#include <set>

#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

constexpr std::uint32_t kOriginal = 0;
constexpr std::uint32_t kClone = 1;
constexpr std::uint32_t kPrimary = 0;
constexpr std::uint32_t kStandby = 1;

/// Two gateways with one name. Only the first is started.
class OwnershipTest : public WorldTest {
 protected:
  OwnershipTest() {
    config_.scenario.durable = true;
    config_.receipt_mode = ReceiptMode::transaction;
    config_.has_clone_host = true;
    add_gateways(2, {make_path(20ms, 100)});
  }

  /// Drops the packets of these pairs of a gateway and a receiver, and no others.
  void isolate_pairs(std::set<std::pair<std::uint32_t, std::uint32_t>> pairs) {
    world_->get_environment().get_fabric().set_filter([pairs = std::move(pairs)](const Flow& flow) {
      return pairs.contains({flow.gateway, flow.receiver}) ? std::nullopt
                                                           : std::optional(Duration());
    });
  }

  DiskSnapshot take_outbox_snapshot() {
    world_->run_for(5ms);
    return world_->take_snapshot(get_sender().get_host().get_disk());
  }

  void start_clone() {
    world_->clone_outbox(take_outbox_snapshot());
    world_->start_sender(kClone);
  }

  void drain_and_restart_primary() {
    get_receiver().get_host().begin_drain(10s);
    world_->run_for(200ms);
    world_->start_receiver(kPrimary);
  }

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

  void restart_and_deliver(std::uint32_t sender, std::size_t start_count) {
    for (std::size_t start = 0; start < start_count; ++start) {
      world_->kill_sender(sender);
      world_->start_sender(sender);
      send_messages(sender, 1, 100);
      world_->run_for(1s);
    }
  }
};

class OwnershipStoreTest : public OwnershipTest, public testing::WithParamInterface<ReceiptMode> {
 protected:
  OwnershipStoreTest() { config_.receipt_mode = GetParam(); }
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

TEST_P(OwnershipStoreTest, DrainAndRestartFlagsNothingWithADurableStore) {
  start_world();
  for (int restart = 0; restart < 3; ++restart) {
    send_messages(kOriginal, 50, 64_KiB);
    world_->run_for(100ms);
    drain_and_restart_primary();
    expect_all_delivered_once(5s);
  }
  EXPECT_EQ(std::ranges::count(get_messages(), 1U, &MessageHistory::flagged_count) != 0,
            GetParam() == ReceiptMode::memory);
}

INSTANTIATE_TEST_SUITE_P(Stores, OwnershipStoreTest,
                         testing::Values(ReceiptMode::memory, ReceiptMode::directory,
                                         ReceiptMode::transaction));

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
  config_.scenario.aggregators.standby = true;
  start_world();
  // The primary takes its queue slowly, and the standby takes all of it at once.
  get_receiver(kPrimary).access_behavior() = {.batch_size = 1, .batch_interval = 10ms};
  isolate_pairs({{kClone, kPrimary}});
  send_messages(kOriginal, 200, 100);
  start_clone();
  world_->finish_work(20s);
  EXPECT_EQ(count_delivered(), 200U);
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

class EvictionTest : public OwnershipTest {
 protected:
  static constexpr std::size_t kKeptCount = 32;

  EvictionTest() { config_.deployment.kept_stream_count = kKeptCount; }

  /// Returns a backup in which a message is pending that has since been delivered.
  DiskSnapshot deliver_after_backup() {
    send_messages(kOriginal, 1, 100);
    DiskSnapshot backup = take_outbox_snapshot();
    world_->run_for(1s);
    return backup;
  }

  void restore_and_deliver(const DiskSnapshot& backup) {
    world_->restore_outbox(kOriginal, backup);
    restart_and_deliver(kOriginal, 1);
  }
};

TEST_F(EvictionTest, BackupsOfAnEvictedStreamRepeatNothing) {
  start_world();
  const DiskSnapshot first_backup = deliver_after_backup();
  const DiskSnapshot second_backup = deliver_after_backup();
  restart_and_deliver(kOriginal, kKeptCount + 5);
  drain_and_restart_primary();
  restore_and_deliver(first_backup);
  restore_and_deliver(second_backup);
  restore_and_deliver({});
  expect_all_delivered_once(5s);
}

TEST_F(EvictionTest, StoreKeepsFewReceiptsOfOldStreams) {
  start_world();
  for (std::size_t start = 0; start < 2 * kKeptCount; ++start) {
    send_messages(kOriginal, 20, 100);
    world_->run_for(1s);
    restart_and_deliver(kOriginal, 1);
  }
  // The streams that the outbox still lists, and a few more, keep one receipt per message.
  EXPECT_LT(world_->get_store(0)->load_sender(make_sender_name(0))->receipts.size(),
            2 * kKeptCount + (kFinishedStreamCount + 4) * 22);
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

TEST_F(EvictionTest, StreamEvictedBeforeItsFirstAttachCausesAFlag) {
  // In `ReceiptMode::transaction`, the oracle would report the repeat's second commit.
  config_.receipt_mode = ReceiptMode::directory;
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
  EXPECT_EQ(get_messages().front().handed_count, 2U);
  EXPECT_EQ(get_messages().front().flagged_count, 2U);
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

TEST_F(EvictionTest, OfflineStartBelowTheHorizonEndsAsUnknown) {
  start_world();
  send_messages(kOriginal, 500, 100);
  world_->run_for(2s);
  restore_and_deliver({});
  restart_and_deliver(kOriginal, 2 * kKeptCount);
  isolate_pairs({{kOriginal, kPrimary}});
  restart_and_deliver(kOriginal, 1);
  world_->kill_sender(kOriginal);
  isolate_pairs({});
  world_->start_sender(kOriginal);
  world_->finish_work(20s);
  EXPECT_EQ(get_messages().back().outcome, Outcome::unknown);
  EXPECT_EQ(get_messages().back().handed_count, 0U);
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

}  // namespace
}  // namespace pullwire::sim
