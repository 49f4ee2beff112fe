#include "base/storage_health.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

TEST(StorageHealthTest, ReportsTheErrorThatEndsAStallOnce) {
  StorageHealth health;
  std::vector<Event> events;
  const Error error{ErrorCode::storage, "database is locked"};
  for (int attempt = 0; attempt < 3; ++attempt) {
    health.begin_request(Instant());
    health.check_stall(Instant() + kStorageStallTime, events);
    EXPECT_TRUE(health.has_failed());
    health.report_result(error, events);
  }
  health.report_result({}, events);

  ASSERT_EQ(events.size(), 3);
  EXPECT_EQ(events[0].kind, EventKind::storage_failed);
  EXPECT_EQ(events[1].error.value_or(Error()).message,
            error.message + std::string(kAfterStallSuffix));
  EXPECT_EQ(events[2].kind, EventKind::storage_recovered);
}

}  // namespace
}  // namespace pullwire
