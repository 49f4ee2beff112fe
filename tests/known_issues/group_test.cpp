// The known issues of a group's moves between members.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class KnownMoveIssue : public WorldTest {
 protected:
  /// Returns whether a message is delivered within 60 s although its member's application hangs.
  bool is_hung_member_left(const SenderPolicy& policy) {
    add_gateways(1, {make_path(20ms, 100)});
    config_.scenario.aggregators = {.count = 3, .group = true, .lane_count = 8};
    config_.receipt_mode = ReceiptMode::transaction;
    config_.has_one_database = true;
    start_world();
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      ReceiverHost& host = receiver.get_host();
      const std::string name = make_sender_name(0);
      host.access_shard(name).set_sender_policy(host.read_clock(), name, policy);
    }
    world_->run_for(5s);
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      receiver.access_behavior().is_receiving = receiver.get_event_count(EventKind::connected) == 0;
    }
    send_messages(0, 1, 100);
    world_->run_for(60s);
    const bool is_delivered = count_delivered() == 1;
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      receiver.access_behavior() = {};
    }
    return is_delivered;
  }
};

TEST_F(KnownMoveIssue, LaneWithoutRateCapLeavesHungMember) {
  EXPECT_TRUE(is_hung_member_left({}));
}

TEST_F(KnownMoveIssue, LaneWithRateCapLeavesHungMember) {
  EXPECT_TRUE(is_hung_member_left({.rate_cap = 100'000'000}));
}

}  // namespace
}  // namespace pullwire::sim
