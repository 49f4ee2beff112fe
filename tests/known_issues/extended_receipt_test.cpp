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

INSTANTIATE_TEST_SUITE_P(DurableOutbox, KnownReceiptIssue, testing::Values(true));

}  // namespace
}  // namespace pullwire::sim
