// A group uses one receipt store, although a member has another.
#include <ranges>

#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class GroupStoreSimulation : public WorldTest {
 protected:
  static constexpr std::uint32_t kForeignIndex = 2;

  GroupStoreSimulation() {
    add_gateways(1, {make_path(20ms, 100)});
    config_.scenario.durable = true;
    config_.scenario.aggregators.count = 3;
    config_.scenario.aggregators.group = true;
    config_.receipt_mode = ReceiptMode::transaction;
    config_.has_one_database = true;
    config_.foreign_store_receiver = kForeignIndex;
  }

  /// Starts the world so that every member accepts an attach, and the foreign one replies last.
  void start_with_late_foreign_reply() {
    world_.emplace(config_);
    const auto has_attach = [](ObservedReceiver& receiver) {
      return receiver.get_host().has_waiting_attach();
    };
    std::deque<ObservedReceiver>& receivers = world_->get_receivers();
    while (!std::ranges::all_of(receivers, has_attach) && get_elapsed() < 1s) {
      world_->run_for(10us);
      for (ObservedReceiver& receiver : receivers | std::views::filter(has_attach)) {
        receiver.get_host().pause_store();
      }
    }
    for (ObservedReceiver& receiver : receivers) {
      receiver.get_host().resume_store();
      world_->run_for(30ms);
    }
    world_->run_for(1s);
  }

  void send_on_every_connection() {
    for (std::uint32_t index = 0; index < config_.scenario.aggregators.count; ++index) {
      get_sender().send_message({.size = 100, .aggregator = index});
    }
  }
};

TEST_F(GroupStoreSimulation, NewOutboxKeepsTheStoreOfTheFirstReply) {
  start_with_late_foreign_reply();
  // Its attach had no store id to require.
  ASSERT_NE(get_receiver(kForeignIndex).get_event_count(EventKind::connected), 0U);
  send_on_every_connection();
  expect_all_delivered_once(10s);
}

TEST_F(GroupStoreSimulation, RestartedSenderWaitsForTheSilentMembersThatHaveItsStore) {
  // With increasing tags, the group would wait for the replies of all its connections.
  config_.has_increasing_tags = false;
  config_.host_model.disk_delay = {20ms, 20ms};
  world_.emplace(config_);
  world_->kill_receiver(kForeignIndex);
  // The outbox must have the store's id as soon as a message can be transmitted.
  while (get_sender().get_event_count(EventKind::connected) == 0 && get_elapsed() < 10s) {
    world_->run_for(1ms);
  }
  world_->kill_sender(0);
  world_->kill_receiver(0);
  world_->kill_receiver(1);
  world_->start_receiver(kForeignIndex);
  world_->start_sender(0);
  world_->run_for(1s);
  send_on_every_connection();
  world_->run_for(60s);
  EXPECT_EQ(count_delivered(), 0U);
  world_->start_receiver(1);
  expect_all_delivered_once(30s);
}

}  // namespace
}  // namespace pullwire::sim
