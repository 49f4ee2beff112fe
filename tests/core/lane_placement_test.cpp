#include "sender/connection/lane_placement.hpp"

#include <gmock/gmock.h>

#include <set>

#include "sender/connection/group_routing.hpp"

namespace pullwire {
namespace {

constexpr std::uint64_t kSenderCount = 20'000;
constexpr std::uint64_t kSlotRate = 1'000'000;

TEST(LanePlacementTest, SharesFollowTheWeightsAndDrainingMembersComeLast) {
  const std::vector<GroupMember> members = {{"a", {}, 1}, {"b", {}, 0}, {"c", {}, 3}};
  for (const std::uint32_t width : {1U, 8U}) {
    std::array<double, 3> first_shares{};
    for (std::uint64_t sender = 0; sender < kSenderCount; ++sender) {
      for (const auto& ranking :
           rank_members(members, hash_name("gw" + std::to_string(sender)), width)) {
        first_shares.at(ranking.front()) += 1.0 / kSenderCount / width;
        ASSERT_EQ(ranking.back(), 1U);
      }
    }
    EXPECT_NEAR(first_shares[0], 0.25, 0.01);
    EXPECT_NEAR(first_shares[2], 0.75, 0.01);
  }
}

TEST(LanePlacementTest, SlotsTakeDifferentMembersAndKeepThemWhenTheWidthDoubles) {
  const std::vector<GroupMember> members = {{"a"}, {"b"}, {"c"}, {"d"}};
  for (std::uint64_t sender = 0; sender < 100; ++sender) {
    auto rankings = rank_members(members, sender, 4);
    std::set<std::size_t> preferred;
    for (const auto& ranking : rankings) {
      preferred.insert(ranking.front());
    }
    EXPECT_EQ(preferred.size(), 4U);
    rankings.resize(2);
    EXPECT_EQ(rankings, rank_members(members, sender, 2));
  }
}

TEST(LanePlacementTest, NewMemberMovesNoLightSenderBetweenTwoOthers) {
  const std::vector<GroupMember> members = {{"a"}, {"b"}, {"c"}, {"d"}};
  for (std::uint64_t sender = 0; sender < kSenderCount; ++sender) {
    auto rankings = rank_members(members, sender, 1);
    std::erase(rankings.front(), 3);
    ASSERT_EQ(rankings, rank_members({members.begin(), members.end() - 1}, sender, 1));
  }
}

class LaneWidthTest : public testing::Test {
 protected:
  /// Returns the width after `duration` at `rate` bytes per second.
  std::uint32_t offer_load(std::uint64_t rate, Duration duration,
                           std::uint64_t message_size = 10'000) {
    for (const Instant end = now_ + duration; now_ < end;) {
      now_ += 100ms;
      load_.size += rate / 10;
      load_.message_count += (rate / 10 + message_size - 1) / message_size;
      width_.update_value(now_, load_, LaneWidth::kSlotsPerLink * kSlotRate);
    }
    return width_.get_value();
  }

  Instant now_;
  OfferedLoad load_;
  LaneWidth width_{now_, 8};
};

TEST_F(LaneWidthTest, DoublesWithTheLoadUpToTheLaneCount) {
  EXPECT_EQ(offer_load(kSlotRate / 2, 1min), 1U);
  EXPECT_EQ(offer_load(3 * kSlotRate, 20s), 4U);
  EXPECT_EQ(offer_load(1000 * kSlotRate, 100ms), 8U);
}

TEST_F(LaneWidthTest, IgnoresAShortBurst) {
  offer_load(1000, 1min);
  EXPECT_EQ(offer_load(9 * kSlotRate, 1s), 1U);
}

TEST_F(LaneWidthTest, FollowsAHeavyFirstLoadAtOnceAndKeepsThatResult) {
  offer_load(0, 1min);
  EXPECT_EQ(offer_load(7 * kSlotRate, 300ms), 8U);
  EXPECT_EQ(offer_load(0, LaneWidth::kShrinkDelay - 1s), 8U);
  EXPECT_EQ(offer_load(0, 2 * LaneWidth::kShrinkDelay + 20s), 1U);
}

TEST_F(LaneWidthTest, IgnoresOneLargeMessageAtTheStart) {
  offer_load(15 * kSlotRate, 100ms, 2 * kSlotRate);
  EXPECT_EQ(offer_load(kSlotRate / 10, 2s), 1U);
}

TEST_F(LaneWidthTest, FollowsTheRateOfSmallMessages) {
  constexpr std::uint64_t kSize = 100;
  EXPECT_EQ(offer_load(kSize * LaneWidth::kSlotMessageRate / 2, 1min, kSize), 1U);
  EXPECT_EQ(offer_load(kSize * LaneWidth::kSlotMessageRate * 3, 20s, kSize), 4U);
}

TEST_F(LaneWidthTest, InitialWidthIsValidAndShrinksWithoutMessages) {
  EXPECT_EQ(LaneWidth(now_, 8, 0).get_value(), 1U);
  EXPECT_EQ(LaneWidth(now_, 8, 7).get_value(), 4U);
  EXPECT_EQ(LaneWidth(now_, 3, UINT64_MAX).get_value(), 4U);
  width_ = LaneWidth(now_, 8, 4);
  EXPECT_EQ(offer_load(0, LaneWidth::kShrinkDelay - 1s), 4U);
  EXPECT_EQ(offer_load(0, LaneWidth::kShrinkDelay + 2s), 1U);
}

TEST_F(LaneWidthTest, HalvesOnlyAfterALongTimeBelowAQuarter) {
  ASSERT_EQ(offer_load(8 * kSlotRate, 20s), 8U);
  EXPECT_EQ(offer_load(21 * kSlotRate / 10, 1h), 8U);
  EXPECT_EQ(offer_load(kSlotRate, LaneWidth::kShrinkDelay - 20s), 8U);
  EXPECT_EQ(offer_load(11 * kSlotRate / 10, 1h), 4U);
  EXPECT_EQ(offer_load(0, 2 * LaneWidth::kShrinkDelay + 1s), 1U);
}

}  // namespace
}  // namespace pullwire
