// Drives UplinkModel and RateSampler with a bulk transfer over the lab's link model.
#include "sender/congestion/uplink_model.hpp"

#include <gtest/gtest.h>

#include "tests/rate_control/bottleneck.hpp"

namespace pullwire {
namespace {

TEST(UplinkModelTest, FindsAnUnknownRateAndKeepsTheQueueShort) {
  for (const int megabits : {1, 20, 100, 1000}) {
    SCOPED_TRACE(megabits);
    Bottleneck bottleneck("rtt_ms=40, buffer_ms=2000, mbit=" + std::to_string(megabits));
    const auto& flow = bottleneck.add_flow<PullwireFlow>();
    bottleneck.run_for(3s);
    EXPECT_EQ(bottleneck.run_for(12s), 0);
    EXPECT_GT(flow.megabits_per_second, 0.98 * megabits);
    // At 1 Mbit/s a packet takes 12 ms, and the delay includes its own transmission.
    EXPECT_LT(flow.max_queue_delay, megabits == 1 ? 40ms : 15ms);
  }
}

TEST(UplinkModelTest, ToleratesRandomLossAndJitter) {
  for (const std::string path : {"loss=0.04, loss_burst=3, jitter_ms=5, buffer_ms=100",
                                 "loss=0.01, jitter_ms=10, buffer_ms=1000",
                                 "loss=0.02, buffer_ms=20", "loss=0.0005, buffer_ms=20"}) {
    SCOPED_TRACE(path);
    Bottleneck bottleneck("rtt_ms=50, mbit=40, " + path);
    const auto& flow = bottleneck.add_flow<PullwireFlow>();
    bottleneck.run_for(2s);
    bottleneck.run_for(10s);
    EXPECT_GT(flow.megabits_per_second, 0.9 * 40);
  }
}

TEST(UplinkModelTest, FitsABufferMuchShorterThanTheRoundTrip) {
  Bottleneck bottleneck("rtt_ms=80, mbit=50, buffer_ms=2");
  const auto& flow = bottleneck.add_flow<PullwireFlow>();
  bottleneck.run_for(5s);
  EXPECT_LT(bottleneck.run_for(10s), 0.005);
  EXPECT_GT(flow.megabits_per_second, 0.85 * 50);
}

TEST(UplinkModelTest, LowersItsGuessBehindABufferOfOnePacket) {
  for (const std::string path : {"rtt_ms=600", "rtt_ms=300, jitter_ms=5"}) {
    SCOPED_TRACE(path);
    Bottleneck bottleneck("mbit=1, buffer_ms=6, " + path);
    const auto& flow = bottleneck.add_flow<PullwireFlow>();
    bottleneck.run_for(30s);
    EXPECT_LT(flow.get_controller().get_rate() * 8e-6, 2);
  }
}

TEST(UplinkModelTest, FollowsARateThatFallsAndRecovers) {
  Bottleneck bottleneck("rtt_ms=40, mbit=50, buffer_ms=1000",
                        "{at_s=2, for_s=4, kind='set_path', mbit=5}");
  const auto& flow = bottleneck.add_flow<PullwireFlow>();
  bottleneck.run_for(4s);
  bottleneck.run_for(2s);
  EXPECT_LT(flow.max_queue_delay, 20ms);
  bottleneck.run_for(1s);
  bottleneck.run_for(1s);
  EXPECT_GT(flow.megabits_per_second, 45);
}

TEST(UplinkModelTest, TakesALongerRouteForNoQueueOfItsOwn) {
  Bottleneck bottleneck("rtt_ms=20, mbit=100, buffer_ms=100",
                        "{at_s=2, kind='set_path', rtt_ms=80}");
  const auto& flow = bottleneck.add_flow<PullwireFlow>();
  bottleneck.run_for(3s);
  EXPECT_EQ(bottleneck.run_for(10s), 0);
  EXPECT_GT(flow.megabits_per_second, 75);
}

TEST(UplinkModelTest, StaysNearTheRateOfAPolicer) {
  for (const std::string path : {"rtt_ms=30, policer_kib=8", "rtt_ms=30, policer_kib=32",
                                 "rtt_ms=30, policer_kib=128", "rtt_ms=5, policer_kib=128"}) {
    SCOPED_TRACE(path);
    Bottleneck bottleneck("mbit=20, " + path);
    const auto& flow = bottleneck.add_flow<PullwireFlow>();
    bottleneck.run_for(3s);
    EXPECT_LT(bottleneck.run_for(12s), 0.05);
    EXPECT_GT(flow.megabits_per_second, 0.85 * 20);
  }
}

TEST(UplinkModelTest, LeavesALowEstimateWhenPacketsTakeLongerThanTheRoundTrip) {
  Bottleneck bottleneck("rtt_ms=0.2, mbit=200", "{at_s=0, for_s=1, kind='set_path', mbit=1}");
  const auto& flow = bottleneck.add_flow<PullwireFlow>();
  bottleneck.run_for(1s);
  ASSERT_LT(flow.get_controller().get_rate() * 8e-6, 2);
  bottleneck.run_for(500ms);
  EXPECT_GT(flow.get_controller().get_rate() * 8e-6, 100);
}

TEST(UplinkModelTest, KeepsItsEstimateWhileIdle) {
  Bottleneck bottleneck("rtt_ms=20, mbit=300");
  const auto& flow = bottleneck.add_flow<PullwireFlow>();
  bottleneck.run_for(1s);
  bottleneck.skip_time(60s);
  bottleneck.run_for(50ms);
  EXPECT_NEAR(flow.get_controller().get_rate() * 8e-6, 300, 30);
}

TEST(UplinkModelTest, UnpacedPacketsDoNotBlockTheUplinkAfterTheirAck) {
  UplinkModel model;
  SentPacket packet{.send_time = kOrigin, .wire_size = kPacketSize};
  for (int count = 0; count < 100'000; ++count) {
    packet.uplink_mark = model.add_packet(kOrigin, kPacketSize);
    model.remove_from_flight(packet);
  }
  model.add_feedback(kOrigin + 20ms,
                     {.send_time = kOrigin, .sent_bytes = packet.uplink_mark.sent_bytes});
  EXPECT_GT(model.get_allowance(kOrigin + 250ms, 1ms, 20ms), 0);
}

TEST(UplinkModelTest, ImpossibleDelayDoesNotBlockTheUplink) {
  UplinkModel model;
  const UplinkMark mark = model.add_packet(kOrigin, kPacketSize);
  model.add_feedback(
      kOrigin + 20ms,
      {.send_time = kOrigin, .sent_bytes = mark.sent_bytes, .queue_delay = 1h, .excess_delay = 1h});
  EXPECT_GT(model.get_allowance(kOrigin + 30ms, 1ms, 20ms), 0);
}

}  // namespace
}  // namespace pullwire
