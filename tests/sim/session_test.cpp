// Connections that share sessions, their takeovers and returns, and resets.
#include "handshake/session_reset.hpp"
#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {
namespace {

constexpr Duration kRoundTripTime = 20ms;

/// One gateway whose aggregators share a database, and are each other's standbys.
class SharedSessionTest : public WorldTest {
 protected:
  SharedSessionTest() {
    add_gateways(1, {make_path(kRoundTripTime, 100), make_path(2 * kRoundTripTime, 100)});
    config_.scenario.aggregators.count = 3;
    config_.receipt_mode = ReceiptMode::transaction;
    config_.has_one_database = true;
    config_.deployment.has_mutual_standbys = true;
  }

  void send_to_all(std::size_t count, std::uint32_t size) {
    for (std::size_t index = 0; index < count; ++index) {
      for (std::uint32_t member = 0; member < config_.scenario.aggregators.count; ++member) {
        get_sender().send_message({.size = size, .aggregator = member});
      }
    }
  }

  void run_load_on_all(Duration duration) {
    for (Duration time{}; time < duration; time += 10ms) {
      send_to_all(1, 2_KiB);
      world_->run_for(10ms);
    }
  }

  /// Leaves every connection on the session to aggregator 0.
  void kill_other_aggregators() {
    for (std::uint32_t index = 1; index < config_.scenario.aggregators.count; ++index) {
      world_->kill_receiver(index);
    }
    send_to_all(1, 100);
    world_->finish_work(30s);
  }

  std::size_t count_flagged(std::size_t first_tag = 0) const {
    return std::ranges::count_if(std::span(get_messages()).subspan(first_tag),
                                 [](const auto& message) { return message.flagged_count != 0; });
  }
};

TEST_F(SharedSessionTest, TakeoverNeedsNoHandshakeAndOnlyAFewRoundTrips) {
  start_world();
  run_load_on_all(500ms);
  world_->kill_receiver(1);
  run_load_on_all(1s);
  world_->finish_work(1s);
  EXPECT_EQ(count_delivered(), get_messages().size());
  EXPECT_LT(get_max_latency(), 300ms);
  EXPECT_EQ(get_receiver(2).get_event_count(EventKind::connected), 2U);
  EXPECT_EQ(get_receiver(2).get_host().collect_statistics().connection_count, 1U);
  EXPECT_EQ(get_sender().get_event_count(EventKind::disconnected), 1U);
}

TEST_F(SharedSessionTest, TakeoverSkipsAStandbyThatHasFailedToo) {
  start_world();
  run_load_on_all(500ms);
  world_->kill_receiver(1);
  world_->kill_receiver(2);
  get_sender().send_message({.size = 100, .aggregator = 1});
  world_->finish_work(1s);
  EXPECT_LT(get_max_latency(), 300ms);
}

TEST_F(SharedSessionTest, ShortOutageOfTheUplinksMovesNothing) {
  start_world();
  Fabric& fabric = world_->get_environment().get_fabric();
  for (Duration length = 50ms; length <= 350ms; length += 20ms) {
    fabric.set_filter([](const Flow&) { return std::nullopt; });
    run_load_on_all(length);
    fabric.set_filter({});
    run_load_on_all(1s);
  }
  expect_all_delivered_once(1s);
  EXPECT_EQ(get_sender().get_event_count(EventKind::disconnected), 0U);
}

TEST_F(SharedSessionTest, BacklogOfOneConnectionDoesNotDelayAnother) {
  start_world();
  kill_other_aggregators();
  for (int index = 0; index < 12; ++index) {
    get_sender().send_message({.size = 1_MiB, .aggregator = 0});
  }
  world_->run_for(50ms);
  get_sender().send_message({.size = 16_KiB, .aggregator = 2});
  world_->run_for(150ms);
  EXPECT_EQ(get_messages().back().outcome, Outcome::delivered);
  EXPECT_EQ(get_messages()[get_messages().size() - 2].outcome, std::nullopt);
}

TEST_F(SharedSessionTest, TwentyConnectionsShareOneLossySessionAndScarceMemory) {
  config_.scenario.aggregators.count = 20;
  config_.scenario.aggregators.memory_budget_bytes = 1_MiB;
  config_.deployment.max_message_size = 128_KiB;
  start_world();
  kill_other_aggregators();
  get_receiver().access_behavior() = {.hold_time = {5ms, 50ms}, .reject_fraction = 0.3};
  world_->get_environment().get_fabric().set_filter([count = 0U](const Flow&) mutable {
    return ++count % 23 == 0 ? std::nullopt : std::optional(Duration());
  });
  send_to_all(10, 100_KiB);
  world_->finish_work(60s);
  EXPECT_EQ(get_statistics().connection_count, 1U);
  EXPECT_EQ(get_receiver().get_host().collect_statistics(true).connections.size(), 20U);
  EXPECT_EQ(std::ranges::count(get_messages(), 1U, &MessageHistory::handed_count), 220);
}

TEST_F(SharedSessionTest, ConnectionReturnsToItsRestartedMemberWithoutAFlag) {
  config_.scenario.durable = false;
  start_world();
  world_->kill_receiver(1);
  run_load_on_all(1s);
  const std::size_t first_tag = get_messages().size();
  world_->start_receiver(1);
  run_load_on_all(5s);
  expect_all_delivered_once(1s);
  EXPECT_EQ(count_flagged(first_tag), 0U);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(get_receiver(index).get_host().collect_statistics(true).connections.size(), 1U);
  }
}

