#include "budget/pacing_backoff.hpp"

#include <gtest/gtest.h>

#include <array>

namespace pullwire {
namespace {

constexpr double kMaxRate = 32e6;

class PacingBackoffTest : public testing::Test {
 protected:
  /// In each interval, the first `lossy_count` senders lose the fraction `loss` of their bytes.
  void run_intervals(int interval_count, double loss, std::size_t lossy_count = 8) {
    constexpr double kSentBytes = 100'000;
    for (int interval = 0; interval < interval_count; ++interval) {
      for (std::size_t index = 0; index < senders_.size(); ++index) {
        const double missing_bytes = kSentBytes * (index < lossy_count ? loss : 0.001);
        backoff_.add_sample(
            {.sender = &senders_.at(index),
             .arrived_bytes = static_cast<std::uint64_t>(kSentBytes - missing_bytes),
             .missing_bytes = static_cast<std::int64_t>(missing_bytes)});
      }
      now_ += 200ms;
      backoff_.update_factor(now_, 10ms);
    }
  }

  double get_max_rate() const {
    return backoff_.get_limits(kMaxRate, 64_KiB).value_or(PacingLimits{kMaxRate}).max_rate;
  }

  std::array<char, 8> senders_{};
  Instant now_;
  PacingBackoff backoff_;
};

TEST_F(PacingBackoffTest, LastingCommonLossSlowsSendersUntilItEnds) {
  run_intervals(3, 0.2);
  EXPECT_EQ(get_max_rate(), kMaxRate / 4);
  run_intervals(25, 0);
  EXPECT_EQ(get_max_rate(), kMaxRate);
}

TEST_F(PacingBackoffTest, SevereLossReachesTheLowestRateWithinASecond) {
  run_intervals(5, 0.5);
  EXPECT_EQ(get_max_rate(), kMaxRate / 64);
}

TEST_F(PacingBackoffTest, IsolatedLossyIntervalsDoNotReachTheLowestRate) {
  run_intervals(3, 0.5);
  for (int round = 0; round < 20; ++round) {
    run_intervals(1, 0.05);
    run_intervals(1, 0.2);
  }
  EXPECT_EQ(get_max_rate(), kMaxRate / 32);
}

TEST_F(PacingBackoffTest, BackoffResumesIfTheFullRateRaisesTheLoss) {
  run_intervals(9, 0.35);
  ASSERT_EQ(get_max_rate(), kMaxRate);
  run_intervals(1, 0.65);
  EXPECT_EQ(get_max_rate(), kMaxRate / 64);
  // The former loss no longer counts as random.
  run_intervals(7, 0.35);
  EXPECT_EQ(get_max_rate(), kMaxRate / 64);
}

TEST_F(PacingBackoffTest, RandomLossAfterAnOutlierIsTolerated) {
  run_intervals(1, 0.9);
  run_intervals(40, 0.2);
  EXPECT_EQ(get_max_rate(), kMaxRate);
}

TEST_F(PacingBackoffTest, OneLossyIntervalSlowsNoSender) {
  run_intervals(1, 0.9);
  EXPECT_EQ(get_max_rate(), kMaxRate);
}

TEST_F(PacingBackoffTest, LossOfThreeSendersSlowsNoSender) {
  run_intervals(5, 0.9, 3);
  EXPECT_EQ(get_max_rate(), kMaxRate);
}

TEST_F(PacingBackoffTest, RandomLossNearTheThresholdIsTolerated) {
  for (int round = 0; round < 20; ++round) {
    run_intervals(2, 0.16);
    run_intervals(1, 0.14);
  }
  EXPECT_EQ(get_max_rate(), kMaxRate);
}

TEST_F(PacingBackoffTest, LossThatPacingDoesNotReduceIsTolerated) {
  run_intervals(9, 0.2);
  for (int interval = 0; interval < 100; ++interval) {
    run_intervals(1, 0.2);
    ASSERT_EQ(get_max_rate(), kMaxRate);
  }
}

}  // namespace
}  // namespace pullwire
