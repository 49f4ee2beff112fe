#include "receiver/delivery/retry_queue.hpp"

#include <gtest/gtest.h>

#include "receiver/delivery/retry_schedule.hpp"

namespace pullwire {
namespace {

class RetryQueueTest : public testing::Test {
 protected:
  void push_message(const std::shared_ptr<DeliverySource>& source, std::uint64_t tag,
                    Duration time) {
    queue_.push_delivery(std::make_unique<Delivery>(Delivery{.source = source, .tag = tag}),
                         Instant(time));
  }

  std::shared_ptr<DeliverySource> source_{new DeliverySource{}};
  std::shared_ptr<DeliverySource> other_source_{new DeliverySource{}};
  RetryQueue queue_;
};

TEST_F(RetryQueueTest, OrdersByTimeAndThenByInsertion) {
  push_message(source_, 3, 2s);
  push_message(other_source_, 1, 1s);
  push_message(source_, 2, 1s);
  EXPECT_EQ(queue_.get_earliest_time(), Instant(1s));
  EXPECT_EQ(queue_.find_latest_time(*source_), Instant(2s));
  for (std::uint64_t tag = 1; tag <= 3; ++tag) {
    EXPECT_EQ(queue_.pop_first()->tag, tag);
  }
  EXPECT_EQ(queue_.get_earliest_time(), kNever);
  EXPECT_EQ(queue_.find_latest_time(*source_), Instant::min());
}

TEST_F(RetryQueueTest, SelectionFromOneSourceVisitsNoOtherMessage) {
  for (std::uint64_t tag = 0; tag < 1000; ++tag) {
    push_message(tag % 250 == 0 ? source_ : other_source_, tag, tag * 1ms);
  }
  std::size_t visit_count = 0;
  const auto is_selected = [&](const Delivery& delivery) {
    ++visit_count;
    return delivery.tag >= 500;
  };
  DeliveryList taken;
  queue_.take_selected({source_.get()}, is_selected, taken);
  EXPECT_EQ(visit_count, 4U);
  ASSERT_EQ(taken.size(), 2U);
  EXPECT_EQ(taken[0]->tag, 500U);
  EXPECT_EQ(taken[1]->tag, 750U);
  EXPECT_EQ(queue_.find_latest_time(*source_), Instant(250ms));
  EXPECT_EQ(queue_.get_entries().size(), 998U);
}

TEST(RetryScheduleTest, RemovalOrderDoesNotDependOnTheAddressesOfTheSources) {
  std::vector<std::shared_ptr<DeliverySource>> sources;
  for (int count = 0; count < 8; ++count) {
    sources.emplace_back(new DeliverySource{});
  }
  std::ranges::sort(sources, std::greater());
  RetrySchedule schedule;
  SourceSet source_set;
  std::uint64_t ticket = 0;
  for (const auto& source : sources) {
    source_set.insert(source.get());
    schedule.add_blocker(*source, ++ticket);
    auto delivery = std::make_unique<Delivery>(Delivery{.source = source});
    delivery->retry.ticket = ++ticket;
    schedule.park_delivery(std::move(delivery));
  }
  DeliveryList removed;
  schedule.remove_deliveries(source_set, removed);
  ASSERT_EQ(removed.size(), sources.size());
  for (std::size_t index = 0; index < sources.size(); ++index) {
    EXPECT_EQ(removed[index]->source, sources[index]);
  }
}

}  // namespace
}  // namespace pullwire
