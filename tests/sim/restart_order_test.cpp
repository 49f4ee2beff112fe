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

}  // namespace
}  // namespace pullwire::sim