TEST_F(SharedSessionTest, ReturnOfADurableConnectionFlagsNothing) {
  config_.scenario.durable = true;
  start_world();
  world_->kill_receiver(1);
  run_load_on_all(1s);
  const std::size_t first_tag = get_messages().size();
  world_->start_receiver(1);
  while (get_receiver(1).get_event_count(EventKind::connected) == 1) {
    ASSERT_LT(get_elapsed(), 7s);
    run_load_on_all(10ms);
  }
  run_load_on_all(5s);
  expect_all_delivered_once(1s);
  EXPECT_EQ(count_flagged(first_tag), 0U);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(get_receiver(index).get_host().collect_statistics(true).connections.size(), 1U);
  }
}

class SlowMemberTest : public SharedSessionTest {
 protected:
  SlowMemberTest() {
    config_.deployment.has_mutual_standbys = false;
    config_.scenario.aggregators.group = true;
  }

  std::uint32_t count_moves() { return get_sender().get_event_count(EventKind::disconnected); }

  void TearDown() override {
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      receiver.access_behavior() = {};
    }
    SharedSessionTest::TearDown();
  }
};

TEST_F(SlowMemberTest, ApplicationThatTakesNothingLosesItsConnectionByADrain) {
  start_world();
  get_receiver(1).access_behavior().is_receiving = false;
  run_load_on_all(3s);
  expect_all_delivered_once(200ms);
  EXPECT_LT(get_max_latency(), 1s);
  EXPECT_EQ(count_flagged(), 0U);
  EXPECT_EQ(count_moves(), 1U);
}

TEST_F(SlowMemberTest, ApplicationThatSettlesNothingIsTakenOver) {
  start_world();
  get_receiver(1).access_behavior().is_settling = false;
  run_load_on_all(3s);
  world_->finish_work(200ms);
  EXPECT_LT(get_max_latency(), 1200ms);
  EXPECT_EQ(count_moves(), 1U);
}

TEST_F(SlowMemberTest, MemberThatLagsLosesItsConnectionAndLaterGetsItBack) {
  start_world();
  get_receiver(1).access_behavior().hold_time = {2s, 2s};
  run_load_on_all(3s);
  EXPECT_EQ(count_moves(), 1U);
  get_receiver(1).access_behavior().hold_time = {};
  run_load_on_all(20s);
  EXPECT_EQ(count_moves(), 2U);
  EXPECT_EQ(get_receiver(1).get_host().collect_statistics(true).connections.size(), 1U);
}

TEST_F(SlowMemberTest, MemberThatHangsWithAllConnectionsLosesThem) {
  config_.scenario.aggregators.count = 2;
  start_world();
  get_receiver(0).access_behavior().is_settling = false;
  run_load_on_all(2s);
  ASSERT_EQ(count_moves(), 1U);
  get_receiver(0).access_behavior().is_settling = true;
  get_receiver(1).access_behavior().is_settling = false;
  const std::size_t last_tag = get_messages().size() + 10;
  run_load_on_all(8s);
  EXPECT_TRUE(get_messages()[last_tag - 1].outcome);
  EXPECT_TRUE(get_messages()[last_tag].outcome);
  EXPECT_EQ(count_moves(), 3U);
}

