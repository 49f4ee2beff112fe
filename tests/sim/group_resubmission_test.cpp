// A reverted sender resubmits a message on another connection before the original's has attached.
#include "lab/load/names.hpp"
#include "sender/connection/group_routing.hpp"
#include "tests/sim/group_deployment.hpp"

namespace pullwire::sim {
namespace {

using testing::ElementsAre;

constexpr std::uint64_t kOriginalTag = 100;
/// It is above the tags that a receiver reserves ahead.
constexpr std::uint64_t kNewTag = 1'000'000;

lab::Scenario make_scenario(const lab::AggregatorSpec& aggregators, std::uint64_t seed = 1) {
  lab::Scenario scenario{
      .durable = true, .aggregators = aggregators, .gateways = {{.paths = {make_path(20ms, 100)}}}};
  scenario.seed = seed;
  return scenario;
}

/// `snapshot` replays `run` up to the time of the snapshot.
struct RevertedGateway {
  explicit RevertedGateway(const lab::Scenario& scenario, bool has_urgent_lane = false)
      : snapshot(scenario), run(scenario) {
    for (GroupDeployment* deployment : {&snapshot, &run}) {
      deployment->run_for(1s);
      deployment->send_message(0, 1);
      deployment->send_message(0, 2, has_urgent_lane ? Priority::high : Priority::normal);
      deployment->run_for(1s);
    }
  }

  /// The clock continues `clock_skew` after that of the snapshot.
  void revert_sender(Duration clock_skew = {}) {
    run.environment.record_greedy_sender();
    run.sender.resume_snapshot(snapshot.sender, clock_skew);
  }
  void restart_member(std::uint32_t index) {
    run.members[index].host.kill_process();
    PW_CHECK(run.members[index].host.start_process());
  }
  /// Delays the packets of a member, or drops them if `delay` is empty.
  void delay_member(std::uint32_t index, std::optional<Duration> delay) {
    run.environment.get_fabric().set_filter(
        [index, delay](const Flow& flow) { return flow.receiver == index ? delay : Duration(); });
  }
  void wait_for_disconnect() {
    for (int count = 0; count < 1000 && run.sender_events[EventKind::disconnected] == 0; ++count) {
      run.run_for(1ms);
    }
    ASSERT_NE(run.sender_events[EventKind::disconnected], 0U);
  }
  /// Requires that the flags end after at most five further messages.
  void expect_recovery() {
    run.environment.get_fabric().set_filter({});
    run.run_for(30s);
    // After a stop of the sender's clock, a receiver flags until it has a prompt ack of an outcome.
    for (std::uint64_t tag = kNewTag; tag <= kNewTag + 5; ++tag) {
      run.send_message(0, tag);
      run.run_for(30ms);
    }
    run.run_for(1s);
    EXPECT_THAT(run.flags[kNewTag + 5], ElementsAre(false));
    EXPECT_EQ(run.environment.get_violation(), std::nullopt);
  }

