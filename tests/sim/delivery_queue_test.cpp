#include "receiver/delivery_queue.hpp"

#include <gtest/gtest.h>

#include "budget/memory_ledger.hpp"
#include "store/memory_receipts.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

/// A queue on a shared store, with three messages of one ownership.
class DeliveryQueueTest : public testing::Test {
 protected:
  DeliveryQueueTest() {
    DeliveryList deliveries;
    for (std::uint64_t sequence = 0; sequence < 3; ++sequence) {
      deliveries.push_back(
          std::make_unique<Delivery>(Delivery{.source = source_, .id = {.sequence = sequence}}));
    }
    queue_.push_deliveries(deliveries);
  }

  Ownership take_ownership() {
    const AttachOperation operation{
        .key = key_,
        .request = {.attach_number = ++attach_count_, .streams = {{{}, {0, kMaxCounter}}}},
        .random_id = {{attach_count_}}};
    return attach_connections(store_, {&operation, 1})->front()->ownership;
  }

  DeliveryList pop_deliveries(const PopRequest& request) {
    DeliveryList handed;
    queue_.pop_deliveries(now_, request, handed);
    return handed;
  }

  void run_check() {
    const std::unique_ptr<StoreRequest> check = queue_.take_check(now_);
    ASSERT_TRUE(check);
    check->execute(store_);
    check->complete(now_);
  }

  /// A call with no timeout, which starts a check and gets nothing.
  void poll_and_check(std::size_t max_count) {
    ASSERT_TRUE(pop_deliveries({queue_.begin_receive(), max_count, true}).empty());
    run_check();
  }

  Instant now_{1h};
  ConnectionKey key_{"gateway", "ledger", "aggregator"};
  std::uint8_t attach_count_ = 0;
  MemoryReceiptStore store_{{{1}}, true, true};
  std::shared_ptr<DeliverySource> source_{new DeliverySource{key_, take_ownership()}};
  MemoryLedger memory_{1_MiB, 64_KiB};
  DeliveryQueue queue_{memory_, true, 0};
};

TEST_F(DeliveryQueueTest, OneCheckCoversABatch) {
  const PopRequest request{queue_.begin_receive(), 10};
  EXPECT_TRUE(pop_deliveries(request).empty());
  run_check();
  const DeliveryList handed = pop_deliveries(request);
  ASSERT_EQ(handed.size(), 3U);
  EXPECT_FALSE(handed.back()->is_redelivered);
}

TEST_F(DeliveryQueueTest, FailedCheckReturnsTheQueueToItsShard) {
  take_ownership();
  poll_and_check(1);
  EXPECT_TRUE(pop_deliveries({queue_.begin_receive(), 10, true}).empty());
  DeliveryList returned;
  std::vector<Event> events;
  queue_.take_output(returned, events);
  ASSERT_EQ(returned.size(), 3U);
  EXPECT_EQ(returned.back()->settlement, Settlement::fenced);
}

TEST_F(DeliveryQueueTest, CheckServesOnlyOneCallThatGetsMessages) {
  poll_and_check(3);
  ASSERT_EQ(pop_deliveries({queue_.begin_receive(), 1, true}).size(), 1U);
  EXPECT_TRUE(pop_deliveries({queue_.begin_receive(), 1, true}).empty());
}

TEST_F(DeliveryQueueTest, PollLongAfterItsCheckIsFlagged) {
  poll_and_check(1);
  now_ += 1s;
  EXPECT_TRUE(pop_deliveries({queue_.begin_receive(), 1, true}).at(0)->is_redelivered);
}

}  // namespace
}  // namespace pullwire
