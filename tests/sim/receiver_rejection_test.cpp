// A rejection by the receiver itself stores the message's tag and fingerprint.
#include "sender/messages/outbox_scheduler.hpp"
#include "tests/sim/revert_fixture.hpp"
#include "tests/store/store_helpers.hpp"

namespace pullwire::sim {
namespace {

class ReceiverRejectionTest : public RevertTest {
 protected:
  /// Until its first attach, a sender accepts a message above the receiver's `max_message_size`.
  /// Only a transactional receiver knows that its killed predecessor gave no message an effect.
  explicit ReceiverRejectionTest(bool is_transactional = true) {
    run_before_snapshot([&](Deployment& deployment) {
      deployment.receiver.kill_process();
      deployment.receiver.access_traits().is_transactional = is_transactional;
      deployment.sender.kill_process();
      ASSERT_TRUE(deployment.sender.start_process());
    });
  }

  static void submit_message(Deployment& deployment, std::uint64_t tag, std::size_t size) {
    static const std::vector<std::byte> payload(5_MiB);
    deployment.ids[tag] = require_value(deployment.sender.access_core().submit_message(
        deployment.sender.read_clock(), 0, {std::span(payload).first(size)}, {tag}));
    deployment.run_for(1s);
  }

  /// One message of 4 MiB fills the budget, so only a waiting list names those after the next.
  void deliver_with_closed_window() {
    ASSERT_TRUE(original_.receiver.start_process());
    ASSERT_TRUE(original_.receiver.access_core().set_memory_budget(4_MiB));
    original_.is_holding = true;
    run_for(10s);
    original_.is_holding = false;
    run_for(10s);
  }

  /// Returns the latest stream's tags, as a copy of the outbox from the snapshot is told them.
  SettledTags read_settled_tags() {
    revert_sender(1);
    restart_sender();
    run_for(40s);
    return sending_->settled_tags.empty() ? SettledTags() : sending_->settled_tags.back();
  }

  void refuse_message_of_waiting_list(Outcome expected_outcome) {
    submit_message(original_, 11, 100);
    original_.sender.access_core().get_outbox().get_ledger(0).cancel_message(
        original_.sender.read_clock(), original_.ids[11].sequence);
    submit_message(original_, 12, 4_MiB);
    submit_message(original_, 13, 4_MiB);
    submit_message(original_, 14, 5_MiB);
    submit_message(original_, 15, 100);
    deliver_with_closed_window();
    ASSERT_EQ(original_.outcomes.at(14), expected_outcome);
  }

  void refuse_message_without_first_fragment(Outcome expected_outcome) {
    revert_sender(0);
    submit_message(*sending_, 11, 5_MiB);
    ASSERT_TRUE(original_.receiver.start_process());
    const auto connect_count = original_.receiver_events[EventKind::connected];
    while (original_.receiver_events[EventKind::connected] == connect_count) {
      run_for(1ms);
    }
    lost_uplink_packet_count_ = 3;
    run_for(5s);
    ASSERT_EQ(sending_->outcomes.at(11), expected_outcome);
  }
};

TEST_P(ReceiverRejectionTest, NewMessageInheritsNoRejectionForSize) {
  run_before_snapshot([](Deployment& deployment) {
    submit_message(deployment, 11, 4_MiB);
    submit_message(deployment, 12, 4_MiB);
  });
  submit_message(original_, 13, 5_MiB);
  deliver_with_closed_window();
  ASSERT_EQ(original_.outcomes.at(13), Outcome::rejected);
  // The attach of another instance hides the positions that would prove the revert.
  restart_sender();
  run_for(10s);
  revert_sender();
  sending_->send_messages(101, 1);
  run_for(20s);
  expect_delivered(101, 1);
}

TEST_P(ReceiverRejectionTest, LaterTagsIncludeAnOversizedMessageOfAWaitingList) {
  refuse_message_of_waiting_list(Outcome::rejected);
  EXPECT_THAT(read_settled_tags().later_tags, testing::ElementsAre(12, 13, 14, 15));
}

TEST_P(ReceiverRejectionTest, OversizedMessageWhoseFirstFragmentIsLostStoresItsTag) {
  refuse_message_without_first_fragment(Outcome::rejected);
  EXPECT_EQ(read_settled_tags().through_tag, 11U);
}

/// The killed receiver may have had a higher limit, and may have handed any message over.
class FlaggedRefusalTest : public ReceiverRejectionTest {
 protected:
  FlaggedRefusalTest() : ReceiverRejectionTest(false) {}
};

TEST_P(FlaggedRefusalTest, OversizedMessageOfAWaitingListIsUnknownAndANewOneIsDelivered) {
  run_before_snapshot([](Deployment& deployment) {
    submit_message(deployment, 11, 4_MiB);
    submit_message(deployment, 12, 4_MiB);
  });
  submit_message(original_, 13, 5_MiB);
  deliver_with_closed_window();
  ASSERT_EQ(original_.outcomes.at(13), Outcome::unknown);
  restart_sender();
  run_for(10s);
  revert_sender();
  sending_->send_messages(101, 1);
  run_for(20s);
  expect_delivered(101, 1);
}

// An `unknown` message is not settled, so a report that covered its tag would prevent its
// resubmission.
TEST_P(FlaggedRefusalTest, LaterTagsOmitOnlyTheOversizedMessageOfAWaitingList) {
  refuse_message_of_waiting_list(Outcome::unknown);
  EXPECT_THAT(read_settled_tags().later_tags, testing::ElementsAre(12, 13, 15));
}

TEST_P(FlaggedRefusalTest, OversizedMessageWhoseFirstFragmentIsLostSettlesNoTag) {
  refuse_message_without_first_fragment(Outcome::unknown);
  EXPECT_THAT(read_settled_tags(),
              testing::FieldsAre(testing::_, testing::Ne(11U), testing::IsEmpty()));
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, ReceiverRejectionTest, testing::Values(true));
INSTANTIATE_TEST_SUITE_P(DurableOutbox, FlaggedRefusalTest, testing::Values(true));

}  // namespace
}  // namespace pullwire::sim
