#include "runtime/net/arrival_clock.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

constexpr Duration kOffset = 500'000h;

class ArrivalClockTest : public testing::Test {
 protected:
  ArrivalClockTest() {
    clock_.add_clock_sample(kOffset + 100s, Instant(100s));
    clock_.set_drain_time(Instant(100s));
  }

  /// Returns the arrival time of data that is read at `now`, after the wall clock has moved by
  /// `step`. `timestamp` excludes kOffset.
  Duration read_arrival_time(Duration now, Duration step, Duration timestamp) {
    clock_.add_clock_sample(kOffset + now + step, Instant(now));
    return clock_.convert_timestamp(kOffset + timestamp).time_since_epoch();
  }

  ArrivalClock clock_;
};

TEST_F(ArrivalClockTest, PauseOfAnyLengthCountsForEveryBatch) {
  EXPECT_EQ(read_arrival_time(1h, 0s, 101s), 101s);
  EXPECT_EQ(read_arrival_time(2h, 0s, 102s), 102s);
}

TEST_F(ArrivalClockTest, ForwardStepAgesNoWaitingData) {
  EXPECT_EQ(read_arrival_time(102s, 5s, 101s), 101s);
  EXPECT_EQ(read_arrival_time(103s, 5s, 102s), 102s);
  // This was stamped after the step.
  EXPECT_EQ(read_arrival_time(130s, 5s, 104s + 5s), 104s);
}

TEST_F(ArrivalClockTest, LongForwardStepKeepsTheLengthOfAPause) {
  EXPECT_EQ(read_arrival_time(120s, 1h, 101s), 101s);
  EXPECT_EQ(read_arrival_time(120s, 1h, 102s + 1h), 102s);
}

TEST_F(ArrivalClockTest, BackwardStepGivesNoFutureArrival) {
  EXPECT_EQ(read_arrival_time(102s, -5s, 101s), 102s);
  EXPECT_EQ(read_arrival_time(120s, -5s, 103s - 5s), 103s);
}

TEST_F(ArrivalClockTest, TimestampLongBeforeTheSocketWasEmptyIsIgnored) {
  EXPECT_EQ(read_arrival_time(101s, 0s, 80s), 101s);
  EXPECT_EQ(read_arrival_time(102s, 0s, -kOffset), 102s);
}

}  // namespace
}  // namespace pullwire
