#include "path/mtu_search.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

constexpr std::uint32_t kHeaderSize = 28;
constexpr std::uint32_t kBaseMtu = 1228;

void ack_data(MtuSearch& search, int packet_count) {
  for (int count = 0; count < packet_count; ++count) {
    search.handle_packet_acked(Instant(), search.get_mtu(), false);
  }
}

void lose_in_three_episodes(MtuSearch& search, std::uint32_t size) {
  for (const Duration time : {1s, 2s, 3s}) {
    search.handle_packet_lost(Instant(time), size);
    search.handle_packet_acked(Instant(time), 90, false);
  }
}

TEST(MtuSearchTest, EachProbeFollowsData) {
  MtuSearch search(kHeaderSize);
  ack_data(search, 39);
  EXPECT_EQ(search.get_probe_time(), kNever);
  ack_data(search, 2);
  EXPECT_EQ(search.get_probe_time(), Instant());
  search.handle_packet_acked(Instant(), search.start_probe(Instant(), 20ms), true);
  EXPECT_EQ(search.get_mtu(), 1500);
  EXPECT_EQ(search.get_probe_time(), kNever);

  lose_in_three_episodes(search, 1500);
  EXPECT_EQ(search.get_mtu(), kBaseMtu);
  EXPECT_FALSE(search.is_below_base());
  EXPECT_EQ(search.get_probe_time(), kNever);
}

TEST(MtuSearchTest, LossBetweenFullPacketsThatArriveIsNoBlackHole) {
  MtuSearch search(kHeaderSize);
  for (int count = 0; count < 10; ++count) {
    search.handle_packet_lost(Instant(count * 1s), kBaseMtu);
    ack_data(search, 1);
  }
  EXPECT_FALSE(search.is_below_base());
}

TEST(MtuSearchTest, PathBelowTheBaseSizeIsProbedUntilAFullPacketPasses) {
  MtuSearch search(kHeaderSize);
  lose_in_three_episodes(search, kBaseMtu);
  search.handle_packet_acked(Instant(3s), 1000, false);
  ASSERT_TRUE(search.is_below_base());
  EXPECT_EQ(search.start_probe(Instant(3s), 20ms), kBaseMtu);
  EXPECT_EQ(search.get_probe_time(), Instant(4s));
  search.handle_packet_acked(Instant(3s), kBaseMtu, true);
  EXPECT_FALSE(search.is_below_base());
}

TEST(MtuSearchTest, SearchResumesAsSoonAsTheBaseSizePasses) {
  MtuSearch search(kHeaderSize);
  lose_in_three_episodes(search, kBaseMtu);
  search.handle_packet_acked(Instant(3s), search.start_probe(Instant(3s), 20ms), true);
  ack_data(search, 41);
  EXPECT_EQ(search.get_probe_time(), Instant(3s));
}

TEST(MtuSearchTest, LateAckOfAProbeResumesAnEndedSearch) {
  MtuSearch search(kHeaderSize);
  const std::uint32_t first_size = search.start_probe(Instant(), 20ms);
  Instant now;
  do {
    ack_data(search, 41);
    now = search.get_probe_time();
  } while (search.start_probe(now, 20ms) != 0);
  ASSERT_LT(search.get_mtu(), first_size);

  search.handle_packet_acked(now, first_size, true);
  EXPECT_EQ(search.get_mtu(), first_size);
  ack_data(search, 41);
  EXPECT_EQ(search.get_probe_time(), now);
  EXPECT_GT(search.start_probe(now, 20ms), first_size);
}

}  // namespace
}  // namespace pullwire
