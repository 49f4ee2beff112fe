// The order of released messages, also when the receiver drops some and pulls them again.
#include "tests/sim/manual_receive_fixture.hpp"

namespace pullwire::sim {
namespace {

class ReleaseOrderTest : public ManualReceiveTest {
 protected:
  ReleaseOrderTest() {
    config_.receipt_mode = ReceiptMode::database;
    config_.scenario.aggregators.memory_budget_bytes = 1_MiB;
    config_.deployment.max_message_size = kEvictedSize;
  }

  /// More than delayed messages may hold of the budget.
  static constexpr std::uint32_t kEvictedSize = 300_KiB;

  void disconnect_original() {
    ReceiverHost& host = get_receiver().get_host();
    const std::string name = make_sender_name(kOriginal);
    host.access_shard(name).disconnect_sender(host.read_clock(), name, {ErrorCode::closed, "test"});
  }
};

TEST_F(ReleaseOrderTest, MessagesFromBeforeAndAfterADisconnectKeepTheirOrder) {
  start_without_application();
  send_messages(kOriginal, 1, 100);
  DeliveryList held = receive_deliveries(1);
  disconnect_original();
  send_messages(kOriginal, 2, 100);
  DeliveryList later = receive_deliveries(2);
  move_elements(later, held);
  for (auto& delivery : held) {
    delivery->make_receipt(Verdict::consumed);
    release_delivery(delivery);
  }
  EXPECT_EQ(receive_tags(3), (Tags{0, 1, 2}));
}

TEST_F(ReleaseOrderTest, ReleasedMessageWaitsForADroppedOneWhileTheSenderIsDetached) {
  start_without_application();
  send_messages(kOriginal, 1, kEvictedSize);
  send_messages(kOriginal, 1, 100);
  DeliveryList held = receive_deliveries(2);
  world_->close_sender(kOriginal);
  release_delivery(held.at(0), 300ms);
  world_->run_for(1s);
  release_delivery(held.at(1));
  EXPECT_EQ(receive_tags(1, 200ms), Tags());
  world_->start_sender(kOriginal);
  EXPECT_EQ(receive_tags(2), (Tags{0, 1}));
}

TEST_F(ReleaseOrderTest, ReleasedMessageWaitsForAnEarlierOneThatIsPulledAgain) {
  start_without_application();
  send_messages(kOriginal, 1, kEvictedSize);
  send_messages(kOriginal, 1, 100);
  DeliveryList held = receive_deliveries(2);
  set_policy(kOriginal, {.paused = true});
  release_delivery(held.at(0), 300ms);
  world_->run_for(1s);
  release_delivery(held.at(1));
  EXPECT_EQ(receive_tags(1, 200ms), Tags());
  set_policy(kOriginal, {});
  EXPECT_EQ(receive_tags(2), (Tags{0, 1}));
}

TEST_F(ReleaseOrderTest, MessageAtTheDeliveryLimitBlocksUntilItsRejectionIsStored) {
  config_.receipt_mode = ReceiptMode::directory;
  config_.deployment.max_delivery_count = 1;
  start_world();
  get_receiver().access_behavior() = {
      .batch_size = 1, .release_probability = 1, .is_receiving = false};
  send_messages(kOriginal, 2, 100);
  world_->run_for(200ms);
  get_receiver().get_host().get_disk().set_faults({.sync_failure_probability = 1});
  get_receiver().access_behavior().is_receiving = true;
  world_->run_for(1s);
  EXPECT_EQ(get_messages().at(0).handed_count, 1U);
  EXPECT_EQ(get_messages().at(1).handed_count, 0U);
  get_receiver().get_host().get_disk().set_faults({});
}

TEST_F(ReleaseOrderTest, HeldMessageOfAnEndedProgramIsNotRetriedAfterItsSuccessorStarts) {
  config_.receipt_mode = ReceiptMode::directory;
  config_.scenario.durable = false;
  config_.deployment.outbox_name.clear();
  start_without_application();
  send_messages(kOriginal, 1, 100);
  DeliveryList held = receive_deliveries(1);
  restart_original();
  send_and_wait();
  release_delivery(held.at(0));
  EXPECT_EQ(receive_tags(2, 40s), Tags{1});
}

TEST_F(ReleaseOrderTest, ReleasedMessageDoesNotWaitForALaterEvictedOne) {
  start_without_application();
  send_messages(kOriginal, 1, 100);
  send_messages(kOriginal, 1, kEvictedSize);
  send_messages(kOriginal, 1, 100);
  DeliveryList held = receive_deliveries(3);
  release_delivery(held.at(1), 30s);
  world_->run_for(1s);
  release_delivery(held.at(2));
  release_delivery(held.at(0));
  EXPECT_EQ(receive_tags(3), Tags{0});
}

TEST_F(ReleaseOrderTest, MessageThatIsAlwaysReleasedWithoutADelayIsEvictedToo) {
  start_without_application();
  send_messages(kOriginal, 1, kEvictedSize);
  for (int attempt = 0; attempt < 10; ++attempt) {
    EXPECT_EQ(receive_tags(1), Tags{0});
    world_->run_for(150ms);
  }
  set_policy(kOriginal, {.paused = true});
  receive_tags(1);
  world_->run_for(300ms);
  EXPECT_EQ(get_statistics().unconsumed_bytes, 0U);
  set_policy(kOriginal, {});
}

}  // namespace
}  // namespace pullwire::sim
