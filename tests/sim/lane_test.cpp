// Lanes follow the member list of their group. docs/contributors/lanes.md has the rules.
#include <gmock/gmock.h>

#include "lab/load/names.hpp"
#include "pullwire/fleet.hpp"
#include "sender/connection/connection_group.hpp"
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

using testing::Contains;
using testing::Each;
using testing::Ne;
using testing::SizeIs;

constexpr std::uint32_t kLaneCount = 8;
constexpr std::uint32_t kMemberCount = 5;

/// Member 0 is the only seed.
class LaneTest : public WorldTest {
 protected:
  LaneTest() {
    add_gateways(1, {make_path(20ms, 1000)});
    config_.scenario.durable = true;
    config_.scenario.aggregators = {
        .count = kMemberCount, .group = true, .lane_count = kLaneCount, .seed_member_count = 1};
    config_.receipt_mode = ReceiptMode::transaction;
    config_.has_one_database = true;
  }

  void start_with_members(std::initializer_list<std::uint32_t> indexes) {
    world_.emplace(config_);
    for (const std::uint32_t index : indexes) {
      add_member(index);
    }
    world_->run_for(10s);
  }

  ApplicationStore& get_store() { return *world_->get_store(0); }

  void add_member(std::uint32_t index) {
    ASSERT_TRUE(add_group_member(
        get_store(), lab::kGroupName,
        {lab::get_aggregator_name(index), {to_string(make_receiver_address(index, false))}}));
  }

  void add_absent_members(int count) {
    // The receiver at this address has another name.
    for (int index = 0; index < count; ++index) {
      ASSERT_TRUE(add_group_member(get_store(), lab::kGroupName,
                                   {"absent-" + std::to_string(index),
                                    {to_string(make_receiver_address(0, false))},
                                    kMaxMemberWeight}));
    }
  }

  void remove_member(std::uint32_t index) {
    ASSERT_TRUE(remove_group_member(get_store(), lab::kGroupName, lab::get_aggregator_name(index)));
  }

  /// Returns the member of each lane, or kMemberCount for a lane without one.
  std::vector<std::uint32_t> list_owners(std::size_t sender = 0) {
    const SenderHost& host = get_sender(sender).get_host();
    std::vector<std::uint32_t> owners;
    for (const ConnectionStatistics& lane :
         host.get_core().get_statistics(host.read_clock()).connections) {
      owners.push_back(lab::parse_aggregator_name(lane.receiver_name).value_or(kMemberCount));
    }
    return owners;
  }

  std::set<std::uint32_t> collect_owners(std::size_t sender = 0) {
    const std::vector<std::uint32_t> owners = list_owners(sender);
    return {owners.begin(), owners.end()};
  }

  const LaneSet& get_lanes() {
    return *get_sender().get_host().get_core().get_group(0).get_lanes();
  }

  std::uint64_t sum_statistics(std::uint64_t ReceiverStatistics::*field) {
    std::uint64_t sum = 0;
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      if (receiver.get_host().get_process().is_alive()) {
        sum += receiver.get_host().collect_statistics().*field;
      }
    }
    return sum;
  }
  std::uint64_t count_sessions() { return sum_statistics(&ReceiverStatistics::connection_count); }
  std::uint64_t count_handshakes() { return sum_statistics(&ReceiverStatistics::handshakes); }

  /// Sends one message on each lane every 100 ms.
  void run_load(Duration duration, std::uint32_t size = 1000) {
    for (Duration time{}; time < duration; time += 100ms) {
      for (std::uint32_t lane = 0; lane < kLaneCount; ++lane) {
        get_sender().send_message({.size = size, .aggregator = lane});
      }
      world_->run_for(100ms);
    }
  }

  /// Raises the width to `kLaneCount`, on links of 100 Mbit/s.
  void spread_lanes() {
    run_load(5s, 4000);
    ASSERT_EQ(get_lanes().get_width(), kLaneCount);
    ASSERT_GT(collect_owners().size(), 1U);
  }

  void restart_sender() {
    world_->kill_sender(0);
    world_->start_sender(0);
  }
};

