#include "lab/sim/fault_simulation.hpp"

#include <gtest/gtest.h>

#include "lab/sim/configuration_simulation.hpp"
#include "lab/sim/random_world.hpp"

namespace pullwire::sim {
namespace {

constexpr std::uint64_t kSeedsPerTest = 10;

/// The parameter is the first of kSeedsPerTest seeds.
class QuickSeedsTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(QuickSeedsTest, KeepEveryGuarantee) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    EXPECT_EQ(simulate_faults(seed).violation, std::nullopt) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Ranges, QuickSeedsTest,
                         testing::Range<std::uint64_t>(1, 30 * kSeedsPerTest, kSeedsPerTest),
                         testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(Reverts, QuickSeedsTest,
                         testing::Range(kFirstRevertSeed, kFirstRevertSeed + 6 * kSeedsPerTest,
                                        kSeedsPerTest),
                         testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(Lanes, QuickSeedsTest,
                         testing::Range(kFirstLaneSeed, kFirstLaneSeed + 6 * kSeedsPerTest,
                                        kSeedsPerTest),
                         testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(Priorities, QuickSeedsTest,
                         testing::Values(kFirstPrioritySeed, kFirstPrioritySeed + kSeedsPerTest,
                                         kFirstLaneSeed + kFirstPrioritySeed,
                                         kFirstRevertSeed + kFirstPrioritySeed),
                         testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(Configurations, QuickSeedsTest,
                         testing::Range(kFirstConfigurationSeed,
                                        kFirstConfigurationSeed + 20 * kSeedsPerTest,
                                        kSeedsPerTest),
                         testing::PrintToStringParamName());

class RegressionSeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(RegressionSeedTest, KeepsEveryGuarantee) {
  EXPECT_EQ(simulate_faults(GetParam()).violation, std::nullopt);
}

// Each of these once found a bug (see journal/simulator-*.md). A change of timing gives a seed
// another run, so only the directed tests and planted_bugs.toml keep those bugs out.
INSTANTIATE_TEST_SUITE_P(
    Seeds, RegressionSeedTest,
    testing::Values(621, 1461, 1463, 1989, 2123, 2883, 3380, 3457, 6051, 7431, 9613, 10884, 12454,
                    14023, 39258, 49338, 59004, 63542, 13490, 32189, 38350, 49519, 77839, 4984,
                    75811, 76080, 608, 5677, 37924, 125284, 132819, 138202, 150896, 166997, 171129,
                    192952, 224089, 264821, 269544, 275278, 375680, 68413, 5413, 17855, 19898,
                    26114, 44895, 56700, 65169, 78573, 96, 353, 3299, 8386, 11128, 11303, 13420,
                    14246, 19571, 71830, 72026, 3962, 4968, 6967, 600116, 3003296, 7200301, 5000966,
                    11000525, 11007058, 22001075, 13018133, 24003055, 13036585, 31046468, 31086153,
                    13056517, 31065457, 13012460, 42036704, 42040282, 42093839, 13227, 320000773,
                    520045437, 520054114, 1000000802342, 500000010607, 500000010953, 930028794,
                    930094093, 970044996, 970074934, 1100072916, 1100090372, 1100075776, 7300475,
                    4300000487, 1340000787),
    testing::PrintToStringParamName());

// See journal/connection-owners.md.
INSTANTIATE_TEST_SUITE_P(Configurations, RegressionSeedTest,
                         testing::Values(88100786, 2000000002974, 2000000003748, 2000000005265,
                                         2000000007376, 2000000010634, 2000000103044),
                         testing::PrintToStringParamName());

// See WorldVariant.
INSTANTIATE_TEST_SUITE_P(Variants, RegressionSeedTest, testing::Range<std::uint64_t>(960, 980),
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
