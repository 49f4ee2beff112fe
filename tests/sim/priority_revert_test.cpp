// A sender that is reverted to a snapshot from before it opened its urgent lane.
#include "tests/sim/revert_fixture.hpp"

namespace pullwire::sim {
namespace {

using PriorityRevertTest = RevertTest;

TEST_P(PriorityRevertTest, LaneContinuesTheStreamOfTheDiscardedRunAndReportsIt) {
  original_.priority = Priority::high;
  send_one_by_one(11, 3);
  revert_sender();
  run_for(3s);
  sending_->priority = Priority::high;
  sending_->send_messages(101, 2);
  EXPECT_EQ(sending_->ids.at(101), original_.ids.at(11));
  expect_delivered(101, 2);
  EXPECT_GE(sending_->sender_events[EventKind::outbox_behind], 1U);
}

INSTANTIATE_TEST_SUITE_P(Outboxes, PriorityRevertTest, testing::Bool());

}  // namespace
}  // namespace pullwire::sim
