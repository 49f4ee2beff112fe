// Gateways get their group's member list, and report their outboxes. See docs/fleet.md.
#include <gmock/gmock.h>

#include "lab/load/names.hpp"
#include "sender/connection/connection_group.hpp"
#include "store/fleet/fleet_reports.hpp"
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

constexpr std::uint32_t kLaneCount = 8;
constexpr std::uint32_t kMemberCount = 3;

class FleetTest : public WorldTest {
 protected:
  FleetTest() {
    config_.scenario.durable = true;
    config_.scenario.aggregators = {.count = kMemberCount, .group = true, .lane_count = kLaneCount};
    config_.receipt_mode = ReceiptMode::transaction;
    config_.has_one_database = true;
  }

  void start_gateways(std::size_t count, double loss = 0) {
    lab::PathSpec path = make_path(40ms, 100);
    path.loss = loss;
    path.reorder = loss;
    path.duplicate = loss;
    add_gateways(count, {path});
    world_.emplace(config_);
    for (std::uint32_t index = 0; index < kMemberCount; ++index) {
      ASSERT_TRUE(add_group_member(
          get_store(), lab::kGroupName,
          {lab::get_aggregator_name(index), {to_string(make_receiver_address(index, false))}}));
    }
    world_->run_for(10s);
  }

  ApplicationStore& get_store() { return *world_->get_store(0); }

  /// Adds a draining member with 8 addresses, which gets no lane.
  void add_spare_member(std::uint32_t index) {
    GroupMember member{fmt::format("spare-{}.aggregators.example", index), {}, 0};
    for (int host = 0; host < 8; ++host) {
      member.addresses.push_back(fmt::format("h{}.spare-{}.test:7400", host, index));
    }
    ASSERT_TRUE(add_group_member(get_store(), lab::kGroupName, member));
  }

  void expect_current_lists() {
    const auto statuses = list_group_members(get_store());
    std::vector<GroupMember> members;
    for (const MemberStatus& status : *statuses) {
      if (status.group_name == lab::kGroupName) {
        members.push_back(status.member);
      }
    }
    for (ObservedSender& sender : world_->get_senders()) {
      const LaneSet& lanes = *sender.get_host().get_core().get_group(0).get_lanes();
      EXPECT_TRUE(lanes.get_member_list().members == members);
    }
  }

  /// Returns the IP bytes that the members send to gateway 0 within `duration`.
  std::uint64_t measure_received_bytes(Duration duration) {
    lab::Network& network = world_->get_environment().get_fabric().get_network();
    const auto& counters = network.get_access_link(0, 0, lab::Direction::down).get_counters();
    const std::uint64_t initial_count = counters.bytes;
    world_->run_for(duration);
    return counters.bytes - initial_count;
  }

  std::vector<GatewayStatus> list_statuses() {
    return *read_gateways(get_store(), get_sender().get_host().read_true_wall_clock());
  }
};

TEST_F(FleetTest, ALargeListArrivesDespiteLossAndFurtherChanges) {
  start_gateways(8, 0.1);
  for (std::uint32_t index = 0; index < 64; ++index) {
    add_spare_member(index);
    world_->run_for(70ms);
  }
  world_->run_for(20s);
  expect_current_lists();
}

TEST_F(FleetTest, AListIsSentOnlyWhileTheGatewayLacksIt) {
  constexpr std::uint64_t kListSize = 12'000;
  start_gateways(1);
  for (std::uint32_t index = 0; index < 64; ++index) {
    add_spare_member(index);
  }
  EXPECT_GT(measure_received_bytes(2s), kListSize);
  expect_current_lists();
  ASSERT_TRUE(add_group_member(get_store(), "other", {"a", {"192.0.2.1:1"}}));
  EXPECT_LT(measure_received_bytes(10s), kListSize / 4);
  world_->kill_sender(0);
  world_->start_sender(0);
  EXPECT_LT(measure_received_bytes(5s), kListSize);
}

TEST_F(FleetTest, AMemberWhoseAddressHasNoHostCostsNoMessage) {
  config_.deployment.uses_tcp = true;
  start_gateways(2);
  ASSERT_TRUE(add_group_member(get_store(), lab::kGroupName, {"absent", {"192.0.2.1:7400"}, 1000}));
  world_->run_for(10s);
  send_messages(0, 20, 1000);
  expect_all_delivered_once(10s);
}

