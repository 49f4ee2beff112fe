// The protocol on a few random networks, and on the scenarios that broke its predecessors.
#include <gtest/gtest.h>

#include "lab/networks/judge.hpp"
#include "lab/networks/random_network.hpp"
#include "tests/support/build_paths.hpp"

namespace pullwire::networks {
namespace {

constexpr double kMaxPacketCount = 10'000;
/// Handshakes dominate the cost of larger networks.
constexpr std::size_t kMaxConnectionCount = 100;

TEST(QuickNetworksTest, NoneCollapsesAndFewExceedALimit) {
  int network_count = 0;
  int failure_count = 0;
  std::string failures;
  for (std::uint64_t seed = 1; network_count < 30; ++seed) {
    const lab::Scenario scenario = *parse_network(draw_network(seed, kMaxPacketCount));
    if (scenario.gateways.size() * scenario.aggregators.count > kMaxConnectionCount) {
      continue;
    }
    ++network_count;
    const Judgement judgement = simulate_and_judge(scenario);
    EXPECT_FALSE(judgement[Criterion::collapse].has_failed()) << seed;
    if (judgement.find_failure()) {
      ++failure_count;
      failures += std::to_string(seed) + ": " + judgement.format_scores(false) + "\n";
    }
  }
  // docs/contributors/networks.md lists the kinds of network that still fail.
  EXPECT_LE(failure_count, network_count / 6) << failures;
}

/// Several receivers share one narrow link. The parameter is the seed.
using SharedLinkTest = testing::TestWithParam<std::uint64_t>;

TEST_P(SharedLinkTest, DoesNotCollapse) {
  const Judgement judgement = simulate_and_judge(*parse_network(draw_network(GetParam(), 60'000)));
  EXPECT_FALSE(judgement[Criterion::collapse].has_failed()) << judgement.format_scores(false);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SharedLinkTest, testing::Values(201912, 7301174, 7400072));
// With 2,400 sessions each, these would take minutes under a sanitizer.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
INSTANTIATE_TEST_SUITE_P(LargeSeeds, SharedLinkTest, testing::Values(202197, 202341));
#endif

/// Network 7400072 with other arrivals and losses. The parameter is the seed of the run.
using SharedLinkRunTest = testing::TestWithParam<std::uint64_t>;

TEST_P(SharedLinkRunTest, DoesNotCollapse) {
  lab::Scenario scenario = *parse_network(draw_network(7400072, 60'000));
  scenario.seed = GetParam();
  const Judgement judgement = simulate_and_judge(scenario);
  EXPECT_FALSE(judgement[Criterion::collapse].has_failed()) << judgement.format_scores(false);
}

// Each of these once dropped over 35%.
INSTANTIATE_TEST_SUITE_P(Seeds, SharedLinkRunTest, testing::Values(1, 5, 6));

TEST(QuickNetworksTest, BrownoutStaysWithinItsLimits) {
  const Judgement judgement =
      simulate_and_judge(*lab::load_scenario(get_source_path("scenarios/brownout.toml")));
  EXPECT_LT(judgement[Criterion::latency].value, 600);
}

}  // namespace
}  // namespace pullwire::networks
