#include "path/ack_verifier.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

namespace pullwire {
namespace {

TEST(AckVerifier, KeepsNoTagsWhileTheDigestCountsUnlistedPackets) {
  const auto get_heap_size = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const std::size_t initial_size = get_heap_size();
  AckVerifier verifier;
  for (std::uint64_t number = 0; number < 1'000'000; ++number) {
    verifier.add_packet(number);
    ASSERT_TRUE(verifier.verify_ack(
        {.ranges = {{{number, number + 1}}}, .range_count = 1, .digest = {2 * number + 2, 0}}));
  }
  EXPECT_LT(get_heap_size(), initial_size + 1_MiB);
}

}  // namespace
}  // namespace pullwire
