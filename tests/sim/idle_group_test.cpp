// A connection without messages does not follow every stall of its path.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

using IdleGroupTest = WorldTest;

TEST_F(IdleGroupTest, SecondFailoverWaitsForAMessage) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.scenario.aggregators.count = 3;
  config_.scenario.aggregators.group = true;
  config_.receipt_mode = ReceiptMode::transaction;
  config_.has_one_database = true;
  start_world();
  const auto count_disconnects = [&] {
    return get_sender().get_event_count(EventKind::disconnected);
  };
  get_receiver(0).get_host().get_process().pause();
  world_->run_for(6s);
  ASSERT_EQ(count_disconnects(), 1U);
  const std::size_t index = get_receiver(1).get_event_count(EventKind::connected) == 2 ? 1 : 2;
  get_receiver(index).get_host().get_process().pause();
  world_->run_for(7s);
  // Only the member's own connection has left it.
  EXPECT_EQ(count_disconnects(), 2U);
  send_messages(0, 1, 100);
  world_->run_for(1s);
  EXPECT_EQ(count_delivered(), 1U);
  get_receiver(0).get_host().get_process().resume();
  get_receiver(index).get_host().get_process().resume();
}

}  // namespace
}  // namespace pullwire::sim
