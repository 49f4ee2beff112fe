// Flags, verdicts and attaches when a connection changes its owner.
#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {
namespace {

class TakeoverTest : public StandbyTest {
 protected:
  /// Leaves an attach of the original waiting in the standby, which is paused.
  void strand_attach_at_standby() {
    ReceiverHost& standby = get_receiver(kStandby).get_host();
    isolate_pairs({{kOriginal, kPrimary}});
    send_messages(kOriginal, 1, 100);
    run_until([&] { return standby.has_waiting_attach(); });
    standby.get_process().pause();
    isolate_pairs({{kOriginal, kStandby}});
  }

  void expect_stranded_attach_to_change_nothing() {
    world_->finish_work(20s);
    const std::uint32_t disconnect_count = get_sender().get_event_count(EventKind::disconnected);
    get_receiver(kStandby).get_host().get_process().resume();
    world_->run_for(5s);
    EXPECT_EQ(get_receiver(kStandby).get_event_count(EventKind::connected), 0U);
    EXPECT_EQ(get_sender().get_event_count(EventKind::disconnected), disconnect_count);
  }

  /// The primary has one message queued, and the standby's application holds it.
  void give_queued_message_to_standby() {
    access_standby().is_settling = false;
    move_original(kStandby);
    world_->run_for(200ms);
    ASSERT_EQ(get_messages().at(0).handed_count, 1U);
  }

  void end_sender_session() {
    SenderHost& host = get_sender().get_host();
    host.access_core().verify_peers(host.read_clock(), [](const PeerIdentity&) {
      return Error{ErrorCode::closed, "test"};
    });
  }

  void queue_message_at_primary() {
    access_primary().is_receiving = false;
    send_and_wait();
  }

  /// Each receiver has its own store, and both have the primary's name.
  void start_with_two_stores() {
    config_.receipt_mode = ReceiptMode::memory;
    config_.scenario.durable = false;
    config_.deployment.hides_standbys = true;
    start_world();
    if (get_receiver(kPrimary).get_event_count(EventKind::connected) == 0) {
      move_original(kPrimary);
      world_->run_for(1s);
    }
  }

