// A receiver's periodic tasks skip idle sender names, and still notice what concerns them.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class SleepingSenderTest : public WorldTest {
 protected:
  /// Has more names than one ownership check reads in rotation.
  void start_idle_fleet() {
    add_gateways(kSenderCount, {make_path(20ms, 100)});
    config_.scenario.durable = true;
    config_.deployment.shard_count = 1;
    config_.receipt_mode = ReceiptMode::transaction;
    start_world();
    world_->run_for(30s);
  }

  void send_from_all() {
    for (std::size_t index = 0; index < kSenderCount; ++index) {
      send_messages(index, 1, 100);
    }
  }

  std::size_t count_awake_senders() {
    return get_receiver().get_host().access_core().get_shard(0).count_awake_senders();
  }

  static constexpr std::size_t kSenderCount = 200;
};

TEST_F(SleepingSenderTest, MostIdleNamesSleep) {
  start_idle_fleet();
  EXPECT_LT(count_awake_senders(), kSenderCount / 3);
  send_from_all();
  expect_all_delivered_once(1s);
  EXPECT_EQ(count_awake_senders(), kSenderCount);
  expect_no_reconnect();
}

TEST_F(SleepingSenderTest, ChecksDuringItsSleepSpareAMessageTheFlag) {
  start_idle_fleet();
  send_from_all();
  expect_all_delivered_once(1s);
  EXPECT_EQ(std::ranges::count(get_messages(), 0U, &MessageHistory::flagged_count), kSenderCount);
}

TEST_F(SleepingSenderTest, SessionOfAKilledSenderEndsOnTime) {
  start_idle_fleet();
  world_->kill_sender(7);
  world_->run_for(kReceiverIdleTimeout + 200ms);
  EXPECT_EQ(get_receiver().get_event_count(EventKind::disconnected), 1U);
}

TEST_F(SleepingSenderTest, RestoreEndsEveryOwnershipAtOnce) {
  start_idle_fleet();
  world_->restore_database(0, world_->get_store(0)->take_backup());
  world_->run_for(250ms);
  EXPECT_EQ(get_receiver().get_event_count(EventKind::disconnected), kSenderCount);
}

}  // namespace
}  // namespace pullwire::sim
