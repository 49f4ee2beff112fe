#include <gtest/gtest.h>

#include "receiver/session/outcome_log.hpp"
#include "store/receipts/stream_receipts.hpp"

namespace pullwire {
namespace {

void add_receipt(StreamReceipts& receipts, std::uint64_t sequence, Verdict verdict) {
  receipts.add_run({{sequence, sequence + 1}, verdict});
  receipts.add_tag(sequence, 1000 + sequence);
}

TEST(StreamReceiptsTest, TrimmingNeverTurnsARejectionIntoAConsumption) {
  constexpr std::uint64_t kMessageCount = 1000;
  StreamReceipts receipts;
  for (std::uint64_t sequence = 0; sequence < kMessageCount; ++sequence) {
    add_receipt(receipts, sequence, sequence % 3 == 1 ? Verdict::rejected : Verdict::consumed);
  }
  IntervalSet confirmed;
  confirmed.insert({0, kMessageCount});
  EXPECT_TRUE(receipts.trim_rejections(confirmed));
  EXPECT_LT(receipts.runs.size(), 300U);
  for (std::uint64_t sequence = 0; sequence < kMessageCount; ++sequence) {
    std::vector<OutcomeRun> outcomes;
    receipts.append_outcomes({sequence, sequence + 1}, outcomes);
    const Verdict verdict = outcomes.at(0).verdict;
    ASSERT_NE(verdict, sequence % 3 == 1 ? Verdict::consumed : Verdict::rejected) << sequence;
    ASSERT_TRUE(sequence < 700 || verdict != Verdict::forgotten) << sequence;
  }
  EXPECT_EQ(receipts.get_tags({}).through_tag, 1000 + kMessageCount - 1);
}

TEST(StreamReceiptsTest, TagsAfterAGapAreListedSingly) {
  StreamReceipts receipts;
  for (const std::uint64_t sequence : {0, 1, 4, 3}) {
    add_receipt(receipts, sequence, Verdict::consumed);
  }
  const SettledTags tags = receipts.get_tags({});
  EXPECT_EQ(tags.through_tag, 1001U);
  EXPECT_EQ(tags.later_tags, (std::vector<std::uint64_t>{1003, 1004}));
}

TEST(OutcomeLogTest, RunsThatSpanSeveralPacketsAreResentFromTheFirstMissingOne) {
  constexpr Instant kStart{1h};
  OutcomeLog log;
  for (std::uint64_t sequence = 0; sequence < 20; ++sequence) {
    log.append_run({{sequence, sequence + 1}, Verdict::rejected, 1, std::string(200, 'x')});
  }
  OutcomesFrame frame;
  const auto write_packet = [&](Instant now) {
    std::array<std::byte, 1100> buffer{};
    ByteWriter writer(buffer);
    log.write_runs(now, writer, frame);
  };
  for (std::uint64_t expected_index = 0; log.has_unsent_runs(); expected_index = frame.end_index) {
    write_packet(kStart);
    ASSERT_EQ(frame.first_index, expected_index);
  }
  log.handle_acknowledgement(kStart + 10ms, 5, 50ms);
  EXPECT_FALSE(log.has_unsent_runs());
  log.handle_acknowledgement(kStart + 100ms, 5, 50ms);
  ASSERT_TRUE(log.has_unsent_runs());
  write_packet(kStart + 100ms);
  EXPECT_EQ(frame.runs.at(0).sequences.begin, 5U);
}

TEST(OutcomeLogTest, LostRunsAreSentAgainDespiteSlowProgress) {
  OutcomeLog log;
  for (std::uint64_t sequence = 0; sequence < 100; ++sequence) {
    log.append_run({{sequence, sequence + 1}, Verdict::rejected, 1, std::string(200, 'x')});
  }
  const Instant start(1s);
  OutcomesFrame frame;
  while (log.has_unsent_runs()) {
    std::array<std::byte, 1000> packet{};
    ByteWriter writer(packet);
    log.write_runs(start, writer, frame);
  }
  log.handle_acknowledgement(start + 100ms, 4, 150ms);
  EXPECT_FALSE(log.has_unsent_runs());
  log.handle_acknowledgement(start + 200ms, 8, 150ms);
  EXPECT_TRUE(log.has_unsent_runs());
}

}  // namespace
}  // namespace pullwire
