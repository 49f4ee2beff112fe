// Worlds whose messages have mixed codecs, and of which some are malformed.
#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {
namespace {

class CompressedWorldTest : public CloneTest {
 protected:
  CompressedWorldTest() { config_.has_compression = true; }

  void expect_only_malformed_refused() {
    world_->finish_work(20s);
    EXPECT_GT(std::ranges::count(get_messages(), true, &MessageHistory::is_malformed), 0);
    for (const MessageHistory& message : get_messages()) {
      EXPECT_EQ(message.outcome, message.is_malformed ? Outcome::rejected : Outcome::delivered);
      EXPECT_EQ(message.handed_count, message.is_malformed ? 0U : 1U);
    }
  }
};

TEST_F(CompressedWorldTest, MalformedMessagesAreRejectedAndHarmNoOther) {
  start_world();
  send_messages(kOriginal, 300, 20_KiB);
  expect_only_malformed_refused();
}

TEST_F(CompressedWorldTest, OriginalSizesCountAgainstTheMemoryBudget) {
  config_.deployment.max_message_size = 256_KiB;
  config_.scenario.aggregators.memory_budget_bytes = 1_MiB;
  start_world();
  get_receiver().access_behavior().is_settling = false;
  send_messages(kOriginal, 200, 200_KiB);
  world_->run_for(3s);
  EXPECT_GE(get_statistics().unconsumed_bytes, 600_KiB);
  EXPECT_LE(std::ranges::count(get_messages(), 1U, &MessageHistory::handed_count), 5);
  get_receiver().access_behavior().is_settling = true;
  expect_only_malformed_refused();
}

TEST_F(CompressedWorldTest, QueuedMessagesSurviveARestartOfTheDatabase) {
  start_world();
  get_receiver().access_behavior().is_receiving = false;
  send_messages(kOriginal, 200, 20_KiB);
  world_->run_for(2s);
  world_->get_store(0)->restart();
  run_until_event(get_receiver(), EventKind::disconnected);
  get_receiver().access_behavior().is_receiving = true;
  expect_only_malformed_refused();
}

}  // namespace
}  // namespace pullwire::sim
