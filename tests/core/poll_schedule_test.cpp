#include "sender/poll_schedule.hpp"

#include <gmock/gmock.h>

namespace pullwire {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Activity = PollSchedule::Activity;

/// Connection `index` uses endpoint `index`.
class PollScheduleTest : public testing::Test {
 protected:
  static constexpr std::size_t kCount = 3;

  PollScheduleTest() {
    for (std::size_t index = 0; index < kCount; ++index) {
      schedule_.add_connection();
    }
    schedule_.set_endpoint_count(kCount);
    run_poll();
  }

  /// Returns the indexes of the connections that it has visited.
  std::vector<std::size_t> run_poll() {
    std::vector<std::size_t> indexes;
    schedule_.begin_poll(now_);
    for (std::size_t index = 0; index < kCount; ++index) {
      if (schedule_.is_connection_due(now_, index)) {
        indexes.push_back(index);
        schedule_.finish_connection(index, kNever, index,
                                    unsteady_index_ == index ? Activity::unsteady : Activity::idle);
      }
      EXPECT_EQ(schedule_.is_endpoint_due(now_, index), std::ranges::count(indexes, index) != 0);
      if (schedule_.is_endpoint_due(now_, index)) {
        schedule_.finish_endpoint(now_, index, deadline_, backlogged_index_ == index);
      }
    }
    return indexes;
  }

  PollSchedule schedule_;
  Instant now_{1s};
  Instant deadline_ = kNever;
  std::optional<std::size_t> unsteady_index_;
  std::optional<std::size_t> backlogged_index_;
};

TEST_F(PollScheduleTest, VisitsOnlyWhatHadAnInput) {
  EXPECT_THAT(run_poll(), IsEmpty());
  schedule_.mark_connection(1);
  EXPECT_THAT(run_poll(), ElementsAre(1));
  schedule_.mark_endpoint(2);
  EXPECT_THAT(run_poll(), ElementsAre(2));
  EXPECT_THAT(run_poll(), IsEmpty());
}

TEST_F(PollScheduleTest, KeepsTheDeadlineOfASkippedEndpointAndVisitsItAgainAfterItsTimer) {
  const Instant deadline = deadline_ = now_ + 10ms;
  schedule_.mark_endpoint(0);
  run_poll();
  deadline_ = kNever;
  EXPECT_THAT(run_poll(), IsEmpty());
  EXPECT_EQ(schedule_.get_deadline(), deadline);
  now_ = deadline;
  EXPECT_THAT(run_poll(), ElementsAre(0));
  EXPECT_THAT(run_poll(), ElementsAre(0));
  EXPECT_THAT(run_poll(), IsEmpty());
}

TEST_F(PollScheduleTest, AlwaysVisitsUnsteadyConnectionsAndBackloggedSessions) {
  unsteady_index_ = 0;
  backlogged_index_ = 2;
  schedule_.request_full_poll();
  EXPECT_THAT(run_poll(), ElementsAre(0, 1, 2));
  EXPECT_THAT(run_poll(), ElementsAre(0, 2));
  EXPECT_THAT(run_poll(), ElementsAre(0, 2));
}

TEST_F(PollScheduleTest, DormantLaneFollowsItsEndpointOnlyBesideAnUnsteadyConnection) {
  schedule_.finish_connection(1, kNever, 0, Activity::dormant);
  schedule_.begin_poll(now_);
  EXPECT_TRUE(schedule_.is_connection_due(now_, 0));
  EXPECT_FALSE(schedule_.is_connection_due(now_, 1));
  schedule_.finish_connection(0, kNever, 0, Activity::unsteady);
  schedule_.begin_poll(now_);
  EXPECT_TRUE(schedule_.is_connection_due(now_, 1));
}

TEST_F(PollScheduleTest, FullPollRecursWithoutATimer) {
  EXPECT_EQ(schedule_.get_deadline(), kNever);
  now_ += PollSchedule::kFullPollInterval;
  EXPECT_THAT(run_poll(), ElementsAre(0, 1, 2));
  schedule_.request_full_poll_at(now_ + 1ms);
  EXPECT_THAT(run_poll(), IsEmpty());
  now_ += 1ms;
  EXPECT_THAT(run_poll(), ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace pullwire
