// The known issues in which a bound on an attach omits a rollback report.
#include "tests/sim/revert_fixture.hpp"

namespace pullwire::sim {
namespace {

class KnownReportIssue : public RevertTest {
 protected:
  /// Restarts the sender on `image`, and returns its former disk.
  lab::DiskImage replace_outbox(const lab::DiskImage& image) {
    original_.sender.kill_process();
    lab::DiskImage former_image = original_.sender.get_disk().take_snapshot();
    original_.sender.get_disk().restore_snapshot(image);
    original_.outcomes.clear();
    PW_CHECK(original_.sender.start_process());
    return former_image;
  }

  /// The original outbox gets `delivered` for tag 11, and then `rejection_count` separate
  /// rejections. After a restore of the store, a copy gets the same outcomes, except for tag 11.
  /// Returns whether the original then gets `receipts_lost`.
  bool is_changed_verdict_reported(std::uint64_t rejection_count) {
    original_.is_holding = true;
    original_.payload_size = 100;
    original_.send_messages(11, 1 + 2 * rejection_count);
    run_for(2s);
    restart_sender(true);
    const lab::DiskImage outbox_backup = original_.sender.get_disk().take_snapshot();
    const lab::DiskImage store_backup = original_.receiver.get_disk().take_snapshot();
    for (std::uint64_t index = 0; index < rejection_count; ++index) {
      original_.rejected_tags.insert(13 + 2 * index);
    }
    original_.is_holding = false;
    run_for(5s);
    EXPECT_EQ(original_.outcomes.at(11), Outcome::delivered);
    restart_sender(true);
    const lab::DiskImage original_image = replace_outbox(outbox_backup);
    replace_store(original_, store_backup);
    original_.rejected_tags.insert(11);
    run_for(10s);
    EXPECT_EQ(original_.outcomes.at(11), Outcome::rejected);
    EXPECT_EQ(original_.sender_events[EventKind::receipts_lost], 0U);
    replace_outbox(original_image);
    run_for(5s);
    return original_.sender_events[EventKind::receipts_lost] != 0;
  }

  /// A copy has had its report. The original then settles tag 11, which is behind `start_count`
  /// later starts. Returns whether the copy gets another `outbox_behind`.
  bool is_late_receipt_reported(std::uint64_t start_count) {
    const lab::DiskImage backup = original_.sender.get_disk().take_snapshot();
    original_.is_holding = true;
    original_.is_ordered = false;
    for (std::uint64_t tag = 11; tag <= 11 + start_count; ++tag) {
      restart_sender();
      original_.send_messages(tag, 1);
      run_for(2s);
      settle_held_messages(original_, [](std::uint64_t held_tag) { return held_tag != 11; });
      run_for(1s);
    }
    const lab::DiskImage original_image = replace_outbox(backup);
    run_for(3s);
    EXPECT_EQ(original_.sender_events[EventKind::outbox_behind], 1U);
    const lab::DiskImage reported_image = replace_outbox(original_image);
    original_.is_holding = false;
    run_for(5s);
    EXPECT_EQ(original_.outcomes.at(11), Outcome::delivered);
    replace_outbox(reported_image);
    run_for(5s);
    return std::ranges::count(original_.settled_tags, original_.ids[11].stream_id,
                              &SettledTags::stream_id) != 0;
  }
};

TEST_P(KnownReportIssue, ChangedVerdictWithinTheSummaryIsReported) {
  EXPECT_TRUE(is_changed_verdict_reported(kMaxSummaryRangeCount - 1));
}

TEST_P(KnownReportIssue, ChangedVerdictBeforeManyRejectionsIsNotReported) {
  if (!is_changed_verdict_reported(kMaxSummaryRangeCount + 1)) {
    GTEST_SKIP() << "expected failure: no receipts_lost for a delivered message that is rejected";
  }
}

TEST_P(KnownReportIssue, LateReceiptWithinTheLatestStartsIsReported) {
  EXPECT_TRUE(is_late_receipt_reported(kLatestStreamCount - 2));
}

TEST_P(KnownReportIssue, LateReceiptBehindManyStartsIsNotReported) {
  if (!is_late_receipt_reported(kLatestStreamCount + 1)) {
    GTEST_SKIP() << "expected failure: no outbox_behind for a message that another copy settled";
  }
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, KnownReportIssue, testing::Values(true));

}  // namespace
}  // namespace pullwire::sim