TEST_F(SlowMemberTest, HungMemberLosesItsConnectionToOneThatReleasesMessages) {
  start_world();
  get_receiver(0).access_behavior().release_probability = 0.04;
  get_receiver(2).access_behavior().release_probability = 0.04;
  run_load_on_all(1s);
  get_receiver(1).access_behavior().is_settling = false;
  run_load_on_all(1200ms);
  EXPECT_EQ(count_moves(), 1U);
}

TEST_F(SlowMemberTest, ConnectionDoesNotReturnWithTheMessageThatMovedIt) {
  config_.scenario.aggregators.count = 2;
  start_world();
  get_receiver(0).access_behavior().is_settling = false;
  get_receiver(1).access_behavior().release_probability = 1;
  send_messages(0, 1, 100);
  world_->run_for(25s);
  EXPECT_EQ(count_moves(), 1U);
  get_receiver(1).access_behavior().release_probability = 0;
  world_->finish_work(60s);
}

TEST_F(SlowMemberTest, MovedMessageReturnsFromAMemberThatNeverTookIt) {
  config_.scenario.aggregators.count = 2;
  start_world();
  get_receiver(0).access_behavior().hold_time = {7s, 7s};
  get_receiver(1).access_behavior().is_receiving = false;
  send_messages(0, 1, 100);
  world_->run_for(30s);
  EXPECT_EQ(count_delivered(), 1U);
  EXPECT_EQ(count_moves(), 2U);
}

TEST_F(SlowMemberTest, ForcedReturnIsTheOnlyMoveOfItsMessage) {
  config_.scenario.aggregators.count = 2;
  start_world();
  get_receiver(0).access_behavior().is_settling = false;
  run_load_on_all(2s);
  world_->finish_work(1s);
  ASSERT_EQ(count_moves(), 1U);
  get_receiver(1).access_behavior().is_settling = false;
  send_messages(0, 1, 100);
  world_->run_for(40s);
  EXPECT_EQ(count_moves(), 2U);
}

TEST_F(SlowMemberTest, NothingMovesWhenAllAreSlow) {
  start_world();
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    receiver.access_behavior().hold_time = {2s, 2s};
  }
  run_load_on_all(8s);
  expect_all_delivered_once(3s);
  EXPECT_EQ(count_moves(), 0U);
}

TEST_F(SlowMemberTest, PauseAndReleasedMessageMoveNothing) {
  start_world();
  set_policy(0, {.paused = true});
  get_receiver(1).access_behavior().release_probability = 1;
  run_load_on_all(8s);
  EXPECT_EQ(count_moves(), 0U);
  set_policy(0, {});
}

TEST_F(SlowMemberTest, MessageThatIsSlowEverywhereMovesOnce) {
  start_world();
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    receiver.access_behavior().is_settling = false;
  }
  send_messages(0, 1, 100);
  world_->run_for(40s);
  EXPECT_EQ(count_moves(), 1U);
}

TEST_F(SlowMemberTest, MovedMessageLeavesAMemberThatHoldsItForGood) {
  config_.scenario.aggregators.count = 2;
  start_world();
  get_receiver(0).access_behavior().is_receiving = false;
  get_receiver(1).access_behavior().is_settling = false;
  send_messages(0, 1, 100);
  world_->run_for(7s);
  EXPECT_EQ(get_messages().back().handed_count, 1U);
  get_receiver(0).access_behavior() = {};
  world_->run_for(75s);
  EXPECT_EQ(count_delivered(), 1U);
}

TEST_F(SlowMemberTest, MessageLeavesAHungMemberAgainAfterADrainHasReturnedIt) {
  config_.scenario.aggregators.count = 2;
  start_world();
  get_receiver(0).access_behavior().is_receiving = false;
  get_receiver(1).access_behavior().is_receiving = false;
  send_messages(0, 1, 100);
  world_->run_for(30s);
  ASSERT_EQ(count_moves(), 2U);
  get_receiver(1).access_behavior() = {};
  world_->run_for(30s);
  EXPECT_EQ(count_delivered(), 1U);
}

