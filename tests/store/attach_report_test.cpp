// The evidence that an attach reads for `receipts_lost` and `outbox_behind`.
#include "sender/known_marks.hpp"
#include "store/memory_receipts.hpp"
#include "tests/store/receipt_helpers.hpp"

namespace pullwire {
namespace {

class AttachReports : public ::testing::Test {
 protected:
  AttachReports() { connection_.request.has_durable_outbox = true; }

  /// Attaches, and keeps the marks of the reply as a sender does.
  AttachResult attach_outbox(TestConnection& connection) {
    AttachResult result = connection.attach(store_);
    std::set<std::uint32_t> ids = connection.request.mark_ids.value_or(std::set<std::uint32_t>());
    ids.insert(result.mark_ids.begin(), result.mark_ids.end());
    connection.request.mark_ids = ids;
    connection.request.latest_mark = result.latest_mark;
    return result;
  }
  void consume_range(TestConnection& connection, SequenceRange sequences) {
    run_write(store_, connection.make_write({sequences}));
    connection.request.confirmed.insert(sequences);
  }
  std::vector<SequenceRange> list_lost_ranges(TestConnection& connection) {
    std::vector<SequenceRange> ranges;
    const auto report = attach_outbox(connection).receipts_lost;
    for (const StreamRange& range : report.value_or(RollbackReport()).lost_ranges) {
      ranges.push_back(range.sequences);
    }
    return ranges;
  }

