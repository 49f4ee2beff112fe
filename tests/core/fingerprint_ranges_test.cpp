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

TEST(FingerprintRanges, TheLimitCountsADuplicateOnce) {
  std::vector<FingerprintRange> ranges = {{{2, 4}, 11}, {{6, 9}, 12}, {{2, 4}, 11}, {{6, 9}, 13}};
  limit_fingerprint_ranges(ranges, 3);
  EXPECT_EQ(ranges, (std::vector<FingerprintRange>{{{2, 4}, 11}, {{6, 9}, 12}, {{6, 9}, 13}}));
}

TEST(FingerprintRanges, TheDigestNeedsNoFingerprintOfAConfirmedMessage) {
  const std::vector<FingerprintRange> all = {
      {{6, 7}, 11}, {{2, 4}, 12}, {{0, 1}, 13}, {{8, 9}, 14}};
  IntervalSet confirmed;
  confirmed.insert_value(3);
  AttachReply reply{.fingerprints = all};
  reply.fingerprint_digest = limit_fingerprint_ranges(reply.fingerprints, 3, confirmed);
  EXPECT_EQ(reply.fingerprints,
            (std::vector<FingerprintRange>{{{0, 7}, 0, false, true}, all[1], all[3]}));
  EXPECT_EQ(decode_attach_reply(encode_attach_reply(reply))->fingerprint_digest,
            (FingerprintDigest{{{6, 7}, {0, 1}},
                               compute_fingerprint_digest(std::array{all[0], all[2]})}));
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
