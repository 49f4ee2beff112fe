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

  void expect_repeats_under_original_ids() {
    original_.is_holding = false;
    run_for(5s);
    for (std::uint64_t tag = kFirstTag; tag < kFirstTag + kMessageCount; ++tag) {
      ASSERT_EQ(sending_->outcomes.at(tag), Outcome::delivered) << "tag " << tag;
      ASSERT_THAT(original_.handed_ids[tag], testing::ElementsAre(original_.ids[tag]));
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
  expect_repeats_under_original_ids();
  for (std::uint64_t tag = kFirstTag; tag < kFirstTag + kMessageCount; ++tag) {
    ASSERT_THAT(original_.flags[tag], testing::ElementsAre(false, true)) << "tag " << tag;
  }
}

// Neither end has a record of the first hand-over, so only the id shows the repeat.
TEST_P(RevertFlagTest, RevertAfterACrashOfTheReceiverKeepsTheIds) {
  restart_receiver();
  revert_sender();
  expect_repeats_under_original_ids();
}

INSTANTIATE_TEST_SUITE_P(Outboxes, RevertFlagTest, testing::Bool());

}  // namespace
}  // namespace pullwire::sim