  void suspend_primary_during_takeover(bool is_counted) {
    queue_message_at_primary();
    Process& primary = get_receiver(kPrimary).get_host().get_process();
    primary.begin_suspend();
    give_queued_message_to_standby();
    access_primary().is_receiving = true;
    primary.end_suspend(is_counted);
    world_->run_for(1s);
    EXPECT_EQ(get_messages()[0].flagged_count, get_messages()[0].handed_count);
  }
};

TEST_F(TakeoverTest, MessageStoredWhileTheAttachIsUnderWayIsFlagged) {
  start_world();
  access_primary().is_settling = false;
  ReceiverHost& standby = get_receiver(kStandby).get_host();
  isolate_pairs({{kOriginal, kPrimary}});
  run_until([&] { return standby.has_waiting_attach(); });
  standby.get_process().begin_suspend();
  send_messages(kOriginal, 1, 100);
  start_clone();
  run_until([&] { return get_messages().at(0).handed_count == 1; });
  world_->kill_sender(kClone);
  standby.get_process().end_suspend(false);
  world_->finish_work(20s);
  EXPECT_EQ(get_messages()[0].flagged_count, 2U);
}

TEST_F(TakeoverTest, OwnerThatRegainsTheConnectionDropsItsOldQueue) {
  start_world();
  queue_message_at_primary();
  give_queued_message_to_standby();
  move_original(kPrimary);
  access_primary().is_receiving = true;
  world_->finish_work(5s);
  EXPECT_EQ(get_messages()[0].handed_count, 2U);
  EXPECT_EQ(get_messages()[0].flagged_count, 2U);
}

TEST_F(TakeoverTest, DelayedAttachOfAKilledInstanceFencesNothingAndReportsNothing) {
  start_world();
  strand_attach_at_standby();
  restart_original();
  send_messages(kOriginal, 1, 100);
  expect_stranded_attach_to_change_nothing();
  EXPECT_EQ(get_sender().get_event_count(EventKind::outbox_behind), 0U);
  EXPECT_EQ(get_receiver(kStandby).get_event_count(EventKind::outbox_behind), 0U);
}

TEST_F(TakeoverTest, AttachThatAReconnectHasOvertakenIsRefused) {
  start_world();
  strand_attach_at_standby();
  expect_stranded_attach_to_change_nothing();
  EXPECT_EQ(get_messages().at(0).flagged_count, 0U);
}

TEST_F(TakeoverTest, SecondInstanceWaitsUntilTheFirstIsSilent) {
  start_world();
  isolate_pairs({{kOriginal, kStandby}, {kClone, kPrimary}});
  start_clone();
  run_steady_load(10s, 100);
  EXPECT_EQ(get_sender().get_event_count(EventKind::disconnected), 0U);
  EXPECT_GT(count_delivered(kOriginal), 990U);
  EXPECT_EQ(count_delivered(kClone), 0U);
  world_->kill_sender(kOriginal);
  world_->finish_work(10s);
  EXPECT_EQ(count_delivered(kClone), 1000U);
}

TEST_F(TakeoverTest, IdleInstanceKeepsItsConnectionAtTheSameReceiver) {
  config_.scenario.aggregators.standby = false;
  start_world();
  start_clone();
  world_->run_for(20s);
  EXPECT_EQ(get_sender().get_event_count(EventKind::disconnected), 0U);
  EXPECT_EQ(get_sender(kClone).get_event_count(EventKind::connected), 0U);
}

TEST_F(TakeoverTest, RestartedSenderReplacesAnInstanceWithALongRoundTrip) {
  start_world();
  world_->kill_receiver(kStandby);
  // Four such round trips are longer than an attach with a standby may wait.
  world_->get_environment().get_fabric().set_filter(
      [&](const Flow&) { return std::clamp<Duration>((get_elapsed() - 1s) / 20, 0s, 600ms); });
  run_steady_load(20s, 100);
  isolate_pairs({});
  world_->kill_sender(kOriginal);
  world_->run_for(2s);
  world_->start_sender(kOriginal);
  world_->finish_work(10s);
}

TEST_F(TakeoverTest, RestartOfTheSenderFencesNoHeldMessage) {
  start_world();
  access_primary().is_settling = false;
  send_and_wait();
  restart_original();
  world_->run_for(2s);
  access_primary().is_settling = true;
  expect_all_delivered_once(1s);
}

TEST_F(TakeoverTest, ManyReconnectsSkipNoQueuedMessage) {
  config_.scenario.aggregators.standby = false;
  start_world();
  queue_message_at_primary();
  // The receiver drops the queue when it has seen too many certificates for it, at one of these.
  for (int count = 0; count < 40; ++count) {
    end_sender_session();
    world_->run_for(2s);
    EXPECT_GT(get_statistics().unconsumed_bytes, 0U) << "after reconnect " << count;
  }
}

TEST_F(TakeoverTest, WritesThatRaceWithReconnectsRepeatNothing) {
  config_.scenario.aggregators.standby = false;
  config_.host_model.disk_delay = {1ms, 50ms};
  start_world();
  access_primary().hold_time = {0ms, 500ms};
  for (int count = 0; count < 60; ++count) {
    run_steady_load(400ms, 100);
    end_sender_session();
  }
  expect_all_delivered_once(10s);
}

TEST_F(TakeoverTest, LateConsumeOfAFormerOwnerDoesNotReplaceARejection) {
  start_world();
  access_primary().is_settling = false;
  access_standby() = {.reject_fraction = 1, .is_settling = false};
  send_and_wait();
  const DiskSnapshot backup = take_outbox_snapshot();
  // The primary gets no time to notice the takeover before it writes.
  get_receiver(kPrimary).get_host().get_process().pause();
  move_original(kStandby);
  access_primary().is_settling = true;
  get_receiver(kPrimary).get_host().get_process().resume();
  world_->run_for(1s);
  access_standby().is_settling = true;
  world_->finish_work(1s);
  EXPECT_EQ(get_messages()[0].outcome, Outcome::rejected);
  world_->restore_outbox(kOriginal, backup);
  world_->start_sender(kOriginal);
  world_->run_for(5s);
  EXPECT_EQ(get_messages()[0].stored_verdicts, std::set{Verdict::rejected});
}

TEST_F(TakeoverTest, PrimaryWhoseClockStoppedRepeatsNothingUnflagged) {
  start_world();
  suspend_primary_during_takeover(false);
  EXPECT_EQ(get_messages()[0].handed_count, 1U);
}

TEST_F(TakeoverTest, SuspendEndsTheLeaseBetweenTwoStores) {
  start_with_two_stores();
  suspend_primary_during_takeover(true);
  EXPECT_EQ(get_messages()[0].handed_count, 2U);
}

// The hand-over precedes the end of the longer lease that a sender with one address has.
TEST_F(TakeoverTest, ShortLeaseFlagsARepeatBetweenTwoStores) {
  start_with_two_stores();
  queue_message_at_primary();
  access_standby().is_settling = false;
  isolate_pairs({{kOriginal, kPrimary}});
  run_until([&] { return get_messages()[0].handed_count == 1; });
  access_primary().is_receiving = true;
  run_until([&] { return get_messages()[0].handed_count == 2; });
  EXPECT_EQ(get_messages()[0].flagged_count, 2U);
  isolate_pairs({});
}

TEST_F(TakeoverTest, ReturnFromAnotherStoreDoesNotReviveTheLease) {
  start_with_two_stores();
  queue_message_at_primary();
  give_queued_message_to_standby();
  move_original(kPrimary);
  world_->run_for(200ms);
  access_primary().is_receiving = true;
  world_->finish_work(5s);
  EXPECT_EQ(get_messages()[0].flagged_count, 2U);
}

TEST_F(TakeoverTest, SenderLeavesAPrimaryThatCannotReachTheStore) {
  start_world();
  get_receiver(kPrimary).get_host().set_extra_store_delay(60s);
  send_messages(kOriginal, 1, 100);
  world_->finish_work(5s);
  EXPECT_EQ(get_receiver(kStandby).get_event_count(EventKind::connected), 1U);
  world_->kill_receiver(kPrimary);
}

using SharedDatabaseTest = WorldTest;

TEST_F(SharedDatabaseTest, EightAggregatorsDoNotFenceEachOther) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.scenario.aggregators.count = 8;
  config_.receipt_mode = ReceiptMode::transaction;
  config_.has_one_database = true;
  start_world();
  for (std::uint32_t index = 0; index < 600; ++index) {
    get_sender().send_message({.size = 2048, .aggregator = index % 8});
    world_->run_for(5ms);
  }
  expect_all_delivered_once(100ms);
  EXPECT_EQ(get_sender().get_event_count(EventKind::disconnected), 0U);
  EXPECT_LT(get_max_latency(), 50ms);
}

}  // namespace
}  // namespace pullwire::sim
