// An application extends one message's receipt over later ones, whose fingerprints it then lacks.
#include "tests/sim/extended_receipt_fixture.hpp"

namespace pullwire::sim {
namespace {

TEST_P(ExtendedReceiptTest, NewMessagesOfARevertedSenderAreNotConfirmed) {
  commit_receipt(0);
  revert_sender();
  sending_->send_messages(101, 2);
  run_for(20s);
  expect_delivered(11, 1);
  for (const std::uint64_t tag : {101, 102}) {
    EXPECT_EQ(sending_->outcomes.at(tag),
              receiving_->flags.contains(tag) ? Outcome::delivered : Outcome::unknown);
  }
}

TEST_P(ExtendedReceiptTest, AcknowledgedMessagesAreDeliveredAfterARestartOfTheReceiver) {
  commit_receipt(0);
  run_for(20s);
  expect_delivered(11, 3);
}

TEST_P(ExtendedReceiptTest, ReceiptOfTheLastMessageRevealsARevert) {
  commit_receipt(2);
  revert_sender();
  sending_->send_messages(101, 2);
  run_for(20s);
  expect_delivered(101, 2);
}

INSTANTIATE_TEST_SUITE_P(Outboxes, ExtendedReceiptTest, testing::Bool());

using ExtendedReceiptRestartTest = ExtendedReceiptTest;

TEST_P(ExtendedReceiptRestartTest, KilledRevertedSenderGetsNoFalseOutcome) {
  commit_receipt(0);
  revert_sender();
  is_link_up_ = false;
  send_one_by_one(101, 2);
  restart_sender();
  is_link_up_ = true;
  run_for(20s);
  EXPECT_EQ(sending_->outcomes.at(101), Outcome::unknown);
  EXPECT_EQ(sending_->outcomes.at(102), Outcome::unknown);
}

TEST_P(ExtendedReceiptRestartTest, LaterMessageVerifiesNoVerdictAfterASecondKill) {
  commit_receipt(0);
  revert_sender();
  is_link_up_ = false;
  send_one_by_one(101, 3);
  restart_sender();
  run_for(1s);
  sending_->sender.get_disk().set_faults({.operations_until_crash = 0});
  is_link_up_ = true;
  run_for(20s);
  sending_->sender.kill_process();
  sending_->sender.get_disk().set_faults({});
  ASSERT_TRUE(sending_->sender.start_process());
  run_for(20s);
  expect_delivered(103, 1);
  EXPECT_EQ(sending_->outcomes.at(101), Outcome::unknown);
  EXPECT_EQ(sending_->outcomes.at(102), Outcome::unknown);
}

TEST_P(ExtendedReceiptRestartTest, AcknowledgedMessagesAreDeliveredAfterAClose) {
  TransmitQueue output;
  original_.sender.access_core().close(original_.sender.read_clock(), output);
  run_for(100ms);
  commit_receipt(0);
  restart_sender();
  run_for(20s);
  expect_delivered(11, 3);
}

TEST_P(ExtendedReceiptRestartTest, ClosedRevertedSenderGetsNoFalseOutcome) {
  commit_receipt(0);
  revert_sender();
  is_link_up_ = false;
  send_one_by_one(101, 2);
  restart_sender(true);
  is_link_up_ = true;
  run_for(20s);
  EXPECT_EQ(sending_->outcomes.at(101), Outcome::unknown);
  EXPECT_EQ(sending_->outcomes.at(102), Outcome::unknown);
}

TEST_P(ExtendedReceiptRestartTest, ReceiptOfTheLastMessageSurvivesARestartOfBothEnds) {
  commit_receipt(2);
  restart_sender();
  run_for(20s);
  expect_delivered(11, 3);
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, ExtendedReceiptRestartTest, testing::Values(true));

}  // namespace
}  // namespace pullwire::sim
