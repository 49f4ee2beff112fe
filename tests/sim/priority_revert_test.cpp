// A reverted sender whose discarded run has used another priority or lane than the sender does.
#include "tests/sim/revert_fixture.hpp"

namespace pullwire::sim {
namespace {

using PriorityRevertTest = RevertTest;

TEST_P(PriorityRevertTest, LaneContinuesTheStreamOfTheDiscardedRunAndReportsIt) {
  original_.priority = Priority::high;
  send_one_by_one(11, 3);
  revert_sender();
  // The random source advances, and no attach opens the lane.
  is_link_up_ = false;
  run_for(15s);
  is_link_up_ = true;
  sending_->priority = Priority::high;
  sending_->send_messages(101, 2);
  EXPECT_EQ(sending_->ids.at(101), original_.ids.at(11));
  run_for(10s);
  expect_delivered(101, 2);
  EXPECT_GE(sending_->sender_events[EventKind::outbox_behind], 1U);
}

INSTANTIATE_TEST_SUITE_P(Outboxes, PriorityRevertTest, testing::Bool());

/// It is above the tags that the receiver reserves ahead.
constexpr std::uint64_t kNewTag = 1'000'000;

/// An unnamed outbox in memory flags no resubmission, so the outbox is durable.
template <std::uint32_t LaneCount>
class ResubmissionRevertTest : public RevertTest {
 protected:
  ResubmissionRevertTest() : RevertTest(1, LaneCount) {}

  /// The discarded run sends the tags 21 to 23. The reverted sender sends those and a new one with
  /// normal priority on connection 0.
  void expect_report_and_flags() {
    send_one_by_one(21, 3);
    revert_sender();
    run_for(5s);
    expect_outbox_behind();
    sending_->priority = Priority::normal;
    sending_->send_messages(21, 3);
    sending_->send_messages(kNewTag, 1);
    run_for(3s);
    for (std::uint64_t tag = 21; tag <= 23; ++tag) {
      EXPECT_THAT(receiving_->flags[tag], testing::ElementsAre(false, true)) << "tag " << tag;
    }
    EXPECT_THAT(receiving_->flags[kNewTag], testing::ElementsAre(false));
  }
};

using ConnectionResubmissionRevertTest = ResubmissionRevertTest<0>;
using GroupResubmissionRevertTest = ResubmissionRevertTest<2>;

TEST_P(ConnectionResubmissionRevertTest, UrgentLaneThatTheSnapshotLacks) {
  original_.priority = Priority::high;
  expect_report_and_flags();
}

TEST_P(ConnectionResubmissionRevertTest, UrgentLaneThatTheSnapshotHas) {
  run_before_snapshot([](Deployment& deployment) {
    deployment.priority = Priority::high;
    deployment.send_messages(11, 1);
    deployment.run_for(1s);
  });
  expect_report_and_flags();
}

TEST_P(GroupResubmissionRevertTest, UrgentLaneThatTheSnapshotLacks) {
  original_.priority = Priority::high;
  expect_report_and_flags();
}

TEST_P(GroupResubmissionRevertTest, OtherLane) {
  original_.connection_index = 1;
  expect_report_and_flags();
}

INSTANTIATE_TEST_SUITE_P(Durable, ConnectionResubmissionRevertTest, testing::Values(true));
INSTANTIATE_TEST_SUITE_P(Durable, GroupResubmissionRevertTest, testing::Values(true));

}  // namespace
}  // namespace pullwire::sim
