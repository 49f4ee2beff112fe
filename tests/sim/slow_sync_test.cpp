// The request for credit overlaps a slow sync of the outbox, and the data follows the sync.
#include "tests/sim/revert_fixture.hpp"

namespace pullwire::sim {
namespace {

constexpr Duration kSyncTime = 60ms;

/// Sends a message that exceeds the credit of a session that has not asked, and returns the time
/// until the sender has transmitted all of it.
Duration measure_transmission_time(Duration sync_time) {
  static const std::vector<std::byte> payload(1_MiB);
  const lab::Scenario scenario{.durable = true, .gateways = {{.paths = {make_path(40ms, 1000)}}}};
  Deployment deployment(scenario);
  deployment.environment.set_disk_delay({sync_time, sync_time});
  deployment.run_for(1s);
  Duration time{};
  // The earlier messages let the sender measure its disk and its uplink.
  for (std::uint64_t tag = 1; tag <= 20; ++tag) {
    SenderCore& core = deployment.sender.access_core();
    const MessageId id = deployment.ids[tag] =
        *core.submit_message(deployment.sender.read_clock(), 0, {payload}, {.tag = tag});
    const SendQueue& queue = core.get_outbox().get_ledger(0).get_queue();
    for (time = {}; !queue.get_message(id.sequence).was_transmitted && time < 5s; time += 1ms) {
      if (time < sync_time) {
        EXPECT_LE(queue.get_announced_sequence(), id.sequence);
      }
      deployment.run_for(1ms);
    }
    deployment.run_for(1s);
    EXPECT_THAT(deployment.outcomes, testing::Contains(testing::Pair(tag, Outcome::delivered)));
  }
  return time;
}

TEST(SlowSyncTest, HidesTheWaitForCredit) {
  EXPECT_LT(measure_transmission_time(kSyncTime),
            measure_transmission_time(100us) + kSyncTime - 20ms);
}

}  // namespace
}  // namespace pullwire::sim
