#include <gtest/gtest.h>

#include "runtime/event_queue.hpp"

namespace pullwire {
namespace {

TEST(EventQueueHealth, StorageFailsUntilEveryFailureHasRecovered) {
  EventQueue queue;
  for (const EventKind kind : {EventKind::storage_failed, EventKind::storage_failed,
                               EventKind::storage_damaged, EventKind::storage_recovered}) {
    queue.push_event({.kind = kind});
  }
  queue.take_events();
  EXPECT_EQ(queue.get_health().storage_faults, 3U);
  EXPECT_TRUE(queue.get_health().storage_failing);
  queue.push_event({.kind = EventKind::storage_recovered});
  EXPECT_EQ(queue.get_health().storage_faults, 3U);
  EXPECT_FALSE(queue.get_health().storage_failing);
}

}  // namespace
}  // namespace pullwire
