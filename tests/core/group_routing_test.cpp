#include "sender/connection/group_routing.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

Membership make_members(std::size_t count) {
  Membership members;
  while (members.size() < count) {
    members.push_back(hash_name("agg" + std::to_string(members.size()) + ".example"));
  }
  return members;
}

TEST(GroupRoutingTest, KeysSpreadEvenlyAndANewMemberTakesOnlyItsShare) {
  const Membership seven = make_members(7);
  const Membership eight = make_members(8);
  std::array<int, 8> counts{};
  for (std::uint64_t key = 0; key < 8000; ++key) {
    const std::size_t index = choose_member(eight, hash_name("gateway"), key);
    ++counts.at(index);
    EXPECT_TRUE(index == 7 || index == choose_member(seven, hash_name("gateway"), key));
  }
  for (const int count : counts) {
    EXPECT_NEAR(count, 1000, 120);
  }
}

TEST(GroupRoutingTest, LoadOfAFailedMemberSpreadsOverAllOthers) {
  const Membership members = make_members(8);
  std::array<int, 8> counts{};
  for (int sender = 0; sender < 7000; ++sender) {
    ++counts.at(rank_standbys(members, hash_name("gw" + std::to_string(sender)), members[0]).at(0));
  }
  EXPECT_EQ(counts[0], 0);
  for (const int count : std::span(counts).subspan(1)) {
    EXPECT_NEAR(count, 1000, 120);
  }
}

TEST(GroupRoutingTest, HashesKeepTheValuesThatOutboxesHaveStored) {
  EXPECT_EQ(hash_name("agg0.example"), 0x2e3004f039410179U);
  std::string indexes;
  for (std::uint64_t key = 0; key < 16; ++key) {
    indexes += std::to_string(choose_member(make_members(8), hash_name("gateway"), key));
  }
  EXPECT_EQ(indexes, "4141035316137665");
}

}  // namespace
}  // namespace pullwire
