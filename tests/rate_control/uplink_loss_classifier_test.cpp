#include "sender/congestion/uplink_loss_classifier.hpp"

#include <gtest/gtest.h>

#include "sender/congestion/pacing_gain.hpp"

namespace pullwire {
namespace {

UplinkRound make_round(std::uint32_t lost_count, Duration queue_delay) {
  UplinkRound round{.acked_count = 200 - lost_count, .lost_count = lost_count};
  round.add_feedback({.excess_delay = queue_delay});
  round.round_trip_time = 20ms;
  return round;
}

TEST(UplinkLossClassifierTest, OneLossCountsOnlyAtAFullQueue) {
  UplinkLossClassifier losses;
  EXPECT_EQ(losses.classify_round(make_round(0, 50ms), false), LossVerdict::none);
  EXPECT_EQ(losses.classify_round(make_round(1, 5ms), false), LossVerdict::none);
  EXPECT_EQ(losses.classify_round(make_round(1, 50ms), false), LossVerdict::full_queue);
}

TEST(UplinkLossClassifierTest, LossWithoutCongestionIsRandom) {
  UplinkLossClassifier losses;
  losses.classify_round(make_round(2, 0ms), true);
  EXPECT_EQ(losses.classify_round(make_round(2, 50ms), false), LossVerdict::none);
}

TEST(UplinkLossClassifierTest, LossThatOutlastsBackoffsStopsBeingHeavy) {
  UplinkLossClassifier losses;
  EXPECT_EQ(losses.classify_round(make_round(16, 0ms), false), LossVerdict::heavy);
  EXPECT_NEAR(losses.get_heavy_loss(), 0.08, 0.001);
  losses.classify_round(make_round(16, 0ms), false);
  EXPECT_NE(losses.classify_round(make_round(16, 0ms), false), LossVerdict::heavy);
  EXPECT_EQ(losses.classify_round(make_round(80, 0ms), false), LossVerdict::heavy);
}

TEST(UplinkLossClassifierTest, ForgetsAnOverflowAfterItsRecoveryRound) {
  UplinkLossClassifier losses;
  UplinkRound round = make_round(190, 0ms);
  EXPECT_EQ(losses.classify_round(round, false), LossVerdict::heavy);
  round.is_recovery = true;
  losses.classify_round(round, false);
  EXPECT_TRUE(losses.is_loss_excessive());
  losses.classify_round(make_round(20, 0ms), false);
  EXPECT_FALSE(losses.is_loss_excessive());
}

TEST(PacingGainTest, RecoversMoreSlowlyAfterEachHeavyLossAndAcceleratesOnlyOnSpareCapacity) {
  PacingGain gain;
  const auto count_recovery_rounds = [&] {
    gain.handle_heavy_loss();
    EXPECT_LT(gain.get_gain(), 1);
    int count = 0;
    for (; gain.get_gain() < PacingGain::kSteadyGain; ++count) {
      gain.add_clean_round(false);
    }
    return count;
  };
  const int first_count = count_recovery_rounds();
  EXPECT_GT(count_recovery_rounds(), first_count);
  for (int count = 0; count < 50; ++count) {
    gain.add_clean_round(false);
  }
  EXPECT_EQ(gain.get_gain(), PacingGain::kSteadyGain);
  for (int count = 0; count < 4; ++count) {
    gain.add_clean_round(true);
  }
  EXPECT_EQ(gain.get_gain(), PacingGain::kStartupGain);
}

}  // namespace
}  // namespace pullwire
