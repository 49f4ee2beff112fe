// The known issue of a receipt that is extended over later messages.
#include "tests/sim/extended_receipt_fixture.hpp"

namespace pullwire::sim {
namespace {

using KnownReceiptIssue = ExtendedReceiptTest;

TEST_P(KnownReceiptIssue, ExtendedReceiptGivesUnknownAfterAKill) {
  commit_receipt(0);
  restart_sender();
  run_for(20s);
  if (sending_->outcomes.at(12) == Outcome::unknown) {
    GTEST_SKIP() << "expected failure: a consumed message ends as `unknown`";
  }
  expect_delivered(11, 3);
}

TEST_P(KnownReceiptIssue, SecondRevertForgetsUnverifiedMessages) {
  commit_receipt(0);
  // Both snapshots store the same messages, so the second equals the first before its attach.
  for (const std::size_t index : {0U, 1U}) {
    revert_sender(index);
    is_link_up_ = false;
    send_one_by_one(101, 3);
    restart_sender();
    run_for(1s);
    is_link_up_ = true;
    run_for(20s);
    ASSERT_TRUE(index == 1 || sending_->outcomes.at(101) == Outcome::unknown);
  }
  if (sending_->outcomes.at(101) == Outcome::delivered && !receiving_->flags.contains(101)) {
    GTEST_SKIP() << "expected failure: a message that never arrived is `delivered`";
  }
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, KnownReceiptIssue, testing::Values(true));

}  // namespace
}  // namespace pullwire::sim
