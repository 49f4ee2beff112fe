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

class RegressionSeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(RegressionSeedTest, KeepsEveryGuarantee) {
  EXPECT_EQ(simulate_faults(GetParam()).violation, std::nullopt);
}

// Each of these found a bug: see journal/simulator-bugs.md.
INSTANTIATE_TEST_SUITE_P(Seeds, RegressionSeedTest, testing::Values(3457),
                         testing::PrintToStringParamName());

TEST(FaultSimulationTest, SeedDeterminesTheRun) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_EQ(simulate_faults(seed).counts, simulate_faults(seed).counts);
    EXPECT_NE(simulate_faults(seed).counts, simulate_faults(seed + 1).counts);
  }
}

}  // namespace
}  // namespace pullwire::sim
