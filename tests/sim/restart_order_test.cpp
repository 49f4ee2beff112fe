// The order of messages across a restart of their sender, and the two cases in which none exists.
#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {
namespace {

class RestartOrderTest : public CloneTest {
 protected:
  /// Receiver 0 holds a message of a killed sender, whose next start reaches only receiver 1 and
  /// delivers a message for `aggregator`. Then receiver 0 tries to commit.
  void commit_after_next_start(std::uint32_t aggregator) {
    config_.scenario.durable = false;
    start_world();
    get_receiver().access_behavior().is_settling = false;
    send_and_wait();
    ASSERT_EQ(get_messages()[0].handed_count, 1U);
    isolate_pairs({{kOriginal, 0}});
    restart_original();
    get_sender().send_message({.size = 100, .aggregator = aggregator});
    run_until([&] { return count_delivered() == 1; });
    get_receiver().access_behavior().is_settling = true;
    world_->run_for(1s);
    isolate_pairs({});
  }
};

TEST_F(RestartOrderTest, NamedOutboxFencesAHeldMessageOfAnotherConnection) {
  config_.scenario.aggregators.count = 2;
  config_.has_one_database = true;
  commit_after_next_start(1);
  EXPECT_EQ(get_messages()[0].stored_verdict, std::nullopt);
  EXPECT_EQ(get_receiver().get_fenced_count(), 1U);
}

// The store cannot tell the next start from another program with the same certificate.
TEST_F(RestartOrderTest, HeldMessageOfAnUnnamedOutboxCommitsLateAndGetsNoOutcome) {
  config_.scenario.aggregators.standby = true;
  config_.deployment.outbox_name.clear();
  commit_after_next_start(0);
  EXPECT_EQ(get_messages()[0].stored_verdict, Verdict::consumed);
  EXPECT_EQ(get_messages()[0].handed_count, 1U);
  EXPECT_EQ(get_messages()[0].outcome, std::nullopt);
}

// The two messages are in different histories of the outbox.
TEST_F(RestartOrderTest, BackupSendsAMessageThatACrashHadLostFlaggedAndWithAReport) {
  std::size_t late_count = 0;
  // Each attempt crashes at another step of the message's commit, and keeps other unsynced writes.
  for (std::uint64_t attempt = 0; attempt < 64 && late_count < 2; ++attempt) {
    config_.scenario.seed = attempt;
    start_world();
    lab::FakeDisk& disk = get_sender().get_host().get_disk();
    disk.set_faults({.operations_until_crash = attempt % 4});
    send_messages(kOriginal, 1, 100);
    const DiskSnapshot backup = take_outbox_snapshot();
    world_->kill_sender(kOriginal);
    disk.lose_power();
    disk.set_faults({});
    world_->start_sender(kOriginal);
    send_messages(kOriginal, 1, 100);
    world_->run_for(3s);
    ASSERT_EQ(get_messages().at(1).handed_count, 1U);
    const bool was_lost = get_messages()[0].handed_count == 0;
    world_->restore_outbox(kOriginal, backup);
    world_->start_sender(kOriginal);
    world_->run_for(3s);
    if (was_lost && get_messages()[0].handed_count != 0) {
      ++late_count;
      EXPECT_EQ(get_messages()[0].flagged_count, 1U);
      EXPECT_EQ(get_messages()[0].outcome, Outcome::delivered);
      EXPECT_EQ(get_sender().get_event_count(EventKind::outbox_behind), 1U);
    }
    ASSERT_EQ(world_->get_environment().get_violation(), std::nullopt);
  }
  EXPECT_NE(late_count, 0U);
}

}  // namespace
}  // namespace pullwire::sim