TEST_F(LaneTest, LightLoadNeedsOneOwnerAndOneStandby) {
  start_with_members({1, 2, 3, 4});
  run_load(10s);
  EXPECT_THAT(collect_owners(), SizeIs(1));
  EXPECT_THAT(list_owners(), Each(Ne(0U)));
  EXPECT_EQ(count_sessions(), 2U);
  // The seed, the owner and the standby.
  EXPECT_EQ(count_handshakes(), 3U);
  // Only lane 0 has been at the seed.
  EXPECT_EQ(get_receiver(0).get_event_count(EventKind::connected), 1U);
  expect_all_delivered_once(1s);
}

TEST_F(LaneTest, WidthFollowsTheLoad) {
  config_.scenario.aggregators.link_bits_per_second = 100e6;
  start_with_members({0, 1, 2, 3, 4});
  spread_lanes();
  run_load(10s, 4000);
  EXPECT_EQ(count_sessions(), collect_owners().size());
  world_->run_for(3 * LaneWidth::kShrinkDelay + 1min);
  EXPECT_THAT(collect_owners(), SizeIs(1));
  EXPECT_EQ(count_sessions(), 2U);
  expect_all_delivered_once(1s);
}

TEST_F(LaneTest, RestartedSenderAttachesEachLaneWhereItStays) {
  config_.scenario.aggregators.link_bits_per_second = 100e6;
  start_with_members({0, 1, 2, 3, 4});
  spread_lanes();
  run_load(3s, 4000);
  const std::vector<std::uint32_t> owners = list_owners();
  restart_sender();
  const std::uint32_t detach_count = get_sender().get_event_count(EventKind::disconnected);
  run_load(5s, 4000);
  EXPECT_EQ(list_owners(), owners);
  EXPECT_EQ(get_sender().get_event_count(EventKind::disconnected), detach_count);

  world_->run_for(3 * LaneWidth::kShrinkDelay + 1min);
  restart_sender();
  EXPECT_EQ(get_lanes().get_width(), 1U);
}

TEST_F(LaneTest, IdleLanesOnABackupUplinkLeaveADrainingMemberPastManyThatRefuse) {
  config_.scenario.gateways[0].paths.emplace_back(make_path(60ms, 10)).backup = true;
  add_event(lab::EventKind::cut_path, 11s, 1h);
  start_with_members({1});
  add_absent_members(4);
  add_member(2);
  world_->kill_receiver(2);
  ASSERT_TRUE(drain_group_member(get_store(), lab::kGroupName, lab::get_aggregator_name(1)));
  world_->run_for(2min);
  world_->start_receiver(2);
  world_->run_for(3min);
  EXPECT_THAT(list_owners(), Each(2U));
}

TEST_F(LaneTest, LanesWaitForOneTimeoutAtAMemberWhoseAuthorizeBlocks) {
  start_with_members({0, 1, 2});
  ReceiverHost& preferred = get_receiver(list_owners().front()).get_host();
  preferred.set_authorize_blocked(true);
  restart_sender();
  run_load(100ms);
  expect_all_delivered_once(22s);
  preferred.set_authorize_blocked(false);
}

