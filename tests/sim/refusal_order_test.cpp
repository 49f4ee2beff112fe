// A verdict that the library gives holds back the later ordered messages until it is stored.
#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {
namespace {

class RefusalOrderTest : public CloneTest {
 protected:
  RefusalOrderTest() {
    config_.has_clone_host = false;
    config_.scenario.gateways.resize(1);
    config_.has_one_database = true;
  }

  /// Returns the commit time of each consumed message, in send order.
  std::vector<Duration> list_commit_times() const {
    std::vector<Duration> times;
    for (const MessageHistory& message : get_messages()) {
      if (message.stored_verdict == Verdict::consumed) {
        times.push_back(message.first_settled_time.value());
      }
    }
    return times;
  }

  /// Starts the world, and sends a message that the receiver refuses while its writes wait.
  void send_unknown_header() {
    start_world();
    // Every second start knows the header.
    world_->kill_receiver(kPrimary);
    world_->start_receiver(kPrimary);
    send_messages(kOriginal, 1, 100);
    world_->finish_work(10s);
    get_receiver().get_host().pause_store();
    get_sender().send_message({.size = 100, .headers = {{kNewerHeader, "", true}}});
  }

  /// Lets the receiver's own writes wait, while its application's transactions commit. The next
  /// receiver then has only what those have stored.
  void expect_order_after_a_crash() {
    world_->run_for(500ms);
    world_->kill_receiver(kPrimary);
    get_receiver().get_host().resume_store();
    get_receiver().access_behavior() = {};
    world_->start_receiver(kPrimary);
    world_->finish_work(20s);
    EXPECT_EQ(list_commit_times().size(), get_messages().size());
    EXPECT_TRUE(std::ranges::is_sorted(list_commit_times()));
  }
};

TEST_F(RefusalOrderTest, MessageWithAnUnknownHeaderIsNotAppliedAfterItsSuccessor) {
  send_unknown_header();
  send_messages(kOriginal, 1, 100);
  expect_order_after_a_crash();
}

TEST_F(RefusalOrderTest, MessageAtTheDeliveryLimitIsNotAppliedAfterItsSuccessor) {
  config_.deployment.max_delivery_count = 1;
  start_world();
  get_receiver().access_behavior().is_settling = false;
  send_and_wait();
  // The restart fences the write of the rejection, which the next attach then adopts.
  get_database().restart();
  get_receiver().access_behavior().release_probability = 1;
  get_receiver().access_behavior().is_settling = true;
  run_until_event(get_receiver(), EventKind::connected);
  get_receiver().get_host().pause_store();
  get_receiver().access_behavior() = {};
  send_messages(kOriginal, 1, 100);
  expect_order_after_a_crash();
}

TEST_F(RefusalOrderTest, AdoptedRefusalIsNotAppliedAfterItsSuccessor) {
  send_unknown_header();
  // The restart fences the write of the refusal, which the next attach then adopts.
  world_->run_for(100ms);
  get_database().restart();
  get_receiver().get_host().resume_store();
  run_until_event(get_receiver(), EventKind::connected);
  get_receiver().get_host().pause_store();
  send_messages(kOriginal, 1, 100);
  expect_order_after_a_crash();
}

/// The parameter is whether the message and its successor are queued at the cancellation.
class CancellationOrderTest : public RefusalOrderTest, public testing::WithParamInterface<bool> {};

TEST_P(CancellationOrderTest, BackupDoesNotApplyACancelledMessageAfterItsSuccessor) {
  start_world();
  send_messages(kOriginal, 1, 100);
  world_->finish_work(10s);
  get_receiver().get_host().pause_store();
  get_receiver().access_behavior().is_receiving = false;
  if (!GetParam()) {
    isolate_pairs({{kOriginal, kPrimary}});
  }
  get_sender().send_message({.size = 100, .cancel_delay = 200ms});
  send_messages(kOriginal, 1, 100);
  const DiskSnapshot backup = take_outbox_snapshot();
  world_->run_for(250ms);
  isolate_pairs({});
  world_->run_for(500ms);
  get_receiver().access_behavior().is_receiving = true;
  world_->run_for(200ms);
  world_->restore_outbox(kOriginal, backup);
  world_->kill_receiver(kPrimary);
  get_receiver().get_host().resume_store();
  world_->start_receiver(kPrimary);
  world_->start_sender(kOriginal);
  world_->finish_work(20s);
  EXPECT_EQ(list_commit_times().size(), 3U);
  EXPECT_TRUE(std::ranges::is_sorted(list_commit_times()));
}

INSTANTIATE_TEST_SUITE_P(AbsentOrQueued, CancellationOrderTest, testing::Bool());

}  // namespace
}  // namespace pullwire::sim
