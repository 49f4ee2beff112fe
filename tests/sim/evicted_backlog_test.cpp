// Evicted messages are transmitted again only when they can be handed over.
#include "receiver/delivery/eviction_tracker.hpp"
#include "tests/sim/manual_receive_fixture.hpp"

namespace pullwire::sim {
namespace {

class EvictedBacklogTest : public ManualReceiveTest {
 protected:
  static constexpr std::size_t kBacklogCount = 40;
  /// The backlog takes over 1,500 packets.
  static constexpr std::uint64_t kMaxPacketCount = 600;

  EvictedBacklogTest() {
    config_.scenario.durable = false;
    config_.scenario.aggregators.memory_budget_bytes = 1_MiB;
    config_.deployment.max_message_size = 64_KiB;
    start_without_application();
  }

  /// Releases message 0 for `delay`, and lets the receiver evict it with its ordered successors.
  /// Every second of those expires, 500 ms after the previous one, if `has_expiries` is set.
  void block_backlog(Duration delay, bool has_expiries = false) {
    get_sender().send_message({.size = 100});
    release_delivery(receive_deliveries(1).at(0), delay);
    for (std::size_t index = 0; index < kBacklogCount; ++index) {
      get_sender().send_message({.size = 60'000,
                                 .lifetime = has_expiries && index % 2 == 0
                                                 ? std::optional<Duration>(6s + index * 250ms)
                                                 : std::nullopt});
    }
    EXPECT_EQ(receive_tags(1, 5s), Tags());
    initial_packet_count_ = get_statistics().packets_received;
  }

  std::uint64_t count_new_packets() {
    return get_statistics().packets_received - initial_packet_count_;
  }

  std::uint64_t initial_packet_count_ = 0;
};

TEST_F(EvictedBacklogTest, CancellationsBehindADeferredMessageLeaveNoState) {
  get_sender().send_message({.size = 100, .is_ordered = false});
  DeliveryList deliveries = receive_deliveries(1);
  const auto source = deliveries.at(0)->source;
  release_delivery(deliveries.at(0), 20s);
  for (int count = 0; count < 10; ++count) {
    get_sender().send_message({.size = 100, .is_ordered = false, .lifetime = 500ms});
  }
  world_->run_for(2s);
  ASSERT_EQ(source->cancelled_end, 11U);
  EXPECT_EQ(source->cancelled_ids.size(), 0U);
}

TEST_F(EvictedBacklogTest, RetryPullsOnlyTheFailingMessage) {
  block_backlog(6s);
  for (int count = 0; count < 4; ++count) {
    DeliveryList deliveries = receive_deliveries(1, 8s);
    EXPECT_EQ(deliveries.at(0)->tag, 0U);
    release_delivery(deliveries.at(0), 6s);
  }
  EXPECT_LT(count_new_packets(), kMaxPacketCount);
  get_receiver().access_behavior() = {};
  world_->run_for(8s);
  EXPECT_EQ(count_delivered(), kBacklogCount + 1);
}

TEST_F(EvictedBacklogTest, SuccessorsFollowARetryThatIsHeld) {
  block_backlog(6s);
  DeliveryList deliveries = receive_deliveries(3, 8s);
  EXPECT_EQ(deliveries.size(), 3U);
  for (Tag tag = 0; tag < deliveries.size(); ++tag) {
    EXPECT_EQ(deliveries[tag]->tag, tag);
    release_delivery(deliveries[tag]);
  }
}

TEST_F(EvictedBacklogTest, SuccessorsOfADeadSendersRetryAreFreed) {
  block_backlog(10s);
  // It waits behind the evicted messages, and is too small to cause an eviction.
  get_sender().send_message({.size = 100});
  EXPECT_EQ(receive_tags(1, 1s), Tags());
  ASSERT_NE(get_statistics().unconsumed_bytes, 0U);
  world_->kill_sender(kOriginal);
  EXPECT_EQ(receive_tags(1, 40s), Tags());
  EXPECT_EQ(get_statistics().unconsumed_bytes, 0U);
  world_->start_sender(kOriginal);
}

TEST_F(EvictedBacklogTest, SuccessorsThatFillTheQuotaDoNotExcludeTheRetry) {
  set_policy(kOriginal, {.memory_quota = 200'000});
  get_sender().send_message({.size = 60'000});
  release_delivery(receive_deliveries(1).at(0), 8s);
  get_receiver().access_behavior() = {};
  send_messages(kOriginal, 2, 60'000);
  world_->run_for(1s);
  // It evicts the three ordered messages.
  get_sender().send_message({.size = 60'000, .is_ordered = false});
  world_->run_for(1s);
  send_messages(kOriginal, 10, 60'000);
  world_->run_for(7500ms);
  EXPECT_EQ(count_delivered(), get_messages().size());
}

TEST_F(EvictedBacklogTest, RetryDoesNotWaitForTheWholeOfASlowPull) {
  EvictionTracker evictions;
  const Instant start_time{1h};
  evictions.record_pull(start_time, 1000);
  Delivery head{.id = {.sequence = 1}};
  head.retry = {.ticket = 1,
                .delivery_count = 1,
                .first_release_time = start_time,
                .due_time = start_time + 6s};
  evictions.add_message(head);
  const auto is_pulled_after = [&](std::uint64_t second_count) {
    const Instant now = start_time + second_count * 1s;
    evictions.record_progress(now, second_count * 4096, second_count);
    return evictions.select_pull(now, true, std::nullopt).has_value();
  };
  // At first it leaves the memory to the unordered message that waits behind the pulled ones.
  EXPECT_FALSE(is_pulled_after(10));
  EXPECT_TRUE(is_pulled_after(30));
}

TEST_F(EvictedBacklogTest, ExpiriesBehindADeferredMessagePullNothing) {
  block_backlog(30s, true);
  EXPECT_EQ(receive_tags(1, 15s), Tags());
  EXPECT_EQ(std::ranges::count(get_messages(), Outcome::not_delivered, &MessageHistory::outcome),
            kBacklogCount / 2);
  EXPECT_LT(count_new_packets(), kMaxPacketCount);
}

TEST_F(EvictedBacklogTest, RetriesBetweenDeferredMessagesPullOnlyThemselves) {
  constexpr std::size_t kRunCount = 300;
  set_policy(kOriginal, {.memory_quota = 400'000});
  const Duration due_time = get_elapsed() + 100s;
  for (std::size_t index = 0; index < kRunCount; ++index) {
    get_sender().send_message({.size = 100, .is_ordered = false});
    release_delivery(receive_deliveries(1).at(0), due_time - get_elapsed());
    get_sender().send_message({.size = 40'000, .is_ordered = false});
    release_delivery(receive_deliveries(1).at(0), due_time + 20s - get_elapsed());
  }
  world_->run_for(due_time - get_elapsed());
  initial_packet_count_ = get_statistics().packets_received;
  DeliveryList deliveries = receive_deliveries(kRunCount);
  EXPECT_EQ(deliveries.size(), kRunCount);
  world_->run_for(5s);
  EXPECT_LT(count_new_packets(), kMaxPacketCount);
  for (auto& delivery : deliveries) {
    release_delivery(delivery);
  }
}

}  // namespace
}  // namespace pullwire::sim