  MemoryReceiptStore store_{make_id(1), true, true};
  TestConnection connection_;
};

TEST_F(AttachReports, MarkCoversMessagesThatWereStoredAfterTheRequest) {
  attach_outbox(connection_);
  TestConnection copy = connection_;
  copy.restart_sender(2);
  copy.request.confirmed.insert({0, 2});
  // The request was made before the outbox had the two messages, so its `exposed_sequence` is 0.
  attach_outbox(connection_);
  consume_range(connection_, {0, 2});
  EXPECT_THAT(list_lost_ranges(copy), ::testing::ElementsAre(SequenceRange{0, 2}));
}

TEST_F(AttachReports, LostMarkReportsOnlyItsOwnSequences) {
  attach_outbox(connection_);
  TestConnection copy = connection_;
  consume_range(connection_, {0, 2});
  const RowMap backup = store_.copy_rows();
  copy.restart_sender(4);
  attach_outbox(copy);
  consume_range(copy, {0, 4});
  store_.restore_rows(backup);
  consume_range(connection_, {2, 4});
  // The first reply is lost.
  copy.attach(store_);
  EXPECT_THAT(list_lost_ranges(copy), ::testing::ElementsAre(SequenceRange{2, 4}));
}

TEST_F(AttachReports, RowWithEightMarksGetsAnother) {
  attach_outbox(connection_);
  for (std::uint64_t sequence = 0; sequence < 7; ++sequence) {
    consume_range(connection_, {sequence, sequence + 1});
    attach_outbox(connection_);
  }
  TestConnection copy = connection_;
  connection_.request.confirmed.insert_value(7);
  copy.restart_sender(8);
  attach_outbox(copy);
  consume_range(copy, {7, 8});
  EXPECT_THAT(list_lost_ranges(connection_), ::testing::ElementsAre(SequenceRange{7, 8}));
}

TEST_F(AttachReports, AttachesWithoutAVerdictDisplaceNoMark) {
  attach_outbox(connection_);
  TestConnection copy = connection_;
  connection_.request.confirmed.insert_value(0);
  copy.restart_sender(2);
  attach_outbox(copy);
  consume_range(copy, {0, 1});
  for (int count = 0; count < 10; ++count) {
    attach_outbox(copy);
  }
  EXPECT_THAT(list_lost_ranges(connection_), ::testing::ElementsAre(SequenceRange{0, 1}));
}

TEST_F(AttachReports, DisplacedMarksReportNoLoss) {
  attach_outbox(connection_);
  consume_range(connection_, {0, 1});
  for (std::uint64_t sequence = 1; sequence < 200; ++sequence) {
    TestConnection idle_copy = connection_;
    idle_copy.restart_sender(sequence);
    for (std::uint64_t count = 0; count < sequence % 12; ++count) {
      attach_outbox(connection_);
      consume_range(connection_, {sequence, sequence + 1});
      ++sequence;
    }
    ASSERT_THAT(list_lost_ranges(idle_copy), ::testing::IsEmpty());
    ASSERT_THAT(list_lost_ranges(connection_), ::testing::IsEmpty());
    consume_range(connection_, {sequence, sequence + 1});
  }
}

TEST_F(AttachReports, IntactStoreReportsNoLossAfterAnEmptyOneDisplacedManyMarks) {
  KnownMarks marks;
  const auto attach_with_known_marks = [&] {
    connection_.request.mark_ids = marks.list_ids();
    const AttachResult result = connection_.attach(store_);
    marks.add_reply(connection_.request,
                    {.receipts_lost = result.receipts_lost, .mark_ids = result.mark_ids});
    return result.receipts_lost.has_value();
  };
  // Each stream keeps a mark of its own, and an outbox otherwise keeps 64 former ids.
  for (std::uint64_t sequence = 0; sequence < 80; ++sequence) {
    ASSERT_FALSE(attach_with_known_marks());
    consume_range(connection_, {sequence, sequence + 1});
    connection_.restart_sender(sequence + 1);
  }
  connection_.request.exposed_sequence = 80;
  RowMap intact_rows = store_.copy_rows();
  store_.restore_rows({});
  ASSERT_TRUE(attach_with_known_marks());
  store_.restore_rows(std::move(intact_rows));
  EXPECT_FALSE(attach_with_known_marks());
}

TEST_F(AttachReports, StreamsThatACopyHasSettledHideNoEarlierOne) {
  TestConnection discarded;
  discarded.attach(store_);
  consume_range(discarded, {0, 1});
  for (std::uint64_t sequence = 1; sequence <= kLatestStreamCount; ++sequence) {
    connection_.restart_sender(sequence);
  }
  TestConnection copy = connection_;
  attach_outbox(copy);
  for (std::uint64_t sequence = 0; sequence < kLatestStreamCount; ++sequence) {
    consume_range(copy, {sequence, sequence + 1});
  }
  connection_.restart_sender(kLatestStreamCount + 1);
  EXPECT_EQ(attach_outbox(connection_).positions.front().tags.stream_id,
            discarded.request.streams[0].stream_id);
}

TEST_F(AttachReports, PositionWithoutItsLaterTagsIsTruncated) {
  attach_outbox(connection_);
  consume_range(connection_, {1, 2});
  for (std::size_t count = 0; count < kLatestStreamCount; ++count) {
    TestConnection other;
    other.attach(store_);
    consume_range(other, {0, 1});
  }
  const StreamPosition position = attach_outbox(connection_).positions.front();
  EXPECT_THAT(position.tags.later_tags, ::testing::IsEmpty());
  EXPECT_TRUE(position.further_tags.is_truncated);
}

TEST(StreamTags, TruncatedListOmitsNoTagBeforeItsLast) {
  StreamReceipts receipts;
  receipts.add_run({{0, 1}, Verdict::forgotten});
  receipts.add_run({{1, 2001}});
  // Each two tags are a series. Those from 1,201 to 1,400 were trimmed.
  for (std::uint64_t sequence = 1; sequence < 2001; ++sequence) {
    if (sequence <= 1200 || sequence > 1400) {
      receipts.add_tag(sequence, sequence * sequence);
    }
  }
  const FurtherTags further = receipts.get_further_tags();
  EXPECT_TRUE(further.is_truncated);
  EXPECT_EQ(further.series.size(), 600 - kMaxLaterTags / 2);
}

}  // namespace
}  // namespace pullwire
