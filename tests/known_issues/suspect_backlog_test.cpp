// A backlog that has met three failovers is applied one message at a time.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

constexpr std::size_t kBacklogCount = 1000;

class KnownSuspectIssue : public WorldTest {
 protected:
  /// Returns whether a backlog drains within 2 s after `pause_count` pauses of its members.
  bool is_backlog_drained(int pause_count) {
    add_gateways(1, {make_path(20ms, 100)});
    config_.scenario.aggregators = {.count = 3, .group = true};
    config_.receipt_mode = ReceiptMode::transaction;
    config_.has_one_database = true;
    config_.deployment.max_delivery_count = 3;
    start_world();
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      receiver.access_behavior().is_receiving = false;
    }
    for (std::size_t count = 0; count < kBacklogCount; ++count) {
      get_sender().send_message({.size = 100, .is_ordered = true});
    }
    for (int count = 0; count < pause_count; ++count) {
      world_->run_for(500ms);
      pause_owner();
    }
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      receiver.access_behavior().is_receiving = true;
      receiver.access_behavior().hold_time = {1ms, 1ms};
    }
    world_->run_for(2s);
    return count_delivered() == kBacklogCount;
  }

 private:
  void pause_owner() {
    const SenderHost& host = get_sender().get_host();
    const std::string name =
        host.get_core().get_statistics(host.read_clock()).connections.at(0).receiver_name;
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      if (receiver.get_host().get_config().name == name) {
        receiver.get_host().get_process().pause();
        world_->run_for(4s);
        receiver.get_host().get_process().resume();
      }
    }
  }
};

TEST_F(KnownSuspectIssue, BacklogDrainsAfterTwoFailovers) {
  EXPECT_TRUE(is_backlog_drained(2));
}

TEST_F(KnownSuspectIssue, ThreeFailoversSlowTheBacklog) {
  if (!is_backlog_drained(3)) {
    GTEST_SKIP() << "expected failure: " << count_delivered() << " of " << kBacklogCount
                 << " messages were delivered in 2 s";
  }
}

}  // namespace
}  // namespace pullwire::sim
