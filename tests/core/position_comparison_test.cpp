#include "receiver/position_comparison.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

class PositionComparisonTest : public testing::Test {
 protected:
  static constexpr StreamId kUnlistedId{{1}};
  static constexpr StreamId kListedId{{2}};
  static constexpr StreamId kNewId{{3}};

  /// The first stream that the outbox lists has the sequences from 15 to 19.
  PositionComparison compare_with(std::vector<Receipt> receipts,
                                  std::uint64_t confirmed_count = 20) {
    AttachRequest request{.is_first_attach = true,
                          .streams = {{kListedId, {15, 20}}, {kNewId, {20, kMaxCounter}}}};
    request.confirmed.insert({0, confirmed_count});
    return compare_positions(sender_, request, {.receipts = std::move(receipts)});
  }

  SenderRecord sender_{.identity = std::make_shared<SenderIdentity>()};
};

TEST_F(PositionComparisonTest, LossReachesBackIntoStreamsThatTheOutboxNoLongerLists) {
  const PositionComparison comparison =
      compare_with({{"", kUnlistedId, 1, {4, 15}}, {"", kListedId, 2, {0, 17}}});
  for (const auto& ranges : {comparison.lost_ranges, comparison.unreported_ranges}) {
    ASSERT_EQ(ranges.size(), 2U);
    EXPECT_EQ(ranges[0].stream_id, StreamId());
    EXPECT_EQ(ranges[0].sequences, (SequenceRange{0, 15}));
    EXPECT_EQ(ranges[1].sequences, (SequenceRange{17, 20}));
  }
}

TEST_F(PositionComparisonTest, LossAfterTheFirstListedStreamReachesNoFurther) {
  const PositionComparison comparison = compare_with({{"", kListedId, 1, {0, 20}}}, 22);
  ASSERT_EQ(comparison.lost_ranges.size(), 1U);
  EXPECT_EQ(comparison.lost_ranges[0].sequences, (SequenceRange{20, 22}));
}

TEST_F(PositionComparisonTest, StreamsWithoutTagsDisplaceNoneInTheReport) {
  std::vector<Receipt> receipts{{"", kUnlistedId, 1, {0, 30}, Verdict::consumed, 77}};
  for (std::uint8_t number = 10; number < 10 + kMaxSettledTagStreams; ++number) {
    receipts.push_back({"", {{number}}, number, {0, 1}, Verdict::forgotten});
  }
  EXPECT_EQ(compare_with(receipts).settled_tags.back().through_tag, 77U);
}

}  // namespace
}  // namespace pullwire
