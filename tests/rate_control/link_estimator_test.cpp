#include "budget/link_estimator.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

constexpr double kLinkRate = 1e9;
constexpr double kBufferBytes = 4e6;

class LinkEstimatorTest : public testing::Test {
 protected:
  /// Calls `observe` with the bytes that the estimate grants in each millisecond of `length`.
  /// Returns the mean estimate as a share of the configured rate.
  template <typename Observe>
  double run_for(std::chrono::milliseconds length, Observe observe) {
    double sum = 0;
    for (auto elapsed = 0ms; elapsed < length; ++elapsed) {
      LinkObservation observation{.min_queue_delay = 50us, .session_change_count = 20};
      observation.arrived_bytes = static_cast<std::uint64_t>(estimator_.get_rate() / 1000);
      observe(observation);
      estimator_.add_observation(now_ += 1ms, observation);
      sum += estimator_.get_rate() / kLinkRate;
    }
    return sum / static_cast<double>(length.count());
  }

  double run_calmly(std::chrono::milliseconds length) {
    return run_for(length, [](LinkObservation&) {});
  }

 private:
  LinkEstimator estimator_{kLinkRate, kBufferBytes};
  Instant now_{100s};
};

/// A link that carries half of the configured rate, and queues or only drops the rest.
auto make_slow_link(bool has_buffer) {
  return [has_buffer](LinkObservation& observation) {
    constexpr std::uint64_t kCapacity = 500'000;
    if (observation.arrived_bytes > kCapacity) {
      observation.lost_bytes = std::exchange(observation.arrived_bytes, kCapacity) - kCapacity;
      observation.min_queue_delay = has_buffer ? 8ms : observation.min_queue_delay;
    }
  };
}

TEST_F(LinkEstimatorTest, FollowsASlowerLinkAndReturnsToTheCeiling) {
  run_for(200ms, make_slow_link(true));
  EXPECT_NEAR(run_for(2s, make_slow_link(true)), 0.49, 0.02);
  run_calmly(1s);
  EXPECT_EQ(run_calmly(100ms), 1);
}

TEST_F(LinkEstimatorTest, FollowsAPolicerByLossAlone) {
  run_for(2s, make_slow_link(false));
  EXPECT_LT(run_for(5s, make_slow_link(false)), 0.65);
}

TEST_F(LinkEstimatorTest, KeepsAShareBesideAFlowThatHoldsAQueue) {
  const auto hold_queue = [](LinkObservation& observation) { observation.min_queue_delay = 100ms; };
  run_for(500ms, hold_queue);
  EXPECT_GT(run_for(2s, hold_queue), 0.35);
}

TEST_F(LinkEstimatorTest, IgnoresTheDelayAndLossOfASingleSender) {
  EXPECT_EQ(run_for(1s,
                    [](LinkObservation& observation) {
                      observation = {
                          .arrived_bytes = 1000, .lost_bytes = 1000, .min_queue_delay = 100ms};
                    }),
            1);
}

TEST_F(LinkEstimatorTest, ReorderingIsNotLoss) {
  EXPECT_EQ(run_for(1s,
                    [](LinkObservation& observation) {
                      observation.lost_bytes = observation.late_bytes =
                          observation.arrived_bytes / 5;
                    }),
            1);
}

TEST_F(LinkEstimatorTest, LearnsThatUniformLossIsRandom) {
  const auto lose_packets = [](LinkObservation& observation) {
    observation.lost_bytes = observation.arrived_bytes / 20;
    observation.arrived_bytes -= observation.lost_bytes;
  };
  run_for(2s, lose_packets);
  EXPECT_EQ(run_for(1s, lose_packets), 1);
}

TEST_F(LinkEstimatorTest, StallOfTheReceiverCostsLittle) {
  run_calmly(1s);
  run_for(30ms, [](LinkObservation& observation) {
    observation.lost_bytes = std::exchange(observation.arrived_bytes, 0);
  });
  EXPECT_GT(run_calmly(300ms), 0.97);
}

}  // namespace
}  // namespace pullwire