TEST_F(LaneTest, OverloadOfTheMembersDoesNotWiden) {
  config_.scenario.aggregators.link_bits_per_second = 8000e6;
  lab::Event& event = add_event(lab::EventKind::set_link, 14s, 3s);
  event.aggregators = {0, 1};
  event.bits_per_second = 4e6;
  add_gateways(15, {make_path(20ms, 1000)});
  start_with_members({0, 1});
  for (Duration time{}; time < 9s; time += 100ms) {
    for (ObservedSender& sender : world_->get_senders()) {
      sender.send_message({.size = 16'000});
    }
    world_->run_for(100ms);
  }
  for (ObservedSender& sender : world_->get_senders()) {
    EXPECT_EQ(sender.get_host().get_core().get_group(0).get_lanes()->get_width(), 1U);
  }
  expect_all_delivered_once(5s);
}

TEST_F(LaneTest, LanesOfADeadMemberMoveToTheStandbyAndReturn) {
  start_with_members({1, 2, 3, 4});
  const std::uint32_t owner = list_owners().front();
  run_load(1s);
  world_->kill_receiver(owner);
  run_load(10s);
  EXPECT_LT(get_max_latency(), 300ms);
  EXPECT_THAT(collect_owners(), SizeIs(1));
  EXPECT_EQ(count_sessions(), 2U);
  world_->start_receiver(owner);
  run_load(10s);
  EXPECT_THAT(list_owners(), Each(owner));
}

TEST_F(LaneTest, NewMemberGetsLanesAndADrainedOneLosesThem) {
  add_gateways(19, {make_path(20ms, 1000)});
  const auto count_lanes_at = [&](std::uint32_t member) {
    std::ptrdiff_t count = 0;
    for (std::size_t sender = 0; sender < world_->get_senders().size(); ++sender) {
      count += std::ranges::count(list_owners(sender), member);
    }
    return count;
  };
  start_with_members({0, 1});
  add_member(2);
  run_load(4s);
  EXPECT_GE(count_lanes_at(2), 3 * kLaneCount);
  ASSERT_TRUE(drain_group_member(get_store(), lab::kGroupName, lab::get_aggregator_name(0)));
  run_load(4s);
  EXPECT_EQ(count_lanes_at(0), 0);
  expect_all_delivered_once(1s);
}

TEST_F(LaneTest, LaneLeavesADrainingMemberAlthoughItsPreferredOneIsDead) {
  start_with_members({1, 2, 3});
  const std::uint32_t preferred = list_owners().front();
  world_->kill_receiver(preferred);
  run_load(2s);
  const std::uint32_t draining = list_owners().front();
  ASSERT_TRUE(drain_group_member(get_store(), lab::kGroupName, lab::get_aggregator_name(draining)));
  run_load(12s);
  EXPECT_THAT(list_owners(), Each(1 + 2 + 3 - preferred - draining));
  world_->start_receiver(preferred);
}

TEST_F(LaneTest, LaneLeavesADrainingMemberSoonPastManyThatAreDead) {
  start_with_members({1, 2});
  const std::uint32_t draining = list_owners().front();
  world_->kill_receiver(3);
  for (int index = 0; index < 6; ++index) {
    ASSERT_TRUE(add_group_member(get_store(), lab::kGroupName,
                                 {"dead-" + std::to_string(index),
                                  {to_string(make_receiver_address(3, false))},
                                  kMaxMemberWeight}));
  }
  ASSERT_TRUE(drain_group_member(get_store(), lab::kGroupName, lab::get_aggregator_name(draining)));
  run_load(8s);
  EXPECT_THAT(list_owners(), Each(1 + 2 - draining));
  world_->start_receiver(3);
}

TEST_F(LaneTest, LaneLeavesADrainingMemberPastManyThatRefuse) {
  start_with_members({1, 2});
  const std::uint32_t draining = list_owners().front();
  add_absent_members(8);
  ASSERT_TRUE(drain_group_member(get_store(), lab::kGroupName, lab::get_aggregator_name(draining)));
  run_load(20s);
  EXPECT_THAT(list_owners(), Each(1 + 2 - draining));
}

TEST_F(LaneTest, IdleLanesAddNoBytesToABusyOne) {
  const auto measure_bytes = [&](std::uint32_t lane_count) {
    config_.scenario.aggregators.lane_count = lane_count;
    start_with_members({0});
    lab::Network& network = world_->get_environment().get_fabric().get_network();
    const auto count_bytes = [&] {
      return get_offered_bytes(0) +
             network.get_access_link(0, 0, lab::Direction::down).get_counters().bytes;
    };
    const std::uint64_t start_count = count_bytes();
    run_steady_load(5s, 100);
    return count_bytes() - start_count;
  };
  const std::uint64_t single_lane_bytes = measure_bytes(1);
  EXPECT_LT(measure_bytes(kLaneCount), single_lane_bytes * 11 / 10);
}

TEST_F(LaneTest, MoreLanesThanOneStatusHasRoomForAreNotFlagged) {
  constexpr std::uint32_t kManyLaneCount = 32;
  config_.scenario.aggregators.lane_count = kManyLaneCount;
  start_with_members({0, 1});
  for (int round = 0; round < 10; ++round) {
    for (std::uint32_t lane = 0; lane < kManyLaneCount; ++lane) {
      get_sender().send_message({.size = 100, .aggregator = lane});
    }
    world_->run_for(600ms);
  }
  EXPECT_EQ(std::ranges::count(get_messages(), 0U, &MessageHistory::flagged_count),
            10 * kManyLaneCount);
}

TEST_F(LaneTest, ListComesOnlyFromTheOwnerOfLaneZero) {
  config_.scenario.aggregators.link_bits_per_second = 100e6;
  start_with_members({0, 1, 2, 3});
  spread_lanes();
  ReceiverHost& owner = get_receiver(list_owners().front()).get_host();
  owner.pause_store();
  add_member(4);
  world_->run_for(450ms);
  EXPECT_THAT(get_lanes().get_member_list().members, SizeIs(4));
  owner.resume_store();
  world_->run_for(1s);
  EXPECT_THAT(get_lanes().get_member_list().members, SizeIs(5));
}

TEST_F(LaneTest, RestoredListReplacesANewerOne) {
  start_with_members({1});
  const RowMap backup = get_store().take_backup();
  add_member(2);
  remove_member(1);
  world_->run_for(5s);
  ASSERT_THAT(list_owners(), Each(2U));
  world_->restore_database(0, backup);
  world_->run_for(10s);
  EXPECT_THAT(list_owners(), Each(1U));
}

TEST_F(LaneTest, RestartUsesTheStoredListWithoutTheSeed) {
  config_.host_model.log_options.min_checkpoint_offset = 2_KiB;
  start_with_members({1, 2});
  run_load(5s);
  world_->kill_receiver(0);
  restart_sender();
  run_load(1s);
  expect_all_delivered_once(1s);
  world_->start_receiver(0);
}

TEST_F(LaneTest, LanesStayAtTheSeedWhileNoListedMemberWorks) {
  start_with_members({1, 2, 3, 4});
  for (std::uint32_t index = 1; index < kMemberCount; ++index) {
    world_->kill_receiver(index);
  }
  run_load(5s);
  ASSERT_THAT(list_owners(), Each(0U));
  const std::uint32_t detach_count = get_sender().get_event_count(EventKind::disconnected);
  run_load(30s);
  EXPECT_EQ(get_sender().get_event_count(EventKind::disconnected), detach_count);
  for (std::uint32_t index = 1; index < kMemberCount; ++index) {
    world_->start_receiver(index);
  }
  world_->run_for(10s);
  EXPECT_THAT(list_owners(), Each(Ne(0U)));
}

TEST_F(LaneTest, LanesStayAtAnUnlistedMemberWhileNoCandidateWorks) {
  start_with_members({1});
  world_->kill_receiver(0);
  remove_member(1);
  run_load(30s);
  EXPECT_THAT(list_owners(), Each(1U));
  expect_all_delivered_once(1s);
  world_->start_receiver(0);
  world_->run_for(10s);
  EXPECT_THAT(list_owners(), Each(0U));
}

TEST_F(LaneTest, LanesOfADeadMemberMoveToTheUnlistedOwnerOfOtherLanes) {
  config_.scenario.aggregators.link_bits_per_second = 100e6;
  start_with_members({1, 2});
  spread_lanes();
  const std::uint32_t dead = list_owners().front();
  const std::uint32_t survivor = 1 + 2 - dead;
  world_->kill_receiver(0);
  remove_member(1);
  remove_member(2);
  run_load(3s);
  world_->kill_receiver(dead);
  run_load(3s);
  EXPECT_THAT(list_owners(), Each(survivor));
  EXPECT_LT(get_max_latency(), 300ms);

  // Without lanes, it is no candidate and no standby.
  world_->start_receiver(0);
  world_->start_receiver(dead);
  world_->run_for(20s);
  EXPECT_THAT(list_owners(), Each(0U));
  EXPECT_EQ(count_sessions(), 1U);
  expect_all_delivered_once(1s);
}

TEST_F(LaneTest, MessageOfADeferredLaneLetsLaneZeroRetryOnABackupUplink) {
  config_.scenario.gateways[0].paths[0].backup = true;
  world_.emplace(config_);
  // The refused handshakes use up the idle budget.
  get_store().set_faults({.refusal = 1});
  world_->run_for(30s);
  get_store().set_faults({});
  get_sender().send_message({.size = 1000, .aggregator = 1});
  expect_all_delivered_once(10s);
}

TEST_F(LaneTest, WaitingMessageLetsTheStandbySessionRetryOnABackupUplink) {
  config_.scenario.gateways[0].paths.emplace_back(make_path(60ms, 10)).backup = true;
  add_event(lab::EventKind::cut_path, 11s, 10min);
  start_with_members({0, 1, 2});
  const std::uint32_t preferred = list_owners().front();
  for (const std::uint32_t index : {0U, 1U, 2U}) {
    world_->kill_receiver(index);
  }
  get_sender().send_message({.size = 1000});
  world_->run_for(1min);
  world_->start_receiver((preferred + 1) % 3);
  expect_all_delivered_once(20s);
  world_->start_receiver((preferred + 2) % 3);
  world_->start_receiver(preferred);
}

TEST_F(LaneTest, PreferredMemberWithAnotherStoreGetsNoAttach) {
  config_.foreign_store_receiver = 1;
  start_with_members({1});
  restart_sender();
  run_load(5s);
  EXPECT_THAT(list_owners(), Each(0U));
  EXPECT_EQ(get_receiver(1).get_event_count(EventKind::connected), 0U);
  EXPECT_NE(get_sender().get_event_count(EventKind::connect_failed), 0U);
  expect_all_delivered_once(1s);
}

TEST_F(LaneTest, OutageOfTheDatabaseOpensNoSession) {
  start_with_members({0, 1, 2, 3, 4});
  const std::uint64_t handshake_count = count_handshakes();
  const std::vector<std::uint32_t> owners = list_owners();
  get_store().set_faults({.refusal = 1});
  run_load(3s);
  get_store().set_faults({});
  run_load(5s);
  EXPECT_EQ(count_handshakes(), handshake_count);
  EXPECT_EQ(list_owners(), owners);
}

TEST_F(LaneTest, LanesFindTheOnlyMemberThatReachesTheDatabase) {
  start_with_members({1, 2, 3, 4});
  for (std::uint32_t index = 1; index < kMemberCount; ++index) {
    get_receiver(index).get_host().pause_store();
  }
  run_load(30s);
  EXPECT_THAT(list_owners(), Each(0U));
  for (std::uint32_t index = 1; index < kMemberCount; ++index) {
    get_receiver(index).get_host().resume_store();
  }
}

TEST_F(LaneTest, LanesAreAtTheirMemberSoonAfterAnOutageOfTheUplink) {
  add_event(lab::EventKind::cut_path, 11s, 20s);
  start_with_members({0, 1, 2, 3, 4});
  const std::vector<std::uint32_t> owners = list_owners();
  run_load(22s);
  EXPECT_THAT(list_owners(), testing::Not(Contains(kMemberCount)));
  run_load(10s);
  EXPECT_EQ(list_owners(), owners);
  EXPECT_EQ(count_delivered(), get_messages().size());
}

}  // namespace
}  // namespace pullwire::sim
