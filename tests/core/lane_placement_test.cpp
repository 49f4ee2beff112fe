#include "sender/connection/lane_placement.hpp"

#include <gmock/gmock.h>

#include "sender/connection/group_routing.hpp"

namespace pullwire {
namespace {

constexpr std::uint64_t kSenderCount = 20'000;
constexpr std::uint64_t kSlotRate = 1000;

TEST(LanePlacementTest, SharesFollowTheWeightsAndDrainingMembersComeLast) {
  const std::vector<GroupMember> members = {{"a", {}, 1}, {"b", {}, 0}, {"c", {}, 3}};
  std::array<double, 3> first_shares{};
  for (std::uint64_t sender = 0; sender < kSenderCount; ++sender) {
    const std::vector<std::size_t> ranking =
        rank_members(members, hash_name("gw" + std::to_string(sender)), sender % 8);
    first_shares.at(ranking.front()) += 1.0 / kSenderCount;
    ASSERT_EQ(ranking.back(), 1U);
  }
  EXPECT_NEAR(first_shares[0], 0.25, 0.01);
  EXPECT_NEAR(first_shares[2], 0.75, 0.01);
}

TEST(LanePlacementTest, NewMemberMovesNoLaneBetweenTwoOthers) {
  const std::vector<GroupMember> members = {{"a"}, {"b"}, {"c"}, {"d"}};
  for (std::uint64_t sender = 0; sender < kSenderCount; ++sender) {
    std::vector<std::size_t> ranking = rank_members(members, sender, 0);
    std::erase(ranking, 3);
    ASSERT_EQ(ranking, rank_members({members.begin(), members.end() - 1}, sender, 0));
  }
}

class LaneWidthTest : public testing::Test {
 protected:
  /// Returns the width after `duration` at `rate` bytes per second.
  std::uint32_t offer_load(std::uint64_t rate, Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) {
      now_ += 100ms;
      offered_size_ += rate / 10;
      width_.update_value(now_, offered_size_);
    }
    return width_.get_value();
  }

  Instant now_;
  std::uint64_t offered_size_ = 0;
  LaneWidth width_{now_, 8, kSlotRate};
};

TEST_F(LaneWidthTest, DoublesWithTheLoadUpToTheLaneCount) {
  EXPECT_EQ(offer_load(kSlotRate, 1min), 1U);
  EXPECT_EQ(offer_load(3 * kSlotRate, 20s), 4U);
  EXPECT_EQ(offer_load(1000 * kSlotRate, 100ms), 8U);
}

TEST_F(LaneWidthTest, IgnoresAShortBurst) {
  offer_load(0, 1min);
  EXPECT_EQ(offer_load(9 * kSlotRate, 1s), 1U);
}

TEST_F(LaneWidthTest, HalvesOnlyAfterALongTimeBelowAQuarter) {
  ASSERT_EQ(offer_load(8 * kSlotRate, 20s), 8U);
  EXPECT_EQ(offer_load(2 * kSlotRate, 1h), 8U);
  EXPECT_EQ(offer_load(kSlotRate, LaneWidth::kShrinkDelay - 1s), 8U);
  EXPECT_EQ(offer_load(kSlotRate, 1h), 4U);
  EXPECT_EQ(offer_load(0, 2 * LaneWidth::kShrinkDelay + 1s), 1U);
}

}  // namespace
}  // namespace pullwire
