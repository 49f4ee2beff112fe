#include "path/sent_packets.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

struct LossCounter final : PacketObserver {
  void handle_packet_acked(const SentPacket& /*packet*/) override {}
  void handle_packet_lost(const SentPacket& /*packet*/) override { ++lost_count; }
  void handle_loss_confirmed(const SentPacket& /*packet*/) override { ++confirmed_count; }
  int lost_count = 0;
  int confirmed_count = 0;
};

TEST(SentPacketsTest, OverduePacketIsLostOnlyOnceALaterOneArrives) {
  SentPackets packets;
  for (int count = 0; count < 4; ++count) {
    packets.add_packet({.send_time = Instant(1s), .wire_size = 1100});
  }
  LossCounter counter;
  packets.declare_all_overdue(counter);
  packets.handle_ack(Instant(2s), {.ranges = {{{0, 1}}}, .range_count = 1}, 20ms, counter);
  EXPECT_EQ(counter.lost_count, 4);
  EXPECT_EQ(counter.confirmed_count, 0);
  packets.handle_ack(Instant(2s), {.ranges = {{{3, 4}, {0, 1}}}, .range_count = 2}, 20ms, counter);
  EXPECT_EQ(counter.lost_count, 4);
  EXPECT_EQ(counter.confirmed_count, 2);
}

TEST(SentPacketsTest, TrimHintLosesOnlyAPacketWithData) {
  SentPackets packets;
  const auto first_number = static_cast<std::uint32_t>(packets.get_next_number());
  packets.add_packet({.send_time = Instant(1s), .wire_size = 140});
  packets.add_packet({.send_time = Instant(1s), .positions = {0, 1000}, .wire_size = 1100});
  LossCounter counter;
  packets.declare_lost(first_number, counter);
  EXPECT_EQ(counter.lost_count, 0);
  packets.declare_lost(first_number + 1, counter);
  EXPECT_EQ(counter.lost_count, 1);
}

}  // namespace
}  // namespace pullwire
