#include "runtime/receiver/tick_pacer.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

class TickPacerTest : public testing::Test {
 protected:
  /// Records one round per millisecond for 30 ms.
  void run_rounds(std::size_t inputs_per_round, Duration cpu_time_per_round) {
    for (int round = 0; round < 30; ++round) {
      pacer.record_round(now += 1ms, inputs_per_round, cpu_time += cpu_time_per_round);
    }
  }

  TickPacer pacer;
  Instant now = Instant() + 1h;
  Duration cpu_time{};
};

TEST_F(TickPacerTest, FewInputsNeedNoTicks) {
  run_rounds(2, 900us);
  EXPECT_EQ(pacer.get_tick_interval(20ms), 0s);
}

TEST_F(TickPacerTest, IntervalFollowsTheUtilization) {
  run_rounds(100, 100us);
  EXPECT_EQ(pacer.get_tick_interval(20ms), 500us);
  run_rounds(100, 300us);
  EXPECT_NEAR(to_seconds(pacer.get_tick_interval(20ms)), 750e-6, 1e-6);
  run_rounds(100, 900us);
  EXPECT_EQ(pacer.get_tick_interval(20ms), 1ms);
  run_rounds(100, 100us);
  EXPECT_EQ(pacer.get_tick_interval(20ms), 500us);
}

TEST_F(TickPacerTest, IntervalIsAtMostASixteenthOfTheRoundTrip) {
  run_rounds(100, 900us);
  EXPECT_EQ(pacer.get_tick_interval(4ms), 250us);
  EXPECT_EQ(pacer.get_tick_interval(1ms), 0s);
}

TEST_F(TickPacerTest, FirstInputAfterAnIdlePeriodDoesNotWaitForATick) {
  run_rounds(100, 900us);
  pacer.record_round(now + 1s, 1, cpu_time);
  EXPECT_EQ(pacer.get_tick_interval(20ms), 0s);
}

}  // namespace
}  // namespace pullwire
