// What an outbox concludes from a report of lost receipts that another copy of it has caused.
#include "sender/messages/outbox_scheduler.hpp"
#include "tests/sim/revert_fixture.hpp"
#include "wire/parameters.hpp"

namespace pullwire::sim {
namespace {

class LostRangeTest : public RevertTest {
 protected:
  /// Returns the summary in the outbox's attach state.
  VerdictSummary read_stored_summary() {
    enum class StateType : std::uint64_t { verdicts = 18 };
    ByteReader reader(original_.sender.access_core().get_outbox().get_ledger(0).get_attach_state());
    VerdictSummary summary{.first_sequence = kMaxCounter};
    read_parameters<StateType>(reader, [&](StateType type, ByteReader& value) {
      if (type == StateType::verdicts) {
        summary = read_verdict_summary(value);
      }
    });
    return summary;
  }
};

TEST_P(LostRangeTest, RangeBeyondAListedStreamLeavesTheVerdictsOfTheNextStream) {
  const lab::DiskImage store_backup = original_.receiver.get_disk().take_snapshot();
  const lab::DiskImage outbox_backup = original_.sender.get_disk().take_snapshot();
  send_one_by_one(11, 5);
  replace_store(original_, store_backup);
  run_for(10s);
  ASSERT_EQ(original_.sender_events[EventKind::receipts_lost], 1U);

  // The new stream has the sequences of the report, which every reply repeats.
  original_.sender.kill_process();
  original_.sender.get_disk().restore_snapshot(outbox_backup);
  ASSERT_TRUE(original_.sender.start_process());
  original_.send_messages(21, 5);
  expect_delivered(21, 5);
  restart_sender();
  run_for(2s);
  const VerdictSummary summary = read_stored_summary();
  EXPECT_EQ(summary.first_sequence, 0U);
  EXPECT_TRUE(summary.unknown.empty());
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, LostRangeTest, testing::Values(true));

}  // namespace
}  // namespace pullwire::sim
