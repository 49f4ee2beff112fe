// What a gateway resubmits after a kill.
#include "lab/load/message_flow.hpp"

#include <gmock/gmock.h>

#include "tests/load/scenario_text.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire::lab {
namespace {

using testing::ElementsAre;
using Indexes = std::vector<std::uint32_t>;

struct BoundedTransport final : GatewayTransport {
  Status connect_all() override { return {}; }
  void poll_events(Duration /*timeout*/, GatewayListener& /*listener*/) override {}
  Status try_send(std::uint32_t /*aggregator*/, std::uint32_t index,
                  const SharedPayload& /*payload*/) override {
    if (indexes.size() == capacity) {
      return Error{ErrorCode::would_block, "full"};
    }
    indexes.push_back(index);
    return {};
  }

  std::size_t capacity = 0;
  Indexes indexes;
};

class MessageFlowTest : public testing::Test {
 protected:
  /// Opens the flow as a new process would. Every message is already due.
  void restart_flow(const OutboxContents& outbox) {
    const Scenario scenario = make_scenario({durable_ ? "durable=true" : "durable=false"});
    const RunControl control = *RunControl::open(directory_.get_path(), scenario);
    control.set_start_time(std::chrono::steady_clock::now() - scenario.duration);
    context_.emplace(CommonLaunch{.run_directory = directory_.get_path()}, scenario, control);
    flow_ = *MessageFlow::open(*context_, 0, 0, totals_);
    flow_->resume_from(outbox);
  }

  Indexes submit_messages(std::size_t count) {
    BoundedTransport transport;
    transport.capacity = count;
    EXPECT_TRUE(flow_->submit_due_messages(transport));
    return transport.indexes;
  }

  /// Submits 0 to 4, of which the outbox reports 0 to 2 as stored.
  void run_first_process() {
    restart_flow({});
    ASSERT_THAT(submit_messages(5), ElementsAre(0, 1, 2, 3, 4));
    flow_->handle_stored(3);
  }

  TemporaryDirectory directory_;
  bool durable_ = true;
  GatewayTotals totals_;
  std::optional<RunContext> context_;
  std::optional<MessageFlow> flow_;
};

TEST_F(MessageFlowTest, RetriesARefusedMessage) {
  run_first_process();
  EXPECT_THAT(submit_messages(2), ElementsAre(5, 6));
}

TEST_F(MessageFlowTest, ResubmitsWhatAnIntactOutboxLacksOnceConnected) {
  run_first_process();
  restart_flow({3, {0, 1, 2}});
  EXPECT_THAT(submit_messages(3), ElementsAre());
  flow_->handle_connected();
  EXPECT_THAT(submit_messages(3), ElementsAre(3, 4, 5));
}

TEST_F(MessageFlowTest, ResubmitsNothingAfterAStaleOutbox) {
  run_first_process();
  restart_flow({1, {0}});
  EXPECT_THAT(submit_messages(2), ElementsAre(5, 6));
}

TEST_F(MessageFlowTest, ResubmitsNothingIfTheAggregatorHasSettledMore) {
  run_first_process();
  restart_flow({3, {}});
  flow_->handle_outbox_behind(3);
  flow_->handle_connected();
  EXPECT_THAT(submit_messages(2), ElementsAre(5, 6));
}

TEST_F(MessageFlowTest, AnEarlierLossDoesNotAffectTheNextRestart) {
  run_first_process();
  restart_flow({});
  ASSERT_THAT(submit_messages(2), ElementsAre(5, 6));
  restart_flow({});
  flow_->handle_outbox_behind(2);
  flow_->handle_connected();
  EXPECT_THAT(submit_messages(2), ElementsAre(5, 6));
}

TEST_F(MessageFlowTest, ResubmitsNothingWithoutADurableOutbox) {
  durable_ = false;
  restart_flow({});
  ASSERT_THAT(submit_messages(2), ElementsAre(0, 1));
  restart_flow({});
  EXPECT_THAT(submit_messages(2), ElementsAre(2, 3));
}

TEST_F(MessageFlowTest, FinishesOnlyWithTheOutcomesOfRecoveredMessages) {
  run_first_process();
  restart_flow({5, {4}});
  for (const std::uint32_t index : submit_messages(SIZE_MAX)) {
    flow_->handle_outcome(index, Outcome::delivered);
  }
  EXPECT_FALSE(flow_->is_finished());
  flow_->handle_outcome(4, Outcome::rejected);
  EXPECT_TRUE(flow_->is_finished());
}

}  // namespace
}  // namespace pullwire::lab
