#include "store/fingerprint_chain.hpp"

#include <gmock/gmock.h>

namespace pullwire {
namespace {

TEST(FingerprintChain, KeepsTheLastMessageBeforeAnotherHistoryInAnyOrder) {
  constexpr std::uint32_t kDivergedSequence = 337;
  constexpr std::uint32_t kMessageCount = 8192;
  const auto get_value = [](std::uint32_t sequence, bool is_diverged) {
    return 2 * (sequence + 2) + (is_diverged ? 1 : 0);
  };
  for (const std::uint32_t reorder_mask : {0, 1, 7}) {
    FingerprintChain chain;
    for (std::uint32_t index = 0; index < kMessageCount; ++index) {
      const std::uint32_t sequence = index ^ reorder_mask;
      const bool is_diverged = sequence >= kDivergedSequence;
      chain.add_fingerprint(
          sequence, {get_value(sequence, is_diverged), get_value(sequence - 1, is_diverged)});
    }
    std::vector<SequenceFingerprint> fingerprints;
    chain.append_unconfirmed({0, kMessageCount}, {}, fingerprints);
    EXPECT_EQ(fingerprints.size(), 16U);
    for (const std::uint32_t sequence : {kDivergedSequence - 1, kMessageCount - 1}) {
      EXPECT_THAT(fingerprints, testing::Contains(SequenceFingerprint{
                                    sequence, get_value(sequence, sequence >= kDivergedSequence)}));
    }
  }
}

TEST(FingerprintChain, StaysBoundedIfNoMessageFollowsItsPredecessor) {
  FingerprintChain chain;
  for (std::uint64_t sequence = 0; sequence < 1000; ++sequence) {
    chain.add_fingerprint(sequence, {1, 2});
  }
  EXPECT_EQ(chain.entries.size(), 32U);
  EXPECT_EQ(chain.entries.back().sequence, 999U);
}

}  // namespace
}  // namespace pullwire
