// Messages that expire while they wait in the receiver's queue.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class QueuedExpiryTest : public WorldTest {
 protected:
  QueuedExpiryTest() { add_gateways(1, {make_path(20ms, 100)}); }
};

TEST_F(QueuedExpiryTest, MessageOfAPausedSenderIsNotHandedOverAfterItsExpiry) {
  start_world();
  get_receiver().access_behavior().is_receiving = false;
  get_sender().send_message({.size = 100, .lifetime = 1h});
  get_sender().send_message({.size = 50'000, .lifetime = 2s});
  get_sender().send_message({.size = 100});
  world_->run_for(500ms);
  get_sender().get_host().get_process().pause();
  world_->run_for(5s);
  get_receiver().access_behavior().is_receiving = true;
  world_->run_for(1s);
  EXPECT_EQ(get_messages().at(0).handed_count, 1U);
  get_sender().get_host().get_process().resume();
  world_->finish_work(2s);
  EXPECT_EQ(get_messages().at(1).outcome, Outcome::not_delivered);
  EXPECT_EQ(get_messages().at(1).cancellation, Cancellation::expired);
  EXPECT_EQ(count_delivered(), 2U);
}

TEST_F(QueuedExpiryTest, LifetimeIncludesTheTimeInTheSocketOfAPausedReceiver) {
  start_world();
  Process& receiver = get_receiver().get_host().get_process();
  Process& sender = get_sender().get_host().get_process();
  receiver.pause();
  get_sender().send_message({.size = 100, .lifetime = 6s});
  get_sender().send_message({.size = 100, .lifetime = 1s});
  get_sender().send_message({.size = 100});
  world_->run_for(500ms);
  sender.pause();
  world_->run_for(5s);
  receiver.resume();
  world_->run_for(1s);
  EXPECT_EQ(get_messages().at(0).handed_count, 1U);
  EXPECT_EQ(get_messages().at(1).handed_count, 0U);
  // The packets that were read after the pause do not count as a reply to the expiry.
  world_->run_for(12s);
  EXPECT_EQ(get_messages().at(2).handed_count, 1U);
  sender.resume();
  world_->finish_work(5s);
  EXPECT_EQ(get_messages().at(1).handed_count, 0U);
  EXPECT_EQ(get_messages().at(1).cancellation, Cancellation::expired);
}

TEST_F(QueuedExpiryTest, OrderedMessagesPassExpiredOnesOfASilentSender) {
  constexpr std::size_t kExpiredCount = 500;
  start_world();
  get_receiver().access_behavior().is_receiving = false;
  for (std::size_t count = 0; count < kExpiredCount; ++count) {
    get_sender().send_message({.size = 100, .lifetime = 2s});
  }
  get_sender().send_message({.size = 100});
  get_sender().send_message({.size = 100, .lifetime = 2s});
  world_->run_for(500ms);
  get_sender().get_host().get_process().pause();
  world_->run_for(5s);
  get_receiver().access_behavior().is_receiving = true;
  world_->run_for(15s);
  EXPECT_EQ(get_messages().at(kExpiredCount).handed_count, 1U);
  get_sender().get_host().get_process().resume();
  world_->finish_work(5s);
  EXPECT_EQ(std::ranges::count(get_messages(), 0U, &MessageHistory::handed_count),
            kExpiredCount + 1);
  EXPECT_EQ(get_messages().front().outcome, Outcome::unknown);
  EXPECT_EQ(get_messages().front().cancellation, Cancellation::expired);
  // It blocked nothing, so the receiver has waited for its cancellation.
  EXPECT_EQ(get_messages().back().outcome, Outcome::not_delivered);
}

TEST_F(QueuedExpiryTest, ExpiredMessageDelaysOnlyWhatIsOrderedBehindIt) {
  start_world();
  get_receiver().access_behavior() = {
      .batch_size = 1, .batch_interval = 200ms, .is_receiving = false};
  get_sender().send_message({.size = 100, .is_ordered = false, .lifetime = 1s});
  send_messages(0, 3, 100);
  get_sender().send_message({.size = 100, .lifetime = 1s});
  for (int count = 0; count < 3; ++count) {
    get_sender().send_message({.size = 100, .is_ordered = false});
  }
  world_->run_for(500ms);
  get_sender().get_host().get_process().pause();
  world_->run_for(3s);
  get_receiver().access_behavior().is_receiving = true;
  world_->run_for(3s);
  EXPECT_EQ(std::ranges::count(get_messages(), 1U, &MessageHistory::handed_count), 6);
  get_sender().get_host().get_process().resume();
}

TEST_F(QueuedExpiryTest, SeveralExpiredMessagesDropNoUnorderedOne) {
  start_world();
  get_receiver().access_behavior() = {
      .batch_size = 1, .batch_interval = 200ms, .is_receiving = false};
  for (int count = 0; count < 4; ++count) {
    get_sender().send_message({.size = 100, .is_ordered = false, .lifetime = 1s});
    get_sender().send_message({.size = 100, .lifetime = 1s});
    get_sender().send_message({.size = 100, .is_ordered = false});
  }
  world_->run_for(500ms);
  get_sender().get_host().get_process().pause();
  world_->run_for(3s);
  get_receiver().access_behavior().is_receiving = true;
  world_->run_for(3s);
  EXPECT_EQ(std::ranges::count(get_messages(), 1U, &MessageHistory::handed_count), 4);
  get_sender().get_host().get_process().resume();
}

TEST_F(QueuedExpiryTest, RetriesEndAtTheExpiryWhileTheSenderIsPaused) {
  start_world();
  get_receiver().access_behavior().release_probability = 1;
  get_sender().send_message({.size = 100, .is_ordered = false, .lifetime = 2s});
  world_->run_for(500ms);
  get_sender().get_host().get_process().pause();
  world_->run_for(3s);
  const std::uint32_t handed_count = get_messages().at(0).handed_count;
  world_->run_for(10s);
  EXPECT_EQ(get_messages().at(0).handed_count, handed_count);
  get_sender().get_host().get_process().resume();
}

TEST_F(QueuedExpiryTest, OverloadedApplicationStaysBusyWhileMessagesExpire) {
  config_.scenario.durable = true;
  start_world();
  get_receiver().access_behavior() = {.batch_size = 1, .batch_interval = 10ms};
  for (int count = 0; count < 3000; ++count) {
    get_sender().send_message({.size = 100, .lifetime = 200ms});
    world_->run_for(1ms);
  }
  EXPECT_GT(count_delivered(), 280U);
}

}  // namespace
}  // namespace pullwire::sim
