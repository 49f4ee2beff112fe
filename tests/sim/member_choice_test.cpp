// Which member serves the connections of many gateways while members are slow or pause.
#include <random>

#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

constexpr std::uint32_t kGatewayCount = 12;
constexpr std::uint32_t kMemberCount = 3;

class MemberChoiceTest : public WorldTest {
 protected:
  MemberChoiceTest() {
    add_gateways(kGatewayCount, {make_path(20ms, 100)});
    config_.scenario.aggregators.count = kMemberCount;
    config_.scenario.aggregators.group = true;
    config_.receipt_mode = ReceiptMode::transaction;
    config_.has_one_database = true;
  }

  /// Sends on connections that are drawn at random, each at a mean `interval`.
  void run_load(Duration duration, Duration interval, std::uint32_t size = 2_KiB) {
    const std::uint32_t member_count = config_.scenario.aggregators.count;
    const Duration step = interval / (kGatewayCount * member_count);
    for (Duration time{}; time < duration; time += step) {
      ObservedSender& sender = get_sender(random_() % kGatewayCount);
      sender.send_message(
          {.size = size, .aggregator = static_cast<std::uint32_t>(random_() % member_count)});
      world_->run_for(step);
    }
  }

  /// Pauses member 0 for `pause`, and lets it run for the rest of a second.
  void run_load_with_pause(Duration pause) {
    get_receiver().get_host().get_process().pause();
    run_load(pause, 200ms);
    get_receiver().get_host().get_process().resume();
    run_load(1s - pause, 200ms);
  }

  void set_link_rate(Duration at, Duration length, double mbit) {
    lab::Event& event = add_event(lab::EventKind::set_link, at, length);
    event.aggregators = {0};
    event.bits_per_second = mbit * 1e6;
  }

  std::uint32_t count_moves() {
    std::uint32_t count = 0;
    for (ObservedSender& sender : world_->get_senders()) {
      count += sender.get_event_count(EventKind::disconnected);
    }
    return count;
  }

  /// Returns the latency that `fraction` of the messages from `first_index` on do not exceed.
  Duration get_latency_quantile(std::size_t first_index, double fraction) const {
    std::vector<Duration> latencies;
    for (const MessageHistory& message : std::span(get_messages()).subspan(first_index)) {
      latencies.push_back(message.outcome_time.value_or(1h) - message.accept_time);
    }
    std::ranges::sort(latencies);
    return latencies.at(
        static_cast<std::size_t>(fraction * static_cast<double>(latencies.size() - 1)));
  }

  std::size_t count_connections(std::size_t member) {
    return get_receiver(member).get_host().collect_statistics(true).connections.size();
  }

  std::mt19937 random_{1};  // NOLINT(cert-msc32-c, cert-msc51-cpp): tests are seeded.
};

TEST_F(MemberChoiceTest, MemberWithADegradedLinkLosesItsLoadAndGetsItBack) {
  config_.scenario.aggregators.link_bits_per_second = 40e6;
  config_.scenario.aggregators.link_buffer_bytes = 128_KiB;
  set_link_rate(3s, 8s, 4);
  start_world();
  run_load(4s, 100ms, 16_KiB);
  const std::size_t first_index = get_messages().size();
  run_load(6s, 100ms, 16_KiB);
  world_->finish_work(30s);
  EXPECT_LT(get_max_latency(), 3s);
  EXPECT_LT(get_latency_quantile(first_index, 0.9), 200ms);
  // A connection may try one return.
  EXPECT_LE(count_moves(), 3 * kGatewayCount);
  run_load(40s, 1s);
  EXPECT_EQ(count_connections(0), kGatewayCount);
}

TEST_F(MemberChoiceTest, MemberWithASlowApplicationLosesConnectionsWhoseOwnWaitIsShort) {
  start_world();
  get_receiver().access_behavior().hold_time = {300ms, 300ms};
  run_load(2s, 200ms);
  const std::size_t first_index = get_messages().size();
  run_load(4s, 200ms);
  world_->finish_work(5s);
  EXPECT_LT(get_latency_quantile(first_index, 0.9), 200ms);
  EXPECT_LE(count_moves(), kGatewayCount);
}

TEST_F(MemberChoiceTest, FailoverAvoidsAMemberThatTheGatewayHasLeft) {
  start_world();
  get_receiver(1).access_behavior().hold_time = {2s, 2s};
  run_load(3s, 200ms);
  ASSERT_EQ(count_connections(1), 0U);
  const std::uint64_t attach_count = get_receiver(1).get_event_count(EventKind::connected);
  world_->kill_receiver(0);
  run_load(2s, 200ms);
  EXPECT_EQ(count_connections(2), kGatewayCount * kMemberCount);
  EXPECT_EQ(get_receiver(1).get_event_count(EventKind::connected), attach_count);
}

