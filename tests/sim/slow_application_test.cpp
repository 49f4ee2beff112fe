// How much work waits in front of a slow application.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class SlowApplicationTest : public WorldTest {
 protected:
  static constexpr std::size_t kBacklogCount = 3000;

  /// Gateway 0 has 30 s of work.
  void start_backlog() {
    add_gateways(2, {make_path(20ms, 1000)});
    start_world();
    get_receiver().access_behavior() = {.batch_size = 1, .batch_interval = 10ms};
    send_messages(0, kBacklogCount, 2_KiB);
  }

  /// Each gateway but the last has `message_count` small messages. The application takes five a
  /// second.
  void start_small_backlogs(std::uint32_t backlog_count, std::size_t message_count) {
    add_gateways(backlog_count + 1, {make_path(20ms, 100)});
    start_world();
    get_receiver().access_behavior() = {.batch_size = 1, .batch_interval = 200ms};
    for (std::uint32_t index = 0; index < backlog_count; ++index) {
      send_messages(index, message_count, 100);
    }
  }

  void TearDown() override {
    expect_all_delivered_once(60s);
    WorldTest::TearDown();
  }
};

TEST_F(SlowApplicationTest, BacklogOfOneSenderDelaysAnotherOnlyBriefly) {
  start_backlog();
  world_->run_for(5s);
  for (int count = 0; count < 10; ++count) {
    send_messages(1, 1, 2_KiB);
    world_->run_for(2s);
  }
  EXPECT_LT(get_max_latency(1), 2s);
  EXPECT_LT(get_statistics().unconsumed_bytes, 256_KiB);
  // The application was never idle.
  EXPECT_GT(count_delivered(), 2400U);
}

TEST_F(SlowApplicationTest, MessageThatArrivesBeforeTheRateIsKnownPassesTheBacklog) {
  start_backlog();
  world_->run_for(1s);
  send_messages(1, 1, 2_KiB);
  world_->run_for(5s);
  EXPECT_EQ(count_delivered(1), 1U);
}

TEST_F(SlowApplicationTest, QueueOfLargeMessagesIsCutToAFew) {
  add_gateways(2, {make_path(20ms, 1000)});
  start_world();
  get_receiver().access_behavior() = {.batch_size = 1, .batch_interval = 3s};
  send_messages(0, 20, 100'000);
  world_->run_for(15s);
  send_messages(1, 1, 100'000);
  world_->run_for(22s);
  EXPECT_EQ(count_delivered(1), 1U);
}

TEST_F(SlowApplicationTest, SmallMessagesDelayAnotherSenderOnlyBriefly) {
  start_small_backlogs(3, 128);
  world_->run_for(5s);
  for (std::size_t count = 1; count <= 5; ++count) {
    send_messages(3, 1, 100);
    world_->run_for(6s);
    EXPECT_EQ(count_delivered(3), count);
  }
  // The application was never idle.
  EXPECT_GT(count_delivered(), 170U);
  get_receiver().access_behavior() = {};
}

TEST_F(SlowApplicationTest, EveryBacklogOfSmallMessagesAdvances) {
  constexpr std::uint32_t kSenderCount = 8;
  start_small_backlogs(kSenderCount, 500);
  world_->run_for(30s);
  for (std::uint32_t index = 0; index < kSenderCount; ++index) {
    EXPECT_GE(count_delivered(index), 9U) << index;
  }
  get_receiver().access_behavior() = {};
}

TEST_F(SlowApplicationTest, OccasionalLargerMessagesDoNotLengthenTheTurns) {
  start_small_backlogs(4, 0);
  for (std::uint32_t round = 0; round < 80; ++round) {
    send_messages(round % 4, 7, 100);
    send_messages(round % 4, 1, 6_KiB);
  }
  world_->run_for(5s);
  send_messages(4, 1, 100);
  world_->run_for(12s);
  EXPECT_EQ(count_delivered(4), 1U);
  get_receiver().access_behavior() = {};
}

TEST_F(SlowApplicationTest, DistantSenderOfSmallMessagesKeepsTheApplicationBusy) {
  add_gateways(1, {make_path(600ms, 100)});
  start_world();
  get_receiver().access_behavior() = {.batch_size = 1, .batch_interval = 200ms};
  for (int second = 0; second < 60; ++second) {
    send_messages(0, 20, 100);
    world_->run_for(1s);
  }
  EXPECT_GT(count_delivered(), 285U);
  get_receiver().access_behavior() = {};
}

TEST_F(SlowApplicationTest, OnlySenderKeepsItsQueue) {
  start_backlog();
  world_->run_for(10s);
  EXPECT_EQ(get_statistics().revocations, 0U);
}

TEST_F(SlowApplicationTest, PauseOfTheApplicationDropsNothing) {
  start_backlog();
  world_->run_for(500ms);
  get_receiver().access_behavior().is_receiving = false;
  send_messages(1, 1, 2_KiB);
  world_->run_for(10s);
  get_receiver().access_behavior() = {.batch_size = 10, .batch_interval = 10ms};
  world_->run_for(5s);
  EXPECT_EQ(get_statistics().revocations, 0U);
}

}  // namespace
}  // namespace pullwire::sim
