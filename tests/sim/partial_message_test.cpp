// A healthy sender keeps its partial messages, however long their transfer takes.
#include "tests/sim/manual_receive_fixture.hpp"

namespace pullwire::sim {
namespace {

using NarrowLinkTest = WorldTest;

TEST_F(NarrowLinkTest, FleetThatWaitsForCreditKeepsItsReservations) {
  constexpr std::size_t kSenderCount = 80;
  add_gateways(kSenderCount, {make_path(10ms, 100)});
  config_.scenario.aggregators.memory_budget_bytes = 1_MiB;
  config_.deployment.max_message_size = 64_KiB;
  start_world();
  ASSERT_TRUE(get_receiver().get_host().access_core().set_link_rate(1_mbit));
  world_->run_for(10s);
  for (std::size_t sender = 0; sender < kSenderCount; ++sender) {
    send_messages(sender, 2, 20'000);
  }
  world_->finish_work(45s);
}

TEST_F(NarrowLinkTest, SlowTransfersLeaveRoomForALargestMessage) {
  add_gateways(5, {make_path(20ms, 100)});
  config_.scenario.aggregators.memory_budget_bytes = 4_MiB;
  config_.deployment.max_message_size = 1_MiB;
  start_world();
  for (std::uint32_t sender = 0; sender < 4; ++sender) {
    set_policy(sender, {.rate_cap = 30'000});
    send_messages(sender, 1, 850_KiB);
  }
  world_->run_for(5s);
  send_messages(4, 1, 1_MiB);
  world_->run_for(2s);
  EXPECT_EQ(count_delivered(4), 1U);
  world_->run_for(30s);
}

TEST_F(NarrowLinkTest, SlowTransfersShareASmallBudget) {
  add_gateways(1, {make_path(20ms, 0.4)});
  add_gateways(1, {make_path(20ms, 100)});
  config_.scenario.aggregators.memory_budget_bytes = 2_MiB;
  config_.deployment.max_message_size = 1_MiB;
  start_world();
  set_policy(1, {.rate_cap = 50'000});
  send_messages(0, 1, 1_MiB);
  world_->run_for(3s);
  send_messages(1, 1, 200_KiB);
  world_->run_for(8s);
  EXPECT_EQ(count_delivered(1), 1U);
}

/// The parameter is the round-trip time in microseconds.
class SmallBudgetTest : public NarrowLinkTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(RoundTripTimes, SmallBudgetTest, testing::Range(20'000, 22'000, 50));

TEST_P(SmallBudgetTest, SlowTransfersYieldASmallBudgetToAFastSender) {
  constexpr std::uint32_t kSlowCount = 3;
  const std::chrono::microseconds round_trip_time(GetParam());
  add_gateways(kSlowCount, {make_path(round_trip_time, 0.4)});
  add_gateways(1, {make_path(round_trip_time, 100)});
  config_.scenario.aggregators.memory_budget_bytes = 2_MiB;
  config_.deployment.max_message_size = 1_MiB;
  start_world();
  for (std::uint32_t sender = 0; sender < kSlowCount; ++sender) {
    send_messages(sender, 4, 700_KiB);
  }
  for (int count = 0; count < 30; ++count) {
    world_->run_for(3s);
    send_messages(kSlowCount, 1, 1_MiB);
  }
  world_->run_for(3s);
  EXPECT_LT(get_max_latency(kSlowCount), 2s);
  for (std::uint32_t sender = 0; sender < kSlowCount; ++sender) {
    EXPECT_NE(count_delivered(sender), 0U) << sender;
  }
  world_->finish_work(200s);
}

/// Sender 0 needs 21 s for a message, without its packet headers. The budget holds only one.
class FilledBudgetTest : public NarrowLinkTest {
 protected:
  void send_behind_slow_messages(std::size_t slow_message_count) {
    add_gateways(1, {make_path(20ms, 0.4)});
    add_gateways(1, {make_path(20ms, 100)});
    config_.deployment.max_message_size = 1_MiB;
    config_.scenario.aggregators.memory_budget_bytes = 1536_KiB;
    start_world();
    send_messages(0, slow_message_count, 1_MiB);
    world_->run_for(3s);
    send_messages(1, 1, 1_MiB);
  }
};

TEST_F(FilledBudgetTest, SlowSenderOnlyDelaysAnother) {
  send_behind_slow_messages(1);
  // The slow transfer must not start again.
  world_->run_for(27s);
  EXPECT_EQ(count_delivered(0), 1U);
  EXPECT_EQ(count_delivered(1), 1U);
}

TEST_F(FilledBudgetTest, BacklogOfASlowSenderDelaysAnotherByAtMostTwoTransfers) {
  send_behind_slow_messages(5);
  world_->run_for(54s);
  EXPECT_EQ(count_delivered(0), 2U);
  EXPECT_EQ(count_delivered(1), 1U);
  world_->finish_work(100s);
}

TEST_F(NarrowLinkTest, RetriesOfAFleetLeaveTheLinkToLargeUnorderedMessages) {
  constexpr std::size_t kSenderCount = 16;
  add_gateways(kSenderCount, {make_path(1ms, 1000)});
  config_.scenario.durable = false;
  config_.scenario.aggregators.memory_budget_bytes = 25_MiB;
  config_.deployment.max_message_size = 400_KiB;
  start_world();
  ASSERT_TRUE(get_receiver().get_host().access_core().set_link_rate(8_mbit));
  get_receiver().access_behavior().release_probability = 1;
  for (std::size_t sender = 0; sender < kSenderCount; ++sender) {
    send_messages(sender, 1, 200);
    send_messages(sender, 12, 100'000);
  }
  world_->run_for(25s);
  for (std::size_t sender = 0; sender < kSenderCount; ++sender) {
    get_sender(sender).send_message({.size = 350'000, .is_ordered = false});
  }
  world_->run_for(75s);
  EXPECT_EQ(std::ranges::count(std::span(get_messages()).last(kSenderCount), 0U,
                               &MessageHistory::handed_count),
            0);
  get_receiver().access_behavior() = {};
}

/// Two programs with one certificate and different outboxes.
class SiblingTest : public ManualReceiveTest {
 protected:
  SiblingTest() {
    config_.receipt_mode = ReceiptMode::directory;
    config_.scenario.durable = false;
    config_.deployment.outbox_name.clear();
  }

  void start_both_programs(const SenderPolicy& policy = {}) {
    start_world();
    set_policy(kOriginal, policy);
    world_->clone_outbox({});
    world_->start_sender(kClone);
    world_->run_for(1s);
  }

  void restart_clone_repeatedly(Duration interval, Duration duration) {
    for (Duration time{}; time < duration; time += interval) {
      world_->close_sender(kClone);
      world_->run_for(1ms);
      world_->start_sender(kClone);
      world_->run_for(interval);
    }
  }
};

TEST_F(SiblingTest, LowRateCapRevokesNothing) {
  start_both_programs({.rate_cap = 6'000});
  send_messages(kOriginal, 1, 400'000);
  send_messages(kClone, 1, 400'000);
  world_->run_for(160s);
  EXPECT_EQ(count_delivered(), 2U);
}

TEST_F(SiblingTest, OutagesBesideAnIdleProgramDoNotRestartAMessage) {
  config_.scenario.gateways[kOriginal].paths = {make_path(20ms, 2)};
  start_both_programs();
  send_messages(kOriginal, 1, 2'000'000);
  for (int outage = 0; outage < 4; ++outage) {
    world_->run_for(5s);
    isolate_pairs({{kOriginal, kPrimary}});
    world_->run_for(2s);
    isolate_pairs({});
  }
  EXPECT_EQ(count_delivered(), 1U);
}

TEST_F(SiblingTest, BacklogDoesNotKeepALargerMessageOutOfTheQuota) {
  start_both_programs({.memory_quota = 500'000});
  get_receiver().access_behavior() = {.batch_size = 1, .batch_interval = 10ms};
  send_messages(kClone, 1000, 20'000);
  world_->run_for(1s);
  send_messages(kOriginal, 1, 200'000);
  world_->run_for(2s);
  EXPECT_EQ(count_delivered(kOriginal), 1U);
}

TEST_F(SiblingTest, BacklogOfSmallMessagesDoesNotStarveALargestMessage) {
  config_.scenario.aggregators.memory_budget_bytes = 4_MiB;
  config_.deployment.max_message_size = 1_MiB;
  start_both_programs();
  send_messages(kClone, 1200, 30'000);
  world_->run_for(300ms);
  send_messages(kOriginal, 1, 1_MiB);
  world_->run_for(1s);
  EXPECT_EQ(count_delivered(kOriginal), 1U);
}

TEST_F(SiblingTest, SilentProgramLosesItsTurnInTheQuota) {
  start_both_programs({.memory_quota = 100'000});
  get_receiver().access_behavior().is_settling = false;
  send_messages(kOriginal, 1, 50'000);
  world_->run_for(200ms);
  send_messages(kClone, 1, 100'000);
  world_->run_for(200ms);
  world_->kill_sender(kClone);
  send_messages(kOriginal, 2, 1'000);
  world_->run_for(2s);
  EXPECT_EQ(get_messages().back().handed_count, 1U);
}

class QuotaWaiterTest : public SiblingTest, public testing::WithParamInterface<std::uint32_t> {};

TEST_P(QuotaWaiterTest, WaiterBehindAHeldMessageStopsNoSmallerOnes) {
  start_both_programs({.memory_quota = 100'000});
  get_receiver().access_behavior().is_receiving = false;
  get_sender().send_message({.size = 50'000, .is_ordered = false});
  DeliveryList held = receive_deliveries(1);
  get_receiver().access_behavior() = {.batch_size = 1, .batch_interval = 10ms};
  send_messages(kClone, 1, GetParam());
  world_->run_for(200ms);
  send_messages(kOriginal, 1000, 2'000);
  world_->run_for(2s);
  EXPECT_GT(count_delivered(kOriginal), 20U);
  release_delivery(held.at(0));
  world_->run_for(1s);
  EXPECT_EQ(count_delivered(kClone), 1U);
}

TEST_P(QuotaWaiterTest, HeldMessagesThatPassedTheWaiterStopNoSmallerOnes) {
  start_both_programs({.memory_quota = 100'000});
  get_receiver().access_behavior().is_receiving = false;
  get_sender().send_message({.size = 40'000, .is_ordered = false});
  DeliveryList earlier = receive_deliveries(1);
  send_messages(kClone, 1, GetParam());
  world_->run_for(200ms);
  for (int count = 0; count < 4; ++count) {
    get_sender().send_message({.size = 10'000, .is_ordered = false});
  }
  DeliveryList later = receive_deliveries(4);
  EXPECT_EQ(later.size(), 4U);
  get_receiver().access_behavior() = {};
  release_delivery(earlier.at(0));
  world_->run_for(200ms);
  send_messages(kOriginal, 10, 2'000);
  world_->run_for(2s);
  EXPECT_EQ(count_delivered(kOriginal), 11U);
  for (auto& delivery : later) {
    release_delivery(delivery);
  }
}

TEST_P(QuotaWaiterTest, BacklogOfASlowApplicationDoesNotStarveTheWaiter) {
  start_both_programs({.memory_quota = 100'000});
  get_receiver().access_behavior() = {.batch_size = 1, .batch_interval = 3s};
  send_messages(kOriginal, 100, 30'000);
  world_->run_for(1s);
  send_messages(kClone, 1, GetParam());
  world_->run_for(60s);
  EXPECT_EQ(count_delivered(kClone), 1U);
}

INSTANTIATE_TEST_SUITE_P(Sizes, QuotaWaiterTest, testing::Values(70'000, 200'000));

TEST_F(SiblingTest, FailingMessageDoesNotKeepAnotherProgramOutOfTheQuota) {
  start_both_programs({.memory_quota = 200'000});
  get_receiver().access_behavior().is_receiving = false;
  send_messages(kClone, 20, 20'000);
  release_delivery(receive_deliveries(1).at(0), 30s);
  EXPECT_EQ(receive_tags(1, 1s), Tags());
  send_messages(kOriginal, 1, 20'000);
  EXPECT_EQ(receive_tags(1), Tags{20});
}

TEST_F(SiblingTest, FailingUnorderedMessagesDoNotFillTheQuotaOfTheirConnection) {
  start_both_programs({.memory_quota = 40'000});
  get_receiver().access_behavior().is_receiving = false;
  get_sender().send_message({.size = 40'000, .is_ordered = false});
  release_delivery(receive_deliveries(1).at(0), 30s);
  send_messages(kOriginal, 1, 20'000);
  EXPECT_EQ(receive_tags(1), Tags{1});
}

TEST_F(SiblingTest, FailingOrderedMessageDoesNotKeepAnUnorderedOneOutOfTheQuota) {
  start_both_programs({.memory_quota = 200'000});
  get_receiver().access_behavior().release_probability = 1;
  send_messages(kOriginal, 20, 20'000);
  world_->run_for(2s);
  EXPECT_NE(get_messages().front().handed_count, 0U);
  get_sender().send_message({.size = 20'000, .is_ordered = false});
  world_->run_for(20s);
  EXPECT_NE(get_messages().back().handed_count, 0U);
}

TEST_F(SiblingTest, RetriesOfAnEvictedOrderedBacklogLeaveTimeForALargeUnorderedMessage) {
  config_.scenario.aggregators.memory_budget_bytes = 1_MiB;
  config_.deployment.max_message_size = 256_KiB;
  start_both_programs({.rate_cap = 50'000});
  get_receiver().access_behavior().release_probability = 1;
  send_messages(kOriginal, 1, 100);
  send_messages(kOriginal, 16, 50'000);
  world_->run_for(25s);
  get_sender().send_message({.size = 250'000, .is_ordered = false});
  world_->run_for(60s);
  EXPECT_NE(get_messages().back().handed_count, 0U);
  set_policy(kOriginal, {});
}

TEST_F(SiblingTest, ShortReleaseEvictsNoOrderedMessageForAnUnorderedOne) {
  start_both_programs({.memory_quota = 200'000});
  get_receiver().access_behavior().is_receiving = false;
  send_messages(kOriginal, 100, 20'000);
  world_->run_for(1s);
  get_sender().send_message({.size = 20'000, .is_ordered = false});
  world_->run_for(1s);
  const std::uint64_t packet_count = get_statistics().packets_received;
  release_delivery(receive_deliveries(1).at(0), 500ms);
  EXPECT_EQ(receive_tags(1, 510ms), Tags{0});
  EXPECT_LT(get_statistics().packets_received - packet_count, 50U);
}

TEST_F(SiblingTest, DueMessageIsPulledWithoutTheOtherEvictedOnes) {
  constexpr std::size_t kDeferredCount = 12;
  start_both_programs({.rate_cap = 50'000, .memory_quota = 400'000});
  get_receiver().access_behavior().is_receiving = false;
  get_sender().send_message({.size = 100, .is_ordered = false});
  release_delivery(receive_deliveries(1).at(0), 60s);
  const Duration due_time = get_elapsed() + 60s;
  for (std::size_t count = 0; count < kDeferredCount; ++count) {
    get_sender().send_message({.size = 100'000, .is_ordered = false});
    release_delivery(receive_deliveries(1).at(0), 100s);
  }
  ASSERT_LT(get_elapsed(), due_time);
  DeliveryList retried = receive_deliveries(1, due_time + 1s - get_elapsed());
  release_delivery(retried.at(0), 20s);
  get_sender().send_message({.size = 50'000, .is_ordered = false});
  const std::uint64_t packet_count = get_statistics().packets_received;
  EXPECT_EQ(receive_tags(1, 4s), Tags{kDeferredCount + 1});
  world_->run_for(10s);
  EXPECT_LT(get_statistics().packets_received - packet_count, 300U);
  set_policy(kOriginal, {});
  world_->run_for(80s);
}

TEST_F(SiblingTest, RetriesOfEvictedMessagesLeaveTimeForNewOnes) {
  constexpr Tag kFailingCount = 400;
  start_both_programs({.memory_quota = 10'000});
  get_receiver().access_behavior().release_probability = 1;
  for (Tag tag = 0; tag <= kFailingCount; ++tag) {
    get_sender().send_message({.size = 1'000, .is_ordered = false});
  }
  world_->run_for(60s);
  EXPECT_NE(get_messages().at(kFailingCount).handed_count, 0U);
}

TEST_F(SiblingTest, PullThatAHeldMessageStallsStopsNoRetries) {
  start_both_programs({.memory_quota = 100'000});
  get_receiver().access_behavior().is_receiving = false;
  for (const std::uint32_t size : {2'000U, 70'000U, 70'000U, 70'000U}) {
    get_sender().send_message({.size = size, .is_ordered = false});
  }
  DeliveryList held;
  int retry_count = 0;
  for (const Duration deadline = get_elapsed() + 40s; get_elapsed() < deadline;) {
    for (auto& delivery : receive_deliveries(1)) {
      retry_count += delivery->tag == 0 && !held.empty() ? 1 : 0;
      if (delivery->tag == 1 && delivery->retry.delivery_count == 3) {
        held.push_back(std::move(delivery));
      } else {
        release_delivery(delivery, 1s);
      }
    }
  }
  EXPECT_GE(retry_count, 15);
  release_delivery(held.at(0));
}

class SiblingStartTest : public SiblingTest, public testing::WithParamInterface<ReceiptMode> {
 protected:
  SiblingStartTest() { config_.receipt_mode = GetParam(); }
};

TEST_P(SiblingStartTest, StartsDoNotRestartAnotherProgramsMessage) {
  config_.scenario.gateways[kOriginal].paths = {make_path(20ms, 4)};
  start_both_programs();
  send_messages(kOriginal, 1, 2'000'000);
  restart_clone_repeatedly(1s, 8s);
  EXPECT_EQ(count_delivered(), 1U);
}

TEST_P(SiblingStartTest, StartsWithinEachRoundTripDoNotStarveAnotherProgram) {
  config_.scenario.gateways[kOriginal].paths = {make_path(400ms, 100)};
  start_both_programs();
  get_receiver().access_behavior() = {.batch_size = 1, .batch_interval = 50ms};
  restart_clone_repeatedly(150ms, 1s);
  send_messages(kOriginal, 5, 100'000);
  restart_clone_repeatedly(150ms, 10s);
  EXPECT_EQ(count_delivered(), 5U);
}

TEST_P(SiblingStartTest, StartDoesNotBlockAProgramWhoseClockHasStopped) {
  start_both_programs();
  get_sender().get_host().get_process().begin_suspend();
  world_->run_for(12s);
  world_->end_sender_suspend(kOriginal);
  restart_clone_repeatedly(1s, 1s);
  send_messages(kOriginal, 1, 100);
  world_->run_for(3s);
  EXPECT_EQ(count_delivered(kOriginal), 1U);
}

TEST_P(SiblingStartTest, DelayedPacketOfADeadProgramIsNotHandedOverAfterItsSuccessor) {
  start_world();
  world_->get_environment().get_fabric().set_filter([](const Flow& /*flow*/) { return 500ms; });
  send_and_wait();
  isolate_pairs({});
  restart_original();
  send_and_wait();
  world_->run_for(40s);
  EXPECT_EQ(get_messages().at(0).handed_count, 0U);
  EXPECT_EQ(count_delivered(), 1U);
}

INSTANTIATE_TEST_SUITE_P(Stores, SiblingStartTest,
                         testing::Values(ReceiptMode::directory, ReceiptMode::database));

using AbortedReturnTest = StandbyTest;

TEST_F(AbortedReturnTest, DrainRequestThatTimesOutDoesNotRestartAMessage) {
  start_world();
  move_original(kStandby);
  access_standby().is_settling = false;
  get_sender().send_message({.size = 100, .is_ordered = false});
  world_->run_for(1s);
  ReceiverHost& standby = get_receiver(kStandby).get_host();
  const std::string name = make_sender_name(kOriginal);
  standby.access_shard(name).set_sender_policy(standby.read_clock(), name, {.rate_cap = 20'000});
  send_messages(kOriginal, 1, 2'000'000);
  isolate_pairs({});
  world_->run_for(150s);
  EXPECT_EQ(get_messages().at(1).handed_count, 1U);
}

}  // namespace
}  // namespace pullwire::sim