  GroupDeployment snapshot;
  GroupDeployment run;
};

const lab::AggregatorSpec kTwoMembers{.count = 2, .group = true};

TEST(GroupResubmissionTest, HeldConnectionFlagsOnlyTheResubmission) {
  RevertedGateway gateway(make_scenario(kTwoMembers));
  GroupDeployment& run = gateway.run;
  run.send_message(0, 3);
  run.send_message(1, kOriginalTag);
  run.run_for(100ms);
  gateway.revert_sender(100ms);
  gateway.delay_member(1, 150ms);
  run.send_message(0, 4);
  gateway.wait_for_disconnect();
  run.run_for(600ms);
  run.send_message(0, kOriginalTag);
  run.send_message(0, kNewTag - 1);
  run.run_for(5s);
  EXPECT_THAT(run.flags[kOriginalTag], ElementsAre(false, true));
  EXPECT_THAT(run.flags[kNewTag - 1], ElementsAre(false));
  gateway.expect_recovery();
}

TEST(GroupResubmissionTest, NewSessionHoldsItsConnections) {
  for (Duration delay{}; delay < 200ms; delay += 5ms) {
    RevertedGateway gateway(make_scenario({.group = true, .lane_count = 2}));
    GroupDeployment& run = gateway.run;
    // The snapshot lacks the urgent lane, so that lane attaches after the others.
    run.send_message(0, kOriginalTag, Priority::high);
    run.run_for(100ms);
    gateway.restart_member(0);
    gateway.revert_sender(100ms);
    run.send_message(0, 3);
    gateway.wait_for_disconnect();
    run.run_for(delay);
    run.send_message(0, kOriginalTag);
    run.send_message(1, kOriginalTag);
    run.run_for(5s);
    EXPECT_THAT(run.flags[kOriginalTag], ElementsAre(testing::_, true, true))
        << to_seconds(delay) << " s";
  }
}

TEST(GroupResubmissionTest, SessionWithoutAPacketOfTheDiscardedRunShowsTheLostTime) {
  RevertedGateway gateway(make_scenario(kTwoMembers));
  GroupDeployment& run = gateway.run;
  gateway.delay_member(0, std::nullopt);
  run.send_message(1, kOriginalTag);
  run.run_for(1s);
  gateway.revert_sender();
  gateway.delay_member(1, 150ms);
  // Its acknowledged outcome ends the flags that the receiver sets for the stopped clock.
  run.send_message(0, 3);
  run.run_for(100ms);
  run.send_message(0, kOriginalTag);
  run.run_for(5s);
  EXPECT_THAT(run.flags[kOriginalTag], ElementsAre(false, true));
  gateway.expect_recovery();
}

TEST(GroupResubmissionTest, RevertThatAnotherSessionShowsHoldsATransmittingConnection) {
  RevertedGateway gateway(make_scenario(kTwoMembers));
  GroupDeployment& run = gateway.run;
  run.send_message(1, kOriginalTag);
  run.run_for(100ms);
  gateway.revert_sender(100ms);
  gateway.delay_member(1, 50ms);
  run.send_message(1, 3);
  gateway.wait_for_disconnect();
  run.send_message(0, kOriginalTag);
  run.run_for(5s);
  EXPECT_THAT(run.flags[kOriginalTag], ElementsAre(false, true));
  gateway.expect_recovery();
}

TEST(GroupResubmissionTest, OverdueTimerHoldsTheGroup) {
  RevertedGateway gateway(make_scenario(kTwoMembers));
  GroupDeployment& run = gateway.run;
  run.send_message(1, kOriginalTag);
  run.run_for(100ms);
  run.sender.kill_process();
  run.run_for(8s);
  gateway.revert_sender(8100ms);
  gateway.delay_member(1, 150ms);
  run.run_for(100ms);
  run.send_message(0, kOriginalTag);
  run.run_for(5s);
  EXPECT_THAT(run.flags[kOriginalTag], ElementsAre(false, true));
  gateway.expect_recovery();
}

TEST(GroupResubmissionTest, HoldDoesNotWaitAgainForAVerifiedConnection) {
  lab::AggregatorSpec aggregators = kTwoMembers;
  aggregators.count = 3;
  GroupDeployment run(make_scenario(aggregators));
  run.environment.get_fabric().set_filter(
      [](const Flow& flow) { return std::optional<Duration>(flow.receiver == 2 ? 100ms : 0ms); });
  run.run_for(20s);
  // The overdue timer starts a hold, which the distant member is the last to end.
  run.sender.get_process().pause();
  run.run_for(1s);
  run.sender.get_process().resume();
  run.run_for(50ms);
  run.send_message(0, kOriginalTag);
  // The connection of member 1 then waits for its attach.
  run.members[0].host.pause_store();
  run.members[2].host.pause_store();
  run.members[1].host.begin_drain();
  run.run_for(100ms);
  ASSERT_EQ(run.sender_events[EventKind::disconnected], 1U);
  EXPECT_EQ(run.members[0].host.collect_statistics().unconsumed_bytes, 0U);
  run.run_for(300ms);
  EXPECT_NE(run.members[0].host.collect_statistics().unconsumed_bytes, 0U);
}

TEST(GroupResubmissionTest, RevertBetweenTwoKeepAlivesHoldsTheGroup) {
  for (Duration idle_time = 20s; idle_time < 30s; idle_time += 1s) {
    RevertedGateway gateway(make_scenario(kTwoMembers));
    GroupDeployment& run = gateway.run;
    gateway.snapshot.run_for(idle_time);
    run.run_for(idle_time);
    run.send_message(1, kOriginalTag);
    run.run_for(700ms);
    gateway.revert_sender(700ms);
    run.send_message(0, kOriginalTag);
    run.run_for(5s);
    EXPECT_THAT(run.flags[kOriginalTag], ElementsAre(false, true)) << to_seconds(idle_time) << " s";
  }
}

TEST(GroupResubmissionTest, HoldEndsWithFlagsIfAConnectionCannotAttach) {
  constexpr std::uint32_t kMemberCount = kMaxStandbyCount + 2;
  Membership hashes;
  for (std::uint32_t index = 0; index < kMemberCount; ++index) {
    hashes.push_back(hash_name(lab::get_aggregator_name(index)));
  }
  // This member is no standby of connection 0, and the only one that remains reachable.
  const auto reachable_index = static_cast<std::uint32_t>(
      rank_standbys(hashes, hash_name(make_sender_name(0)), hashes[0]).back());
  RevertedGateway gateway(make_scenario({.count = kMemberCount, .group = true}));
  GroupDeployment& run = gateway.run;
  run.send_message(0, kOriginalTag);
  run.run_for(1s);
  gateway.revert_sender();
  run.environment.get_fabric().set_filter([reachable_index](const Flow& flow) {
    return flow.receiver == reachable_index ? std::optional(Duration()) : std::nullopt;
  });
  for (std::uint64_t tag = 1000; tag < 1200; ++tag) {
    run.send_message(reachable_index, tag);
    run.run_for(30ms);
  }
  run.send_message(reachable_index, kOriginalTag);
  run.run_for(1s);
  EXPECT_THAT(run.flags[kOriginalTag], ElementsAre(false, true));
  gateway.expect_recovery();
}

TEST(GroupResubmissionTest, RestartOfAMemberFlagsNoNewMessage) {
  GroupDeployment run(make_scenario(kTwoMembers));
  run.run_for(2s);
  run.members[0].host.begin_drain();
  run.run_for(100ms);
  ASSERT_TRUE(run.members[0].host.start_process());
  for (std::uint64_t tag = 1; tag <= 500; ++tag) {
    run.send_message(1, tag);
    run.run_for(20ms);
  }
  run.run_for(1s);
  for (std::uint64_t tag = 1; tag <= 500; ++tag) {
    ASSERT_THAT(run.flags[tag], ElementsAre(false)) << "tag " << tag;
  }
}

/// Each seed draws the topology, the connections of the original and of the resubmission, the
/// faults and all times.
void check_random_revert(std::uint64_t seed) {
  SeededSource random(seed, {0});
  const auto aggregators =
      random.draw_choice<lab::AggregatorSpec>({{},
                                               {.count = 3, .group = true},
                                               {.group = true, .lane_count = 4},
                                               {.count = 3, .group = true, .lane_count = 4}});
  RevertedGateway gateway(make_scenario(aggregators, seed), random.draw_chance(0.5));
  GroupDeployment& run = gateway.run;
  const auto draw_index = [&](std::uint32_t count) {
    return random.draw_value<std::uint32_t>() % count;
  };
  const auto send_message = [&](std::uint64_t tag) {
    run.send_message(draw_index(std::max(aggregators.count, aggregators.lane_count)), tag,
                     random.draw_chance(0.3) ? Priority::high : Priority::normal);
  };
  constexpr std::uint64_t kMessageCount = 12;
  for (std::uint64_t tag = kOriginalTag; tag < kOriginalTag + kMessageCount; ++tag) {
    send_message(tag);
    run.run_for(50ms);
  }
  run.run_for(random.draw_choice<Duration>({100ms, 2s, 30s}));
  const std::uint32_t failed_index = draw_index(aggregators.count);
  if (random.draw_chance(0.3)) {
    gateway.restart_member(failed_index);
  } else if (aggregators.count > 1 && random.draw_chance(0.3)) {
    run.members[failed_index].host.kill_process();
  }
  const bool keeps_clock = random.draw_chance(0.5);
  gateway.revert_sender(keeps_clock ? run.sender.read_clock() - gateway.snapshot.sender.read_clock()
                                    : Duration());
  gateway.delay_member(draw_index(aggregators.count), random.draw_duration({}, 200ms));
  const Duration max_interval = random.draw_choice<Duration>({10ms, 100ms, 500ms});
  for (std::uint64_t tag = kOriginalTag; tag < kOriginalTag + kMessageCount; ++tag) {
    send_message(tag);
    run.run_for(random.draw_duration({}, max_interval));
  }
  gateway.expect_recovery();
  for (std::uint64_t tag = kOriginalTag; tag < kOriginalTag + kMessageCount; ++tag) {
    const std::vector<bool>& flags = run.flags[tag];
    ASSERT_FALSE(flags.empty()) << "tag " << tag;
    EXPECT_EQ(std::count(flags.begin() + 1, flags.end(), false), 0) << "tag " << tag;
  }
}

TEST(GroupResubmissionTest, RandomRevertsFlagEveryRepeat) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    check_random_revert(seed);
  }
}

}  // namespace
}  // namespace pullwire::sim
