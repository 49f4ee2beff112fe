#include <gtest/gtest.h>

#include <array>

#include "budget/overflow_detector.hpp"

namespace pullwire {
namespace {

constexpr std::uint64_t kPacketSize = 1500;

TEST(CapacityMeterTest, OneTrainMeasuresAnIdleLink) {
  CapacityMeter meter;
  Instant now{100s};
  const auto add_packets = [&](int count, Duration spacing) {
    for (; count > 0; --count) {
      now += spacing;
      meter.add_observation(
          {.data_bytes = kPacketSize, .first_arrival_time = now, .last_arrival_time = now});
    }
  };
  add_packets(10, 50ms);
  // A batch of the network card is not a train.
  add_packets(3, 1us);
  add_packets(10, 50ms);
  EXPECT_LT(meter.get_peak_rate(), 0.5e6);
  add_packets(40, 1ms);
  EXPECT_TRUE(meter.is_link_busy());
  add_packets(4, 50ms);
  EXPECT_FALSE(meter.is_link_busy());
  EXPECT_NEAR(meter.get_peak_rate(), 1.5e6, 0.03e6);
}

TEST(QueueMeterTest, IgnoresSendersThatQueueBehindTheirOwnPackets) {
  const std::array<char, 20> senders{};
  for (const bool is_independent : {false, true}) {
    QueueMeter meter;
    for (const char& sender : senders) {
      meter.add_sample(
          {.sender = &sender, .min_queue_delay = 30ms, .has_independent_delay = is_independent});
    }
    EXPECT_EQ(meter.finish_measurement(Instant(100s), 20ms), is_independent ? 30ms : 0ms);
  }
}

class OverflowDetectorTest : public testing::Test {
 protected:
  /// Each sender in turn has 100 packets arrive and `lost_count` lost.
  bool run_round(std::int64_t lost_count, bool is_busy, std::size_t sender_count = 20) {
    bool has_overflowed = false;
    for (std::size_t index = 0; index < sender_count; ++index) {
      detector_.add_gap(
          {.sender = &senders_.at(index), .lost_bytes = lost_count * std::int64_t{kPacketSize}});
      has_overflowed |= detector_.detect_overflow(
          100 * kPacketSize, {.is_busy = is_busy, .sender_count = sender_count});
    }
    return has_overflowed;
  }

  OverflowDetector detector_;
  std::array<char, 20> senders_{};
};

TEST_F(OverflowDetectorTest, LightLossOnlyOnABusyLinkIsAnOverflow) {
  EXPECT_FALSE(run_round(0, false));
  EXPECT_TRUE(run_round(2, true));
}

TEST_F(OverflowDetectorTest, LossThatAnIdleLinkHasTooIsRandom) {
  EXPECT_FALSE(run_round(5, false));
  EXPECT_FALSE(run_round(5, true));
}

TEST_F(OverflowDetectorTest, OneSenderCountsOnlyIfItIsAlone) {
  detector_.add_gap({.sender = senders_.data(), .lost_bytes = 1'000'000});
  EXPECT_FALSE(detector_.detect_overflow(kPacketSize, {.is_busy = true, .sender_count = 20}));
  detector_.discard_gaps();
  EXPECT_TRUE(run_round(12, true, 1));
}

TEST_F(OverflowDetectorTest, ReorderingIsNotLoss) {
  for (const char& sender : senders_) {
    detector_.add_gap({.sender = &sender, .lost_bytes = 10'000});
    detector_.add_gap({.sender = &sender, .lost_bytes = -10'000});
  }
  EXPECT_FALSE(detector_.detect_overflow(100 * kPacketSize, {.is_busy = true, .sender_count = 20}));
}

}  // namespace
}  // namespace pullwire
