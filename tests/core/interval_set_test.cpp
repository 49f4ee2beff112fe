#include "base/interval_set.hpp"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace pullwire {
namespace {

constexpr std::uint64_t kValueCount = 96;

TEST(IntervalSetTest, MatchesABitsetUnderRandomOperations) {
  std::mt19937_64 generator(1);
  IntervalSet set;
  std::bitset<kValueCount + 1> expected;
  for (int step = 0; step < 5000; ++step) {
    const std::uint64_t begin = generator() % kValueCount;
    const Interval interval{begin, std::min(kValueCount, begin + generator() % 9)};
    const bool inserts = generator() % 2 == 0;
    const std::size_t previous_count = expected.count();
    for (std::uint64_t value = interval.begin; value < interval.end; ++value) {
      expected[value] = inserts;
    }
    if (inserts) {
      ASSERT_EQ(set.insert(interval), expected.count() - previous_count);
    } else {
      set.erase(interval);
    }
    ASSERT_EQ(set.count_values(), expected.count());
    // Adjacent ranges are merged, so each range starts after an absent value.
    ASSERT_EQ(set.size(), (expected & ~(expected << 1)).count());
    const std::uint64_t probe = generator() % kValueCount;
    std::uint64_t absent = probe;
    while (expected[absent]) {
      ++absent;
    }
    ASSERT_EQ(set.find_absent(probe), absent);
    const IntervalSet tail = set.intersect({probe, kValueCount});
    ASSERT_EQ(tail.count_values(), (expected >> probe).count());
    ASSERT_EQ(set.subtract(tail).count_values(), expected.count() - tail.count_values());
  }
}

// Quadratic work would take hours here, and exceed the test's timeout.
TEST(IntervalSetTest, SubtractsMillionsOfRanges) {
  constexpr std::uint64_t kRangeCount = 2'000'000;
  IntervalSet set;
  IntervalSet other;
  IntervalSet expected;
  for (std::uint64_t begin = 0; begin < 8 * kRangeCount; begin += 8) {
    set.insert({begin, begin + 6});
    other.insert({begin + 1, begin + 2});
    other.insert({begin + 4, begin + 7});
    expected.insert({begin, begin + 1});
    expected.insert({begin + 2, begin + 4});
  }
  EXPECT_TRUE(std::ranges::equal(set.subtract(other), expected));
}

}  // namespace
}  // namespace pullwire
