#include "wire/fingerprint_ranges.hpp"

#include <gmock/gmock.h>

#include "wire/attach.hpp"

namespace pullwire {
namespace {

TEST(FingerprintRanges, TheLimitReplacesTheLowestWithATruncatedRange) {
  std::vector<FingerprintRange> ranges = {
      {{2, 4}, 11}, {{4, 9}, 0, true, true}, {{20, 21}, 13}, {{1, 3}, 14}};
  limit_fingerprint_ranges(ranges, 3);
  EXPECT_EQ(ranges, (std::vector<FingerprintRange>{
                        {{1, 4}, 0, false, true}, {{4, 9}, 0, false, true}, {{20, 21}, 13}}));
}

TEST(FingerprintRanges, TheLimitFirstJoinsTheRangesOfEachRun) {
  std::vector<FingerprintRange> ranges = {
      {{2, 4}, 11}, {{4, 9}, 12, true}, {{20, 21}, 13}, {{21, 23}, 14, true}};
  limit_fingerprint_ranges(ranges, 3);
  EXPECT_EQ(ranges, (std::vector<FingerprintRange>{{{2, 9}, 12}, {{20, 23}, 14}}));
}

TEST(FingerprintRanges, SurviveAReplyInAnyOrder) {
  const AttachReply reply{
      .fingerprints = {{{2, 4}, UINT32_MAX}, {{4, 9}, 0, true, true}, {{1, 3}, 14}}};
  EXPECT_EQ(decode_attach_reply(encode_attach_reply(reply))->fingerprints, reply.fingerprints);
}

TEST(FingerprintRanges, AReplyWithoutRoomTruncatesTheLowest) {
  AttachReply reply;
  for (std::uint64_t index = 0; index < kMaxFingerprintRangeCount; ++index) {
    reply.fingerprints.push_back({{index << 40U, (index << 40U) + 1}, UINT32_MAX});
  }
  const Result<AttachReply> decoded = decode_attach_reply(encode_attach_reply(reply));
  ASSERT_TRUE(decoded);
  const std::vector<FingerprintRange>& ranges = decoded->fingerprints;
  const std::size_t removed_count = reply.fingerprints.size() - ranges.size() + 1;
  const std::uint64_t removed_end = reply.fingerprints[removed_count - 1].sequences.end;
  EXPECT_EQ(ranges.front(), (FingerprintRange{{0, removed_end}, 0, false, true}));
  EXPECT_EQ(ranges.back(), reply.fingerprints.back());
}

}  // namespace
}  // namespace pullwire