TEST_F(MemberChoiceTest, FailoverFromAFailedStoreAvoidsAMemberThatTheGatewayHasLeft) {
  start_world();
  get_receiver(1).access_behavior().hold_time = {2s, 2s};
  run_load(3s, 200ms);
  ASSERT_EQ(count_connections(1), 0U);
  const std::uint64_t attach_count = get_receiver(1).get_event_count(EventKind::connected);
  get_receiver(0).get_host().pause_store();
  run_load(2s, 200ms);
  EXPECT_EQ(count_connections(2), kGatewayCount * kMemberCount);
  EXPECT_EQ(get_receiver(1).get_event_count(EventKind::connected), attach_count);
  get_receiver(0).get_host().resume_store();
}

TEST_F(MemberChoiceTest, ConnectionsReturnOnlyOnceASlowStoreIsFastAgain) {
  start_world();
  get_receiver().get_host().set_extra_store_delay(1s);
  run_load(6s, 200ms);
  ASSERT_EQ(count_connections(0), 0U);
  const std::uint32_t move_count = count_moves();
  run_load(40s, 1s);
  EXPECT_EQ(count_moves(), move_count);
  get_receiver().get_host().set_extra_store_delay(0s);
  run_load(70s, 2s);
  EXPECT_EQ(count_connections(0), kGatewayCount);
}

TEST_F(MemberChoiceTest, SlowTransactionsAtEveryMemberMoveNothing) {
  start_world();
  for (std::uint32_t member = 0; member < kMemberCount; ++member) {
    ConsumerBehavior& behavior = get_receiver(member).access_behavior();
    behavior.batch_size = 1000;
    behavior.batch_interval = 5s + member * 700ms;
  }
  run_load(8s, 1s);
  const std::uint32_t initial_count = count_moves();
  run_load(60s, 1s);
  world_->finish_work(30s);
  EXPECT_EQ(count_moves(), initial_count);
}

TEST_F(MemberChoiceTest, LoadThatFitsNoMemberDoesNotOscillate) {
  config_.scenario.aggregators.count = 2;
  config_.scenario.aggregators.link_bits_per_second = 20e6;
  config_.scenario.aggregators.link_buffer_bytes = 128_KiB;
  set_link_rate(3s, 40s, 4);
  start_world();
  run_load(42s, 130ms, 16_KiB);
  EXPECT_LE(count_moves(), 4 * kGatewayCount);
}

TEST_F(MemberChoiceTest, OnlyFastMemberDoesNotGetAllConnectionsAtOnce) {
  config_.scenario.aggregators.count = 6;
  start_world();
  for (std::size_t member = 1; member < 6; ++member) {
    get_receiver(member).access_behavior().hold_time = {300ms, 300ms};
  }
  run_load(2s, 200ms);
  EXPECT_GT(count_moves(), 0U);
  EXPECT_LE(count_moves(), kGatewayCount);
  run_load(5s, 200ms);
  EXPECT_GE(count_connections(0), 3 * kGatewayCount);
}

TEST_F(MemberChoiceTest, FullLinksOfUnevenSizesMoveNothing) {
  config_.scenario.aggregators.link_bits_per_second = 8e6;
  config_.scenario.aggregators.link_buffer_bytes = 64_KiB;
  set_link_rate(1s, 30s, 1);
  start_world();
  run_load(5s, 210ms, 16_KiB);
  const std::uint32_t initial_count = count_moves();
  run_load(15s, 210ms, 16_KiB);
  EXPECT_EQ(count_moves(), initial_count);
}

TEST_F(MemberChoiceTest, SlowMemberThatMakesProgressIsDrainedWithoutARepeat) {
  start_world();
  get_receiver().access_behavior().hold_time = {700ms, 800ms};
  run_load(6s, 200ms);
  EXPECT_EQ(count_connections(0), 0U);
  expect_all_delivered_once(5s);
}

TEST_F(MemberChoiceTest, HungMemberLosesItsLoadToBusyOnes) {
  config_.scenario.aggregators.link_bits_per_second = 10e6;
  config_.scenario.aggregators.link_buffer_bytes = 64_KiB;
  start_world();
  run_load(3s, 190ms, 16_KiB);
  get_receiver().access_behavior().is_settling = false;
  run_load(15s, 190ms, 16_KiB);
  EXPECT_EQ(count_connections(0), 0U);
  get_receiver().access_behavior() = {};
}

TEST_F(MemberChoiceTest, MemberThatHangsSoonAfterAnOutageLosesItsLoad) {
  start_world();
  for (const bool is_receiving : {false, true}) {
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      receiver.access_behavior().is_receiving = is_receiving;
    }
    run_load(is_receiving ? 4s : 8s, 200ms);
  }
  get_receiver().access_behavior().is_receiving = false;
  run_load(2s, 200ms);
  EXPECT_EQ(count_connections(0), 0U);
  get_receiver().access_behavior() = {};
}

