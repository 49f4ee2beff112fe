#include "lab/sim/fault_simulation.hpp"

#include <gtest/gtest.h>

namespace pullwire::sim {
namespace {

constexpr std::uint64_t kSeedsPerTest = 50;

/// The parameter is the first of kSeedsPerTest seeds.
class QuickSeedsTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(QuickSeedsTest, KeepEveryGuarantee) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    EXPECT_EQ(simulate_faults(seed).violation, std::nullopt) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Ranges, QuickSeedsTest,
                         testing::Range<std::uint64_t>(1, 6 * kSeedsPerTest, kSeedsPerTest),
                         testing::PrintToStringParamName());

TEST(FaultSimulationTest, SeedDeterminesTheRun) {
  FaultResult previous;
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    const FaultResult result = simulate_faults(seed);
    EXPECT_EQ(result.counts, simulate_faults(seed).counts);
    EXPECT_NE(result.counts, std::exchange(previous, result).counts);
  }
}

}  // namespace
}  // namespace pullwire::sim
