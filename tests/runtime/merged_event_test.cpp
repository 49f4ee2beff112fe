#include <gtest/gtest.h>

#include "runtime/event_queue.hpp"

namespace pullwire {
namespace {

TEST(MergedEventTest, CoversEveryLostRange) {
  EventQueue queue;
  for (const std::uint64_t range_count : {1, 5000}) {
    Event event{.kind = EventKind::receipts_lost};
    for (std::uint64_t index = 0; index < range_count; ++index) {
      event.ranges.push_back({{{1}}, {2 * index, 2 * index + 1}});
    }
    queue.push_event(std::move(event));
  }
  EXPECT_EQ(queue.take_events().at(0).ranges.back().sequences, (SequenceRange{0, 9999}));
}

TEST(MergedEventTest, DamageReportSurvivesAFullQueue) {
  EventQueue queue;
  queue.push_event({.kind = EventKind::storage_damaged});
  for (std::size_t index = 0; index < kMaxStateEventCount; ++index) {
    queue.push_event({.kind = EventKind::connect_failed});
  }
  EXPECT_EQ(queue.take_events().at(0).kind, EventKind::storage_damaged);
}

}  // namespace
}  // namespace pullwire
