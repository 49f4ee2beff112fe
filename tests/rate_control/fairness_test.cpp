// Checks the shares of UplinkModel and of other flows in one bottleneck.
#include <gtest/gtest.h>

#include "tests/rate_control/bottleneck.hpp"

namespace pullwire {
namespace {

/// `Second` starts 3 s after `First`. Each must get a quarter of what both get.
template <typename First, typename Second>
void expect_fair_shares(const std::string& path_keys) {
  Bottleneck bottleneck("mbit=40, " + path_keys);
  const auto& first = bottleneck.add_flow<First>();
  bottleneck.run_for(3s);
  const auto& second = bottleneck.add_flow<Second>();
  bottleneck.run_for(7s);
  bottleneck.run_for(20s);
  const double total = first.megabits_per_second + second.megabits_per_second;
  EXPECT_GT(total, 0.9 * 40);
  EXPECT_GT(first.megabits_per_second, total / 4);
  EXPECT_GT(second.megabits_per_second, total / 4);
}

class FairnessTest : public testing::TestWithParam<std::string> {};

TEST_P(FairnessTest, SharesWithCubic) {
  expect_fair_shares<PullwireFlow, CubicFlow>(GetParam());
  expect_fair_shares<CubicFlow, PullwireFlow>(GetParam());
}

TEST_P(FairnessTest, SharesWithBbr) {
  expect_fair_shares<PullwireFlow, BbrFlow>(GetParam());
  expect_fair_shares<BbrFlow, PullwireFlow>(GetParam());
}

TEST_P(FairnessTest, SharesWithAnotherSender) {
  expect_fair_shares<PullwireFlow, PullwireFlow>(GetParam());
}

INSTANTIATE_TEST_SUITE_P(Buffers, FairnessTest,
                         testing::Values("rtt_ms=50, buffer_ms=5", "rtt_ms=20, buffer_ms=20",
                                         "rtt_ms=30, buffer_ms=60, jitter_ms=4, loss=0.0001",
                                         "rtt_ms=60, buffer_ms=500"));

TEST(CompetingWindowTest, ManySendersDoNotKeepAShallowBufferOverflowing) {
  Bottleneck bottleneck("rtt_ms=20, mbit=50, buffer_ms=10");
  for (int count = 0; count < 10; ++count) {
    bottleneck.add_flow<PullwireFlow>();
    bottleneck.run_for(700ms);
  }
  bottleneck.run_for(7s);
  EXPECT_LT(bottleneck.run_for(15s), 0.2);
}

TEST(CompetingWindowTest, DrainsTheQueueWhenTheOtherFlowEnds) {
  Bottleneck bottleneck("rtt_ms=20, mbit=20, buffer_ms=80");
  const auto& flow = bottleneck.add_flow<PullwireFlow>();
  bottleneck.add_flow<CubicFlow>();
  bottleneck.run_for(20s);
  bottleneck.remove_last_flow();
  bottleneck.run_for(5s);
  bottleneck.run_for(5s);
  EXPECT_LT(flow.max_queue_delay, 20ms);
  EXPECT_GT(flow.megabits_per_second, 0.93 * 20);
}

}  // namespace
}  // namespace pullwire
