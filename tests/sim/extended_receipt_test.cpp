// An application extends one message's receipt over later ones, whose fingerprints it then lacks.
#include "store/directory_receipts.hpp"
#include "tests/sim/revert_fixture.hpp"
#include "tests/store/store_helpers.hpp"

namespace pullwire::sim {
namespace {

class ExtendedReceiptTest : public RevertTest {
 protected:
  /// The snapshot follows message 11, and the receiver then holds 11 to 13.
  ExtendedReceiptTest() {
    run_before_snapshot([](Deployment& deployment) {
      deployment.is_holding = true;
      deployment.send_messages(11, 1);
      deployment.run_for(1s);
    });
    send_one_by_one(12, 2);
  }

  /// Commits the receipt of `held[index]` for all three messages, and restarts the receiver.
  void commit_receipt(std::size_t index) {
    ASSERT_EQ(original_.held.size(), 3U);
    Receipt receipt = original_.held[index]->make_receipt(Verdict::consumed);
    receipt.sequences = {original_.ids[11].sequence, original_.ids[13].sequence + 1};
    original_.receiver.kill_process();
    {
      SystemRandom random;
      const auto store =
          require_value(open_directory_receipts(original_.receiver.get_disk(), random, "receipts"));
      const auto transaction = require_value(store->begin_transaction(TransactionKind::write));
      ASSERT_THAT(require_value(claim_receipts(*transaction, {&receipt, 1})),
                  testing::ElementsAre(ClaimResult::granted));
      require_success(transaction->commit());
    }
    ASSERT_TRUE(original_.receiver.start_process());
    original_.is_holding = false;
  }
};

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

TEST_P(ExtendedReceiptRestartTest, ReceiptOfTheLastMessageSurvivesARestartOfBothEnds) {
  commit_receipt(2);
  restart_sender();
  run_for(20s);
  expect_delivered(11, 3);
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, ExtendedReceiptRestartTest, testing::Values(true));

}  // namespace
}  // namespace pullwire::sim
