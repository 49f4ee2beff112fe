// What a sender tells its outbox about evictions, and the statistics that it derives.
#include "sender/messages/retention_tracker.hpp"

#include <gmock/gmock.h>

namespace pullwire {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

constexpr Instant kStartTime{1000s};

TEST(RetentionTracker, RepeatsAPermitUntilARequestWithItHasSucceeded) {
  RetentionTracker tracker(1h);
  tracker.set_eviction_permit("agg", true);
  const RetentionUpdate update = tracker.make_update(kStartTime, 1).value();
  EXPECT_THAT(update.eviction_permits, ElementsAre(Pair("agg", true)));

  tracker.set_eviction_permit("agg", false);
  tracker.confirm_update(update);
  const RetentionUpdate next_update = tracker.make_update(kStartTime, 1).value();
  EXPECT_THAT(next_update.eviction_permits, ElementsAre(Pair("agg", false)));

  tracker.confirm_update(next_update);
  EXPECT_THAT(tracker.make_update(kStartTime, 1)->eviction_permits, IsEmpty());
}

// The outbox's thread may wake before any connection has been polled.
TEST(RetentionTracker, SuspendsTheEvictionByAgeAfterAPause) {
  RetentionTracker tracker(16s);
  tracker.set_summary("agg", {.sequences = make_interval_set({0, 1})});
  tracker.set_eviction_permit("agg", true);
  EXPECT_TRUE(tracker.make_update(kStartTime, 1)->evicts_by_age);
  EXPECT_TRUE(tracker.make_update(tracker.get_update_time(), 1)->evicts_by_age);

  EXPECT_FALSE(tracker.make_update(kStartTime + 100s, 1)->evicts_by_age);
  while (tracker.get_update_time() < kStartTime + 115s) {
    EXPECT_FALSE(tracker.make_update(tracker.get_update_time(), 1)->evicts_by_age);
  }
  EXPECT_TRUE(tracker.make_update(tracker.get_update_time(), 1)->evicts_by_age);
}

TEST(RetentionTracker, ReplayWindowEndsAtTheLatestOutcomeThatIsNotRetained) {
  RetentionTracker tracker(1h);
  const auto get_window = [&](std::optional<std::uint64_t> horizon_time) {
    tracker.set_summary("agg", {.horizon_time = horizon_time});
    ConnectionStatistics statistics;
    tracker.add_statistics("agg", to_microseconds(10h), statistics);
    return statistics.replay_window;
  };
  EXPECT_EQ(get_window(0), 1h);
  EXPECT_EQ(get_window(to_microseconds(8h)), 1h);
  EXPECT_EQ(get_window(to_microseconds(10h - 90s)), 90s);
  EXPECT_EQ(get_window(std::nullopt), 0s);
}

}  // namespace
}  // namespace pullwire
