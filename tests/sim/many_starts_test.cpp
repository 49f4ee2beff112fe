// A pending message keeps more streams in its outbox than an attach can list.
#include "sender/messages/outbox_scheduler.hpp"
#include "tests/sim/revert_fixture.hpp"

namespace pullwire::sim {
namespace {

TEST(ManyStartsTest, PendingMessageLimitsNoLaterStart) {
  const lab::Scenario scenario{.durable = true, .gateways = {{.paths = {make_path(2ms, 100)}}}};
  Deployment deployment(scenario);
  const auto restart_and_send = [&](std::uint64_t tag) {
    deployment.sender.kill_process();
    ASSERT_TRUE(deployment.sender.start_process());
    ASSERT_FALSE(deployment.sender.access_core().get_outbox().get_ledger(0).has_excess_streams());
    deployment.send_messages(tag, 1);
  };
  deployment.is_holding = true;
  deployment.send_messages(1, 1);
  deployment.run_for(1s);
  DeliveryList pending = std::exchange(deployment.held, {});
  ASSERT_EQ(pending.size(), 1U);
  deployment.is_holding = false;
  constexpr std::uint64_t kLastTag = kMaxAttachStreams + 20;
  Fabric& fabric = deployment.environment.get_fabric();
  for (std::uint64_t tag = 2; tag <= kLastTag && !HasFailure(); ++tag) {
    const bool is_online = tag > kMaxAttachStreams - 5;
    fabric.set_filter(
        [=](const Flow& /*flow*/) { return is_online ? std::optional(Duration()) : std::nullopt; });
    restart_and_send(tag);
    if (tag == kLastTag - 3) {
      deployment.held = std::exchange(pending, {});
    }
    deployment.run_for(is_online ? 5s : 20ms);
  }
  for (std::uint64_t tag = 1; tag <= kLastTag; ++tag) {
    ASSERT_THAT(deployment.outcomes, testing::Contains(testing::Pair(tag, Outcome::delivered)));
    ASSERT_EQ(deployment.flags[tag].size(), 1U);
  }
  EXPECT_EQ(deployment.sender_events[EventKind::receipts_lost], 0U);
  EXPECT_EQ(deployment.sender_events[EventKind::outbox_behind], 0U);
}

}  // namespace
}  // namespace pullwire::sim
