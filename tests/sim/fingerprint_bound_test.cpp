// A sender that has missed the outcomes of many messages with gaps between them.
#include "sender/messages/outbox_scheduler.hpp"
#include "tests/sim/revert_fixture.hpp"

namespace pullwire::sim {
namespace {

class FingerprintBoundTest : public RevertTest {
 protected:
  static constexpr std::uint64_t kFirstTag = 1000;

  /// The application settles runs of `run_length` of `count` messages while the sender hears
  /// nothing.
  void settle_unheard(std::uint64_t count, std::uint64_t run_length = 1) {
    original_.is_holding = true;
    original_.payload_size = 10;
    original_.send_messages(kFirstTag, count);
    while (original_.held.size() < count) {
      run_for(100ms);
    }
    original_.environment.get_fabric().set_filter(
        [](const Flow& /*flow*/) { return std::nullopt; });
    settle_held_messages(original_, [&](std::uint64_t tag) {
      return (tag - kFirstTag) % (run_length + 1) != run_length;
    });
    run_for(1s);
  }

  /// The receiver then restarts, so only its store has the fingerprints.
  void settle_with_gaps(std::uint64_t count, std::uint64_t run_length = 1) {
    settle_unheard(count, run_length);
    restart_receiver();
    original_.environment.get_fabric().set_filter({});
    original_.is_holding = false;
    run_for(20s);
  }
};

TEST_P(FingerprintBoundTest, ThousandsOfGapsGiveNoUnknown) {
  settle_with_gaps(6000);
  for (std::uint64_t tag = kFirstTag; tag < kFirstTag + 6000; ++tag) {
    ASSERT_EQ(original_.outcomes.at(tag), Outcome::delivered) << "tag " << tag;
    ASSERT_EQ(original_.flags[tag].size(), 1 + tag % 2) << "tag " << tag;
  }
}

TEST_P(FingerprintBoundTest, LongerRunsCountOnceTowardTheBound) {
  constexpr std::uint64_t kCount = 3 * (kMaxFingerprintRangeCount - 1);
  settle_with_gaps(kCount, 2);
  for (std::uint64_t tag = kFirstTag; tag < kFirstTag + kCount; ++tag) {
    ASSERT_EQ(original_.outcomes.at(tag), Outcome::delivered) << "tag " << tag;
  }
}

TEST_P(FingerprintBoundTest, DigestProvesTheVerdictsBeyondTheBoundOfAReply) {
  constexpr std::uint64_t kCount = 2 * kMaxFingerprintRangeCount + 100;
  settle_with_gaps(kCount);
  for (std::uint64_t tag = kFirstTag; tag < kFirstTag + kCount; ++tag) {
    ASSERT_EQ(original_.outcomes.at(tag), Outcome::delivered) << "tag " << tag;
    ASSERT_EQ(original_.flags[tag].size(), 1 + tag % 2) << "tag " << tag;
  }
}

TEST_P(FingerprintBoundTest, DigestOfAnotherHistoryProvesNoVerdict) {
  constexpr std::uint64_t kCount = 2 * kMaxFingerprintRangeCount + 100;
  constexpr std::uint64_t kRevertedTag = 100'000;
  settle_unheard(kCount);
  restart_receiver();
  original_.environment.get_fabric().set_filter({});
  revert_sender();
  original_.is_holding = false;
  sending_->payload_size = 10;
  sending_->send_messages(kRevertedTag, 200);
  run_for(5s);
  expect_true_outcomes(kRevertedTag, 200);
}

INSTANTIATE_TEST_SUITE_P(MemoryOutbox, FingerprintBoundTest, testing::Values(false));

/// The parameter is whether the next message is accepted before the withdrawal.
class WithdrawnFingerprintTest : public testing::TestWithParam<bool> {
 protected:
  /// Sends `earlier_count` messages, one that is withdrawn as by a timeout of `send`, one that
  /// stays unsettled and 20 more. Both ends restart before the sender has heard the verdicts.
  static void check_outcomes(std::uint64_t earlier_count) {
    Deployment deployment({.durable = true, .gateways = {{.paths = {make_path(20ms, 100)}}}});
    deployment.run_for(1s);
    deployment.is_holding = true;
    deployment.is_ordered = false;
    deployment.payload_size = 10;
    deployment.send_messages(0, earlier_count);
    deployment.run_for(1s);
    deployment.send_messages(earlier_count, GetParam() ? 2 : 1);
    deployment.sender.access_core().get_outbox().get_ledger(0).withdraw_message(earlier_count);
    deployment.send_messages(deployment.ids.size(), GetParam() ? 20 : 21);
    while (deployment.held.size() < earlier_count + 21) {
      deployment.run_for(1ms);
    }
    deployment.sender.kill_process();
    for (auto& delivery : std::exchange(deployment.held, {})) {
      if (delivery->tag == earlier_count + 1) {
        deployment.held.push_back(std::move(delivery));
      } else {
        delivery->settle(Settlement::needs_receipt, Verdict::consumed);
        deployment.receiver.settle_message(std::move(delivery));
      }
    }
    deployment.run_for(1s);
    deployment.receiver.kill_process();
    ASSERT_TRUE(deployment.receiver.start_process() && deployment.sender.start_process());
    deployment.run_for(3s);
    for (std::uint64_t tag = 0; tag < earlier_count; ++tag) {
      ASSERT_EQ(deployment.outcomes.at(tag), Outcome::delivered) << tag << " of " << earlier_count;
    }
  }
};

TEST_P(WithdrawnFingerprintTest, EarlierMessagesKeepTheirProofAfterARestart) {
  for (std::uint64_t earlier_count = 30; earlier_count < 50; ++earlier_count) {
    check_outcomes(earlier_count);
  }
}

INSTANTIATE_TEST_SUITE_P(BothOrders, WithdrawnFingerprintTest, testing::Bool());

}  // namespace
}  // namespace pullwire::sim
