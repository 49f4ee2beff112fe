// The known issues of a sender that is reverted with its memory.
#include "crypto/system_random.hpp"
#include "store/outbox/directory_outbox.hpp"
#include "tests/sim/group_deployment.hpp"
#include "tests/sim/revert_fixture.hpp"

namespace pullwire::sim {
namespace {

using KnownRevertIssue = RevertTest;

TEST_P(KnownRevertIssue, CloseAfterRevertReportsDeliveredMessageAsNotDelivered) {
  run_before_snapshot([](Deployment& deployment) {
    deployment.receiver.access_core().set_paused(true);
    deployment.run_for(10s);
    deployment.send_messages(11, 1);
    deployment.run_for(1s);
  });
  original_.receiver.access_core().set_paused(false);
  run_for(1s);
  ASSERT_EQ(original_.outcomes.at(11), Outcome::delivered);
  revert_sender();
  TransmitQueue output;
  sending_->sender.access_core().close(sending_->sender.read_clock(), output);
  run_for(100ms);
  if (sending_->outcomes.at(11) == Outcome::not_delivered) {
    GTEST_SKIP() << "expected failure: not_delivered for a message that has taken effect";
  }
}

TEST_P(KnownRevertIssue, RevertAndRestoreRepeatMessageWithoutFlag) {
  run_before_snapshot([](Deployment& deployment) {
    deployment.receiver.kill_process();
    deployment.run_for(30s);
    deployment.send_messages(11, 1);
    deployment.run_for(100ms);
  });
  const lab::DiskImage store_backup = original_.receiver.get_disk().take_snapshot();
  ASSERT_TRUE(original_.receiver.start_process());
  run_for(10s);
  ASSERT_EQ(original_.outcomes.at(11), Outcome::delivered);
  replace_store(original_, store_backup);
  revert_sender();
  run_for(20s);
  const std::vector<bool>& flags = original_.flags[11];
  if (flags.size() > 1 && !flags.back()) {
    GTEST_SKIP() << "expected failure: the second hand-over has no flag";
  }
}

INSTANTIATE_TEST_SUITE_P(MemoryOutbox, KnownRevertIssue, testing::Values(false));

using KnownDurableRevertIssue = RevertTest;

TEST_P(KnownDurableRevertIssue, MessageRepeatsUnderAnotherId) {
  const lab::DiskImage early_backup = original_.receiver.get_disk().take_snapshot();
  send_one_by_one(1000, 1);
  const lab::DiskImage late_backup = replace_store(original_, early_backup);
  revert_sender();
  original_.is_holding = true;
  sending_->send_messages(11, 1);
  run_for(5s);
  ASSERT_EQ(original_.held.size(), 1U);
  // The restart loses the sender's record of the ack, and the restore gives that id to tag 1000.
  replace_store(original_, late_backup);
  restart_sender();
  original_.is_holding = false;
  run_for(10s);
  ASSERT_TRUE(sending_->outcomes.contains(11));
  if (original_.handed_ids[11].size() > 1) {
    EXPECT_TRUE(original_.flags[11].back());
    GTEST_SKIP() << "expected failure: the message is handed over under two ids";
  }
}

/// Restarts the sender on `image` with one more message, which has no fingerprint, as in 0.1.0.
void restart_with_legacy_message(Deployment& deployment, const lab::DiskImage& image,
                                 std::uint64_t tag) {
  deployment.sender.kill_process();
  deployment.sender.get_disk().restore_snapshot(image);
  deployment.outcomes.clear();
  {
    SystemRandom random;
    Result<OpenedOutbox> outbox =
        open_directory_outbox(deployment.sender.get_disk(), random, "outbox");
    ASSERT_TRUE(outbox);
    const auto& [name, connection] = *outbox->recovered.connections.begin();
    deployment.ids[tag] = {connection.streams.back().stream_id, connection.next_sequence};
    const OutboxRecord record{name,
                              StoredMessage{.sequence = connection.next_sequence, .tag = tag}};
    ASSERT_TRUE(outbox->store->commit_records({&record, 1}));
  }
  ASSERT_TRUE(deployment.sender.start_process());
}

TEST_P(KnownDurableRevertIssue, MessageWithoutFingerprintGetsOutcomeOfAnotherMessage) {
  const lab::DiskImage snapshot = original_.sender.get_disk().take_snapshot();
  restart_with_legacy_message(original_, snapshot, 11);
  run_for(5s);
  ASSERT_EQ(original_.outcomes.at(11), Outcome::delivered);
  // After the revert, that release has stored another message under the same id.
  restart_with_legacy_message(original_, snapshot, 101);
  run_for(5s);
  if (original_.outcomes.at(101) == Outcome::delivered && original_.flags[101].empty()) {
    GTEST_SKIP() << "expected failure: delivered for a message that was never handed over";
  }
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, KnownDurableRevertIssue, testing::Values(true));

TEST(KnownGroupRevertIssue, ResubmissionAfterShortRevertIsNotFlagged) {
  constexpr std::uint64_t kTag = 100;
  const lab::Scenario scenario{.durable = true,
                               .aggregators = {.count = 2, .group = true},
                               .gateways = {{.paths = {make_path(20ms, 100)}}}};
  GroupDeployment snapshot(scenario);
  GroupDeployment run(scenario);
  for (GroupDeployment* deployment : {&snapshot, &run}) {
    deployment->run_for(1s);
    deployment->send_message(0, 1);
    deployment->run_for(1s);
  }
  run.send_message(1, kTag);
  run.run_for(100ms);
  ASSERT_EQ(run.flags[kTag].size(), 1U);
  run.environment.record_greedy_sender();
  run.sender.resume_snapshot(snapshot.sender, 100ms);
  run.send_message(0, kTag);
  run.run_for(5s);
  ASSERT_EQ(run.flags[kTag].size(), 2U);
  if (!run.flags[kTag].back()) {
    GTEST_SKIP() << "expected failure: the resubmission to another member has no flag";
  }
}

}  // namespace
}  // namespace pullwire::sim