TEST_F(MemberChoiceTest, RateCapDoesNotHideAHungApplication) {
  start_world();
  for (std::uint32_t sender = 0; sender < kGatewayCount; ++sender) {
    set_policy(sender, {.rate_cap = 100'000'000});
  }
  get_receiver().access_behavior().is_receiving = false;
  run_load(4s, 200ms);
  EXPECT_EQ(count_connections(0), 0U);
  get_receiver().access_behavior() = {};
}

TEST_F(MemberChoiceTest, ReturnTransfersNoMessageTwice) {
  config_.scenario.gateways.assign(kGatewayCount, {.paths = {make_path(20ms, 8)}});
  start_world();
  world_->kill_receiver(0);
  run_load(1s, 200ms);
  const std::uint64_t initial_size = get_offered_bytes(0);
  send_messages(0, 12, 1_MiB);
  world_->start_receiver(0);
  world_->finish_work(30s);
  EXPECT_EQ(count_connections(0), kGatewayCount);
  EXPECT_LT(get_offered_bytes(0) - initial_size, 13'700'000U);
}

TEST_F(MemberChoiceTest, MessageThatHangsEveryApplicationStaysAtTwoMembersThroughReconnects) {
  config_.scenario.aggregators.count = 5;
  start_world();
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    receiver.access_behavior().is_settling = false;
  }
  send_messages(0, 1, 100);
  for (int round = 0; round < 3; ++round) {
    world_->run_for(15s);
    world_->get_store(0)->restart();
  }
  // Each restart ends the ownership, and the same member then hands the message over again.
  EXPECT_EQ(
      std::ranges::count_if(world_->get_receivers(),
                            [](ObservedReceiver& receiver) {
                              return receiver.get_host().collect_statistics().unconsumed_bytes != 0;
                            }),
      2);
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    receiver.access_behavior() = {};
  }
}

TEST_F(MemberChoiceTest, LanesWidenWithOneMoveEachAlthoughTheStartIsUneven) {
  constexpr std::uint32_t kLaneCount = 8;
  config_.scenario.durable = true;
  config_.scenario.aggregators.count = kLaneCount;
  config_.scenario.aggregators.lane_count = kLaneCount;
  config_.scenario.aggregators.link_bits_per_second = 20e6;
  config_.scenario.aggregators.link_buffer_bytes = 128_KiB;
  start_world();
  world_->run_for(3s);
  // Two gateways at one member overload it until they have widened.
  run_load(4s, 100ms, 16_KiB);
  EXPECT_EQ(count_moves(), (kLaneCount - 1) * kGatewayCount);
  for (std::size_t member = 0; member < kLaneCount; ++member) {
    EXPECT_EQ(count_connections(member), kGatewayCount);
  }
}

TEST_F(MemberChoiceTest, MemberWhosePausesGrowIsNotTakenForDead) {
  start_world();
  for (Duration pause = 30ms; pause < 700ms; pause = pause * 5 / 4) {
    run_load_with_pause(pause);
  }
  expect_all_delivered_once(1s);
  EXPECT_EQ(count_moves(), 0U);
}

TEST_F(MemberChoiceTest, ConnectionsSoonReturnToAMemberThatWasFrozen) {
  start_world();
  get_receiver().access_behavior().hold_time = {50ms, 50ms};
  run_load(1s, 50ms);
  get_receiver().get_host().get_process().pause();
  run_load(8s, 200ms);
  get_receiver().get_host().get_process().resume();
  run_load(4s, 200ms);
  EXPECT_EQ(count_connections(0), kGatewayCount);
}

TEST_F(MemberChoiceTest, StartWithSlowHandshakesMovesNothing) {
  start_world();
  for (std::uint32_t index = 0; index < kGatewayCount; ++index) {
    world_->kill_sender(index);
    world_->start_sender(index);
  }
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    receiver.get_host().get_process().pause();
  }
  world_->run_for(700ms);
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    receiver.get_host().get_process().resume();
    world_->run_for(100ms);
  }
  run_load(3s, 200ms);
  for (ObservedSender& sender : world_->get_senders()) {
    EXPECT_EQ(sender.get_event_count(EventKind::failed_over), 0U);
  }
}

TEST_F(MemberChoiceTest, SinglePauseDoesNotDelayALaterFailover) {
  start_world();
  run_load_with_pause(900ms);
  run_load(10s, 200ms);
  ASSERT_EQ(count_connections(0), kGatewayCount);
  const std::size_t first_index = get_messages().size();
  world_->kill_receiver(0);
  run_load(2s, 200ms);
  world_->finish_work(5s);
  EXPECT_LT(get_latency_quantile(first_index, 1), 300ms);
}

}  // namespace
}  // namespace pullwire::sim
