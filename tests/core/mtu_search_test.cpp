#include "path/mtu_search.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

TEST(MtuSearchTest, LateAckOfAProbeResumesAnEndedSearch) {
  MtuSearch search(28, Instant());
  const std::uint32_t first_size = search.start_probe(Instant(), 20ms);
  Instant now;
  do {
    now = search.get_probe_time();
  } while (search.start_probe(now, 20ms) != 0);
  ASSERT_LT(search.get_mtu(), first_size);

  search.handle_packet_acked(now, first_size, true);
  EXPECT_EQ(search.get_mtu(), first_size);
  EXPECT_EQ(search.get_probe_time(), now);
  EXPECT_GT(search.start_probe(now, 20ms), first_size);
}

}  // namespace
}  // namespace pullwire
