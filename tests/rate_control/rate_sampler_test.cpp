#include "sender/congestion/rate_sampler.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

constexpr Instant kStart(100s);
constexpr Duration kRoundTripTime = 20ms;
/// 1,500 bytes per millisecond.
constexpr double kLinkRate = 1.5e6;

/// Sends `count` packets at once into a link of kLinkRate, of which every `loss_period`-th is
/// dropped before it, and returns the feedback of the ack of the last.
UplinkFeedback send_run(std::uint64_t count, std::uint64_t loss_period,
                        std::uint64_t first_number) {
  RateSampler sampler;
  const auto add_arrival = [&](std::uint64_t index, Instant send_time, Duration queue_delay) {
    const UplinkMark mark{.sent_bytes = 1500 * (index + 1),
                          .busy_start_time = send_time,
                          .busy_start_bytes = index == 0 ? 0U : 1500U};
    return sampler.add_arrival(send_time + kRoundTripTime + queue_delay,
                               {.send_time = send_time, .uplink_mark = mark}, first_number + index,
                               kRoundTripTime / 2 + queue_delay);
  };
  sampler.count_acked_packet();
  add_arrival(0, kStart, 0ms);
  Duration queue_delay{};
  for (std::uint64_t index = 1; index <= count; ++index) {
    if (index % loss_period != 1 || loss_period > count) {
      sampler.count_acked_packet();
      queue_delay += 1ms;
    }
  }
  return add_arrival(count, kStart + 1s, queue_delay);
}

TEST(RateSamplerTest, LongRunMeasuresTheBottleneck) {
  const UplinkFeedback feedback = send_run(40, 100, 0);
  EXPECT_EQ(feedback.queue_delay, 40ms);
  EXPECT_NEAR(feedback.rate_sample.value().saturated_rate.value(), kLinkRate, 1);
}

TEST(RateSamplerTest, ShortRunOnlyBoundsTheRate) {
  const RateSample sample = send_run(5, 100, 0).rate_sample.value();
  EXPECT_FALSE(sample.saturated_rate);
  EXPECT_LT(sample.min_rate, kLinkRate);
  EXPECT_GT(sample.max_rate, kLinkRate);
  EXPECT_FALSE(send_run(2, 100, 0).rate_sample);
}

TEST(RateSamplerTest, DroppedPacketsDoNotRaiseTheRate) {
  EXPECT_NEAR(send_run(40, 2, 0).rate_sample.value().saturated_rate.value(), kLinkRate, 1);
}

TEST(RateSamplerTest, PacketNumbersNeedNotStartAtZero) {
  EXPECT_NEAR(send_run(40, 100, 90'000).rate_sample.value().saturated_rate.value(), kLinkRate, 1);
}

}  // namespace
}  // namespace pullwire
