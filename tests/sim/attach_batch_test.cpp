// Attaches that arrive one after another share the transactions of a shared store.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class AttachBatch : public WorldTest {
 protected:
  static constexpr std::uint32_t kGatewayCount = 200;

  /// The round trips spread the attaches over about half a second.
  AttachBatch() {
    for (std::uint32_t index = 0; index < kGatewayCount; ++index) {
      add_gateways(1, {make_path(10ms + index * 1ms, 100)});
    }
    config_.scenario.durable = true;
    config_.scenario.aggregators.standby = true;
    config_.receipt_mode = ReceiptMode::transaction;
    config_.deployment.shard_count = 1;
    world_.emplace(config_);
  }

  /// Returns the time of each transaction that accepts attaches, until there are `attach_count`.
  std::vector<Duration> list_batch_times(std::uint64_t attach_count) {
    std::vector<Duration> times;
    std::uint64_t count = get_receiver().get_event_count(EventKind::connected);
    for (Duration time{}; count < attach_count && time < 5s; time += 1ms) {
      world_->run_for(1ms);
      if (std::exchange(count, get_receiver().get_event_count(EventKind::connected)) != count) {
        times.push_back(time);
      }
    }
    EXPECT_EQ(count, attach_count);
    return times;
  }
};

TEST_F(AttachBatch, AStartAndARestartOfTheStoreTakeFewTransactions) {
  for (const std::uint64_t attach_count : {kGatewayCount, 2 * kGatewayCount}) {
    const std::vector<Duration> times = list_batch_times(attach_count);
    ASSERT_GT(times.size(), 4U);
    EXPECT_LE(std::ssize(times), 9 + (times.back() - times.front()) / 50ms);
    // The first transactions wait for no interval.
    EXPECT_LT(times[4] - times[0], 50ms);
    world_->run_for(1s);
    world_->get_store(0)->restart();
  }
}

}  // namespace
}  // namespace pullwire::sim
