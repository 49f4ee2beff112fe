// The flags of messages that only the discarded run of a reverted sender has transmitted.
#include "tests/sim/revert_fixture.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire::sim {
namespace {

class RevertFlagTest : public RevertTest {
 protected:
  static constexpr std::uint64_t kFirstTag = 11;
  static constexpr std::uint64_t kMessageCount = 2 * kMaxWaitingMessages;

  /// The receiving application holds messages that the snapshot has not yet transmitted.
  void SetUp() override {
    run_before_snapshot(
        [](Deployment& deployment) { deployment.send_messages(kFirstTag, kMessageCount); });
    original_.is_holding = true;
    run_for(2s);
    ASSERT_EQ(original_.held.size(), kMessageCount);
  }

  void expect_flagged_repeats() {
    original_.is_holding = false;
    run_for(5s);
    for (std::uint64_t tag = kFirstTag; tag < kFirstTag + kMessageCount; ++tag) {
      ASSERT_EQ(sending_->outcomes.at(tag), Outcome::delivered) << "tag " << tag;
      ASSERT_THAT(original_.handed_ids[tag], testing::ElementsAre(original_.ids[tag]));
      ASSERT_THAT(original_.flags[tag], testing::ElementsAre(false, true)) << "tag " << tag;
    }
  }
};

TEST_P(RevertFlagTest, RevertThatEndsTheSessionFlagsUntransmittedMessages) {
  revert_sender();
  for (Duration elapsed{}; sending_->sender_events[EventKind::disconnected] == 0; elapsed += 1ms) {
    ASSERT_LT(elapsed, 5s);
    run_for(1ms);
  }
  restart_receiver();
  expect_flagged_repeats();
}

TEST_P(RevertFlagTest, RevertAfterACrashOfTheReceiverFlagsUntransmittedMessages) {
  restart_receiver();
  revert_sender();
  // The receiver then seems to have opened its directory before the messages were accepted.
  original_.run_for(10s);
  expect_flagged_repeats();
}

INSTANTIATE_TEST_SUITE_P(Outboxes, RevertFlagTest, testing::Bool());

class DetachedRevertTest : public RevertTest {};

TEST_P(DetachedRevertTest, AttachOfTheDiscardedRunFlagsWhatWasAcceptedWithoutASession) {
  run_before_snapshot([](Deployment& deployment) {
    deployment.receiver.kill_process();
    deployment.run_for(30s);
    deployment.send_messages(11, 1);
    deployment.run_for(100ms);
  });
  original_.is_holding = true;
  ASSERT_TRUE(original_.receiver.start_process());
  run_for(10s);
  restart_receiver();
  revert_sender();
  // The reverted sender's attach numbers pass those of the discarded run.
  is_link_up_ = false;
  sending_->run_for(60s);
  original_.run_for(120s);
  is_link_up_ = true;
  original_.is_holding = false;
  run_for(20s);
  EXPECT_THAT(original_.flags[11], testing::ElementsAre(testing::_, true));
}

TEST_P(DetachedRevertTest, AckedMessageKeepsItsIdWhenARestoreBringsAnotherHistory) {
  const lab::DiskImage early_backup = original_.receiver.get_disk().take_snapshot();
  send_one_by_one(1000, 1);
  const lab::DiskImage late_backup = replace_store(original_, early_backup);
  revert_sender();
  original_.is_holding = true;
  sending_->send_messages(11, 1);
  run_for(5s);
  ASSERT_EQ(original_.held.size(), 1U);
  replace_store(original_, late_backup);
  original_.is_holding = false;
  run_for(10s);
  EXPECT_THAT(original_.handed_ids[11], testing::ElementsAre(sending_->ids[11]));
  EXPECT_EQ(sending_->outcomes.at(11), Outcome::unknown);
}

INSTANTIATE_TEST_SUITE_P(Outboxes, DetachedRevertTest, testing::Bool());

class RevertCloseTest : public RevertTest {
 protected:
  /// In the snapshot, tag 11 waits for a paused receiver.
  RevertCloseTest() {
    run_before_snapshot([](Deployment& deployment) {
      deployment.receiver.access_core().set_paused(true);
      deployment.run_for(10s);
      deployment.send_messages(11, 1);
      deployment.run_for(1s);
    });
  }

  void close_sender() {
    TransmitQueue output;
    sending_->sender.access_core().close(sending_->sender.read_clock(), output);
    run_for(100ms);
  }
};

TEST_P(RevertCloseTest, ReceiverThatAnswersProvesThatAWaitingMessageHadNoEffect) {
  close_sender();
  EXPECT_EQ(original_.outcomes.at(11), Outcome::not_delivered);
}

TEST_P(RevertCloseTest, SilentReceiverProvesNothingAboutAWaitingMessage) {
  original_.receiver.access_core().set_paused(false);
  run_for(1s);
  ASSERT_EQ(original_.outcomes.at(11), Outcome::delivered);
  original_.receiver.kill_process();
  revert_sender();
  run_for(2s);
  sending_->send_messages(12, 1);
  close_sender();
  EXPECT_EQ(sending_->outcomes.at(11), Outcome::unknown);
  EXPECT_EQ(sending_->outcomes.at(12), Outcome::not_delivered);
}

INSTANTIATE_TEST_SUITE_P(MemoryOutbox, RevertCloseTest, testing::Values(false));

}  // namespace
}  // namespace pullwire::sim
