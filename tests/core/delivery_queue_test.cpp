#include "receiver/delivery_queue.hpp"

#include <gtest/gtest.h>

#include "budget/memory_ledger.hpp"

namespace pullwire {
namespace {

class DeliveryQueueTest : public testing::Test {
 protected:
  static constexpr UniqueId kReceiverId{{1}};
  static constexpr UniqueId kStandbyId{{2}};

  void attach_sender() { sender_->epoch = store_->attach_sender("gw", kReceiverId)->epoch; }

  /// Queues a message as a session that has just started would.
  void push_message(std::uint64_t sequence) {
    DeliveryList deliveries;
    deliveries.push_back(std::make_unique<Delivery>(Delivery{.sender = sender_,
                                                             .id = {.sequence = sequence},
                                                             .epoch = sender_->epoch,
                                                             .generation = sender_->generation}));
    queue_.push_deliveries(deliveries);
  }

  std::shared_ptr<ReceiptStore> store_ = ReceiptStore::in_memory();
  std::shared_ptr<SenderIdentity> sender_ = std::make_shared<SenderIdentity>("gw");
  MemoryLedger memory_{1_MiB, 64_KiB};
  DeliveryQueue queue_{*store_, kReceiverId, memory_};
};

TEST_F(DeliveryQueueTest, NoMessageOvertakesADiscardedOneThatTheShardHasNotSeen) {
  attach_sender();
  push_message(0);
  ASSERT_TRUE(store_->attach_sender("gw", kStandbyId));
  DeliveryList handed;
  DeliveryList settled;
  ASSERT_TRUE(queue_.pop_deliveries({}, 1, handed, settled));
  ASSERT_EQ(settled.size(), 1U);

  attach_sender();
  push_message(1);
  ASSERT_TRUE(queue_.pop_deliveries({}, 1, handed, settled));
  EXPECT_TRUE(handed.empty());
  EXPECT_EQ(settled.back()->id.sequence, 1U);
  EXPECT_EQ(settled.back()->settlement, Settlement::discarded);
}

}  // namespace
}  // namespace pullwire
