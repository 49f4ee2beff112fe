// A stopped sender's backup, whose pending messages the store has long had as completed.
#include "sender/messages/outbox_scheduler.hpp"
#include "tests/sim/revert_fixture.hpp"

namespace pullwire::sim {
namespace {

class TrimmedFingerprintTest : public testing::Test {
 protected:
  TrimmedFingerprintTest() {
    deployment_.is_ordered = false;
    deployment_.payload_size = 10;
    deployment_.is_holding = true;
    deployment_.run_for(1s);
  }

  /// Requires that the sender has stored its messages, and has no outcome.
  void take_backup() {
    deployment_.run_for(1s);
    deployment_.sender.kill_process();
    backup_ = deployment_.sender.get_disk().take_snapshot();
    ASSERT_TRUE(deployment_.sender.start_process());
    deployment_.run_for(2s);
  }

  void consume_messages(const std::function<bool(std::uint64_t)>& is_selected_tag) {
    settle_held_messages(deployment_, is_selected_tag);
    deployment_.run_for(200ms);
  }

  /// Also restarts the receiver, so that only its store has fingerprints.
  void expect_original_outcomes_after_restore(std::size_t outcome_count) {
    deployment_.run_for(1s);
    const auto original_outcomes = std::exchange(deployment_.outcomes, {});
    ASSERT_EQ(original_outcomes.size(), outcome_count);
    deployment_.sender.kill_process();
    deployment_.receiver.kill_process();
    deployment_.sender.get_disk().restore_snapshot(backup_);
    ASSERT_TRUE(deployment_.receiver.start_process() && deployment_.sender.start_process());
    deployment_.run_for(5s);
    EXPECT_THAT(original_outcomes, testing::Each(testing::Pair(testing::_, Outcome::delivered)));
    EXPECT_EQ(deployment_.outcomes, original_outcomes);
  }

  lab::Scenario scenario_{.durable = true, .gateways = {{.paths = {make_path(20ms, 100)}}}};
  Deployment deployment_{scenario_};
  lab::DiskImage backup_;
};

TEST_F(TrimmedFingerprintTest, LaterGapsRemoveNoProof) {
  deployment_.send_messages(0, 200);
  take_backup();
  consume_messages([](std::uint64_t tag) { return tag < 10 || tag % 2 == 1; });
  consume_messages([](std::uint64_t tag) { return tag == 198; });
  consume_messages([](std::uint64_t /*tag*/) { return true; });
  expect_original_outcomes_after_restore(200);
}

TEST_F(TrimmedFingerprintTest, RunsBetweenManyWithdrawalsKeepTheirProofs) {
  constexpr std::uint64_t kRunCount = 500;
  for (std::uint64_t index = 0; index < kRunCount; ++index) {
    deployment_.send_messages(3 * index, 3);
    // As by a timeout of `send`. Such a message has no fingerprint, and so ends its run.
    deployment_.sender.access_core().get_outbox().get_ledger(0).withdraw_message(3 * index + 2);
    deployment_.run_for(10ms);
  }
  take_backup();
  for (std::uint64_t end_tag = 100; end_tag <= 3 * kRunCount; end_tag += 100) {
    consume_messages([=](std::uint64_t tag) { return tag < end_tag; });
  }
  expect_original_outcomes_after_restore(2 * kRunCount);
}

}  // namespace
}  // namespace pullwire::sim