class DeferredMessageTest : public SlowMemberTest {
 protected:
  /// Has member 0 defer its first message for 20 s.
  void defer_message(bool is_ordered) {
    get_receiver(0).access_behavior().is_receiving = false;
    get_sender().send_message({.size = 100, .is_ordered = is_ordered});
    DeliveryList deliveries;
    for (; deliveries.empty() && get_elapsed() < 10s; world_->run_for(1ms)) {
      get_receiver(0).get_host().receive_messages(1, deliveries);
    }
    get_receiver(0).get_host().release_message(std::move(deliveries.at(0)), 20s);
    get_receiver(0).access_behavior().is_receiving = true;
  }
};

TEST_F(DeferredMessageTest, DoesNotKeepItsConnectionAtAHungMember) {
  start_world();
  defer_message(false);
  run_load_on_all(3s);
  EXPECT_EQ(count_moves(), 0U);
  get_receiver(0).access_behavior().is_settling = false;
  run_load_on_all(3s);
  EXPECT_EQ(count_moves(), 1U);
}

TEST_F(DeferredMessageTest, MovesNothingBesideAHeldMessageThatWasOvertaken) {
  start_world();
  get_receiver(0).access_behavior().hold_time = {30s, 30s};
  get_sender().send_message({.size = 100, .is_ordered = false});
  world_->run_for(200ms);
  get_receiver(0).access_behavior() = {};
  send_messages(0, 1, 100);
  world_->run_for(200ms);
  defer_message(true);
  world_->run_for(15s);
  EXPECT_EQ(count_moves(), 0U);
}

TEST_F(DeferredMessageTest, MessagesBehindItMoveNothing) {
  start_world();
  defer_message(true);
  run_load_on_all(8s);
  EXPECT_EQ(count_moves(), 0U);
}

TEST_F(SlowMemberTest, MessageThatHangsEveryApplicationReachesOnlyTwoMembers) {
  start_world();
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    receiver.access_behavior().is_settling = false;
  }
  send_messages(0, 1, 100);
  world_->run_for(400s);
  EXPECT_EQ(std::min(get_receiver(1).get_event_count(EventKind::connected),
                     get_receiver(2).get_event_count(EventKind::connected)),
            1U);
}

TEST_F(SlowMemberTest, MessageThatTakesMinutesEverywhereIsFinished) {
  start_world();
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    receiver.access_behavior().hold_time = {150s, 150s};
  }
  send_messages(0, 1, 100);
  world_->run_for(300s);
  EXPECT_EQ(count_delivered(), 1U);
  EXPECT_LE(count_moves(), 3U);
}

/// The connection is at the standby, and the primary is not running.
class ReturnTest : public StandbyTest {
 protected:
  void SetUp() override {
    start_world();
    world_->kill_receiver(kPrimary);
    send_and_wait();
    world_->finish_work(5s);
  }

  bool is_at_primary() {
    return !get_receiver(kPrimary).get_host().collect_statistics(true).connections.empty();
  }
};

TEST_F(ReturnTest, WaitsForAPrimaryThatCanReachTheStore) {
  world_->start_receiver(kPrimary);
  get_receiver(kPrimary).get_host().set_extra_store_delay(1h);
  run_steady_load(10s, 100);
  EXPECT_EQ(get_sender().get_event_count(EventKind::disconnected), 1U);
  world_->kill_receiver(kPrimary);
  get_receiver(kPrimary).get_host().set_extra_store_delay({});
  world_->start_receiver(kPrimary);
  run_until([&] { return is_at_primary(); });
}

TEST_F(ReturnTest, DoesNotWaitForAMessageThatIsAlwaysReleased) {
  access_standby().release_probability = 1;
  send_and_wait();
  world_->start_receiver(kPrimary);
  world_->finish_work(10s);
  EXPECT_TRUE(is_at_primary());
}

TEST_F(ReturnTest, IsAbandonedWhileTheApplicationHoldsAMessageAndTriedAgain) {
  access_standby().hold_time = {8s, 8s};
  send_and_wait();
  const std::size_t held_tag = get_messages().size() - 1;
  access_standby().hold_time = {};
  world_->start_receiver(kPrimary);
  run_steady_load(7s, 100);
  EXPECT_FALSE(is_at_primary());
  EXPECT_GT(count_delivered(), 500U);
  run_until([&] { return is_at_primary(); });
  expect_all_delivered_once(1s);
  EXPECT_EQ(get_messages()[held_tag].flagged_count, 0U);
}

