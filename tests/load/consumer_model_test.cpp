#include "lab/load/consumer_model.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "tests/load/scenario_text.hpp"

namespace pullwire::lab {
namespace {

struct Settlement {
  std::uint32_t index = 0;
  Duration time{};
};

/// Hands over `count` messages at `now` and advances virtual time until nothing more is settled.
std::vector<Settlement> settle_messages(const Scenario& scenario, std::uint32_t count,
                                        Duration now) {
  ConsumerModel model(scenario, 0);
  ConsumerQueue<std::uint32_t> queue(model);
  for (std::uint32_t index = 0; index < count; ++index) {
    queue.push_message(index, {0, 0, index}, now);
  }
  std::vector<Settlement> settlements;
  for (; now != Duration::max(); now = queue.get_next_time(now)) {
    while (const auto index = queue.pop_message(now)) {
      settlements.push_back({*index, now});
    }
  }
  return settlements;
}

TEST(ConsumerModel, SettlesAtOnceAndInOrderByDefault) {
  const auto settlements = settle_messages(make_scenario(), 100, 1s);
  ASSERT_EQ(settlements.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(settlements, {}, &Settlement::index));
  EXPECT_EQ(settlements.back().time, 1s);
}

TEST(ConsumerModel, DelaysOverlapAndJitterReorders) {
  const auto settlements = settle_messages(
      make_scenario({"aggregators.consume_delay_ms=5", "aggregators.consume_jitter_ms=10"}), 100,
      1s);
  ASSERT_EQ(settlements.size(), 100);
  EXPECT_FALSE(std::ranges::is_sorted(settlements, {}, &Settlement::index));
  EXPECT_GE(settlements.front().time, 1005ms);
  EXPECT_LE(settlements.back().time, 1015ms);
}

TEST(ConsumerModel, RateLimitEndsWithItsEvent) {
  const auto settlements = settle_messages(make_scenario({}, R"(
[[events]]
at_s = 1
kind = "set_consumer"
consume_per_s = 8
for_s = 2
)"),
                                           100, 1s);
  ASSERT_EQ(settlements.size(), 100);
  EXPECT_EQ(settlements[15].time, 2875ms);
  EXPECT_EQ(settlements[16].time, 3s);
  EXPECT_EQ(settlements.back().time, 3s);
}

TEST(ConsumerModel, StallEarnsNoBurstUnderARateLimit) {
  const std::string stall = "[[events]]\nat_s = 1\nkind = \"stall_consumer\"\n";
  const std::vector<std::string> limit = {"aggregators.consume_per_s=8"};
  EXPECT_TRUE(settle_messages(make_scenario(limit, stall), 3, 1s).empty());
  const auto settlements = settle_messages(make_scenario(limit, stall + "for_s = 2"), 3, 1s);
  ASSERT_EQ(settlements.size(), 3);
  EXPECT_EQ(settlements[0].time, 3s);
  EXPECT_GE(settlements[1].time, 3100ms);
}

TEST(ConsumerModel, RejectsByMessageAndReleasesByHandOver) {
  const ConsumerModel model(
      make_scenario({"aggregators.reject_fraction=0.1", "aggregators.release_fraction=0.5"}), 0);
  std::uint32_t rejected_count = 0;
  std::uint32_t released_count = 0;
  for (std::uint32_t index = 0; index < 2000; ++index) {
    std::vector<Decision> decisions;
    for (std::uint32_t handed_count = 1; handed_count <= 30; ++handed_count) {
      decisions.push_back(model.get_decision({0, 0, index}, handed_count));
    }
    released_count += std::erase(decisions, Decision::release);
    ASSERT_FALSE(decisions.empty());
    ASSERT_EQ(std::ranges::count(decisions, decisions.front()), decisions.size());
    rejected_count += decisions.front() == Decision::reject ? 1 : 0;
  }
  EXPECT_NEAR(rejected_count, 200, 50);
  EXPECT_NEAR(released_count, 30'000, 600);
}

}  // namespace
}  // namespace pullwire::lab