TEST_F(FleetTest, AnAttachBringsTheListOfThatMoment) {
  start_gateways(1);
  world_->close_sender(0);
  world_->run_for(5s);
  const auto connect_count = get_sender().get_event_count(EventKind::connected);
  world_->start_sender(0);
  while (std::ranges::none_of(world_->get_receivers(), [](ObservedReceiver& receiver) {
    return receiver.get_host().has_waiting_attach();
  })) {
    world_->run_for(10us);
  }
  add_spare_member(0);
  while (get_sender().get_event_count(EventKind::connected) == connect_count) {
    world_->run_for(1ms);
  }
  expect_current_lists();
}

TEST_F(FleetTest, OneReportCoversTheConnectionsAtAllMembers) {
  config_.scenario.aggregators.lane_count = 0;
  start_gateways(2);
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    receiver.get_host().access_core().set_paused(true);
  }
  world_->run_for(1s);
  const WallTime acceptance_time = get_sender().get_host().read_true_wall_clock();
  for (std::uint32_t index = 0; index < kMemberCount; ++index) {
    get_sender(1).send_message({.size = 1000, .aggregator = index});
    world_->run_for(1s);
  }
  get_sender(1).get_host().set_wall_clock_error(-5h);
  world_->run_for(20s);
  const std::vector<GatewayStatus> statuses = list_statuses();
  ASSERT_EQ(statuses.size(), 2U);
  EXPECT_EQ(statuses[0].sender_name, make_sender_name(1));
  EXPECT_EQ(statuses[0].pending_messages, kMemberCount);
  EXPECT_EQ(statuses[0].pending_bytes, kMemberCount * 1000);
  EXPECT_EQ(statuses[0].last_stored_tag, get_messages().size() - 1);
  EXPECT_LT(abs(statuses[0].oldest_acceptance_time.value() - acceptance_time), 100ms);
  EXPECT_EQ(statuses[1].pending_messages, 0U);

  for (ObservedReceiver& receiver : world_->get_receivers()) {
    receiver.get_host().access_core().set_paused(false);
  }
  world_->run_for(20s);
  EXPECT_EQ(list_statuses().front().lag, 0s);
}

TEST_F(FleetTest, OnlyGatewaysThatHaveEndedAreOffline) {
  start_gateways(3, 0.02);
  world_->kill_sender(1);
  world_->run_for(1min);
  world_->close_sender(2);
  // The reports continue at another member.
  const std::string member_name = list_statuses().front().receiver_name;
  world_->kill_receiver(lab::parse_aggregator_name(member_name).value());
  world_->run_for(5min);
  const std::vector<GatewayStatus> statuses = list_statuses();
  ASSERT_EQ(statuses.size(), 3U);
  for (std::uint32_t rank = 0; rank < 3; ++rank) {
    EXPECT_EQ(statuses[rank].sender_name, make_sender_name((rank + 1) % 3));
    EXPECT_EQ(statuses[rank].online, rank == 2);
  }
  EXPECT_NE(statuses[2].receiver_name, member_name);
}

TEST_F(FleetTest, AReportOutlastsAnOutageOfTheStore) {
  start_gateways(1);
  get_store().set_faults({.rollback = 1});
  world_->close_sender(0);
  world_->run_for(5s);
  EXPECT_TRUE(list_statuses().at(0).online);
  get_store().set_faults({});
  world_->run_for(2s);
  EXPECT_FALSE(list_statuses().at(0).online);
}

TEST_F(FleetTest, AReportHasTheLastTagOfARemovedMember) {
  config_.scenario.aggregators.lane_count = 0;
  start_gateways(1);
  for (const std::uint32_t aggregator : {0U, kMemberCount - 1}) {
    get_sender().send_message({.size = 100, .aggregator = aggregator});
    world_->run_for(2s);
  }
  world_->kill_sender(0);
  get_sender().get_host().remove_last_member();
  world_->start_sender(0);
  world_->run_for(30s);
  EXPECT_EQ(list_statuses().at(0).last_stored_tag, 1U);
}

}  // namespace
}  // namespace pullwire::sim
