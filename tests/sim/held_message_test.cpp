// The store's size while one unordered message stays pending and later ones complete.
#include "tests/sim/manual_receive_fixture.hpp"

namespace pullwire::sim {
namespace {

class HeldMessageTest : public ManualReceiveTest, public testing::WithParamInterface<ReceiptMode> {
 protected:
  HeldMessageTest() { config_.receipt_mode = GetParam(); }

  void hold_first_message(const ConsumerBehavior& behavior) {
    start_without_application();
    get_sender().send_message({.size = 10, .is_ordered = false});
    held_ = receive_deliveries(1);
    get_receiver().access_behavior() = behavior;
  }

  void send_later_messages(std::size_t count) {
    for (std::size_t sent_count = 0; sent_count < count; sent_count += 50) {
      send_messages(kOriginal, 50, 10);
      world_->run_for(30ms);
    }
    world_->run_for(2s);
  }

  void TearDown() override {
    release_delivery(held_.at(0));
    ManualReceiveTest::TearDown();
  }

  DeliveryList held_;
};

TEST_P(HeldMessageTest, LaterRepliesAreDropped) {
  hold_first_message({.reply_fraction = 1});
  send_later_messages(3000);
  EXPECT_EQ(count_delivered(), 3000U);
  const std::size_t effect_row_count = GetParam() == ReceiptMode::transaction ? 2 * 3000 : 0;
  EXPECT_LT(get_database().take_backup().size() - effect_row_count, 30U);
}

TEST_P(HeldMessageTest, RepliesStayUntilTheOutboxHasSyncedThem) {
  hold_first_message({.is_receiving = false, .reply_fraction = 1});
  send_later_messages(500);
  lab::FakeDisk& disk = get_sender().get_host().get_disk();
  disk.set_faults({.operations_until_crash = 0});
  get_receiver().access_behavior().is_receiving = true;
  world_->run_for(3s);
  world_->kill_sender(kOriginal);
  disk.set_faults({});
  world_->start_sender(kOriginal);
  world_->run_for(5s);
  // The oracle requires each outcome to have its reply.
  EXPECT_EQ(count_delivered(), 500U);
}

TEST_P(HeldMessageTest, LaterRejectionsDoNotStopTheConnection) {
  hold_first_message({.reject_fraction = 0.9});
  send_later_messages(12'000);
  EXPECT_EQ(std::ranges::count_if(get_messages(), std::logical_not(), &MessageHistory::outcome), 1);
}

INSTANTIATE_TEST_SUITE_P(Stores, HeldMessageTest,
                         testing::Values(ReceiptMode::database, ReceiptMode::transaction));

}  // namespace
}  // namespace pullwire::sim