using SlowAttachTest = StandbyTest;

TEST_F(SlowAttachTest, FlagsNoLaterMessage) {
  config_.scenario.durable = false;
  start_world();
  world_->kill_sender(kOriginal);
  get_receiver(kPrimary).get_host().set_extra_store_delay(1400ms);
  const Duration start_time = get_elapsed();
  world_->start_sender(kOriginal);
  world_->run_for(100ms);
  run_until_event(get_receiver(kPrimary), EventKind::connected);
  ASSERT_GT(get_elapsed() - start_time, 2 * kReceiverLease);
  get_receiver(kPrimary).get_host().set_extra_store_delay({});
  run_steady_load(1s, 100);
  expect_all_delivered_once(5s);
  EXPECT_EQ(std::ranges::count(get_messages(), 0U, &MessageHistory::flagged_count), 100);
}

using ReportSyncTest = CloneTest;

TEST_F(ReportSyncTest, NothingIsTransmittedUntilOutboxBehindIsSyncedEvenAfterAnotherAttach) {
  start_world();
  send_and_wait();
  isolate_pairs({{kOriginal, kPrimary}});
  world_->restore_outbox(kOriginal, {});
  world_->start_sender(kOriginal);
  send_and_wait();
  lab::FakeDisk& disk = get_sender().get_host().get_disk();
  disk.set_faults({.short_write_probability = 1});
  isolate_pairs({});
  run_until([&] { return get_sender().get_event_count(EventKind::outbox_behind) != 0; });
  drain_and_restart_primary();
  world_->run_for(3s);
  EXPECT_EQ(get_messages().back().handed_count, 0U);
  disk.set_faults({});
}

using ResetTest = WorldTest;

TEST_F(ResetTest, ForgedResetsDoNotReplaceAnIdleSession) {
  add_gateways(1, {make_path(kRoundTripTime, 100)});
  start_world();
  Fabric& fabric = world_->get_environment().get_fabric();
  Flow flow;
  PacketHeader header;
  fabric.set_observer([&](const Flow& packet_flow, lab::Direction direction,
                          std::span<const std::byte> bytes, const lab::Transit&) {
    if (direction == lab::Direction::up) {
      flow = packet_flow;
      header = read_packet_header(bytes);
    }
  });
  send_messages(0, 1, 100);
  world_->run_for(2s);
  fabric.set_observer({});
  const std::uint64_t packet_count = get_statistics().packets_received;
  for (int count = 0; count < 10; ++count) {
    TransmitQueue queue;
    ByteWriter writer(queue.reserve_datagram(kResetSize));
    write_packet_header(writer, PacketKind::reset_hint, header);
    writer.write_fixed(ResetToken{std::byte{1}});
    queue.commit_datagram(make_receiver_route(flow), kResetSize, true);
    fabric.send_from_receiver(0, queue);
    world_->run_for(200ms);
  }
  EXPECT_GT(get_statistics().packets_received, packet_count);
  expect_no_reconnect();
}

TEST_F(ResetTest, PathsToAnotherHostDoNotEndALossySession) {
  add_gateways(1, {make_path(kRoundTripTime, 100), make_path(2 * kRoundTripTime, 100)});
  config_.scenario.aggregators.standby = true;
  config_.deployment.hides_standbys = true;
  config_.receipt_mode = ReceiptMode::transaction;
  start_world();
  world_->get_environment().get_fabric().set_filter([count = 0U](const Flow&) mutable {
    return ++count % 31 == 0 ? std::nullopt : std::optional(Duration());
  });
  run_steady_load(20s, 4_KiB);
  expect_all_delivered_once(1s);
  expect_no_reconnect();
}

TEST_F(ResetTest, RestartedReceiverIsReachedWithinAFewRoundTrips) {
  // Another store would get the message only after the previous receiver's lease.
  config_.receipt_mode = ReceiptMode::directory;
  add_gateways(1, {make_path(kRoundTripTime, 100), make_path(2 * kRoundTripTime, 100)});
  start_world();
  world_->kill_receiver(0);
  world_->start_receiver(0);
  send_messages(0, 1, 100);
  expect_all_delivered_once(1s);
  EXPECT_LT(get_max_latency(), 12 * kRoundTripTime);
}

}  // namespace
}  // namespace pullwire::sim
