// The database restarts while the receiver has the messages of its outage queued.
#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {
namespace {

class FencedMessagesTest : public CloneTest {
 protected:
  static constexpr std::uint64_t kMessageCount = 100;
  static constexpr std::uint64_t kMessageSize = 20_KiB;

  void queue_messages() {
    get_receiver().access_behavior().is_receiving = false;
    send_messages(kOriginal, kMessageCount, kMessageSize);
    world_->run_for(2s);
    ASSERT_GE(get_statistics().unconsumed_bytes, kMessageCount * kMessageSize);
    offered_bytes_ = get_offered_bytes(0);
  }

  /// Returns when the receiver has ended its ownership.
  void restart_database() {
    world_->get_store(0)->restart();
    run_until_event(get_receiver(), EventKind::disconnected);
  }

  void resume_application() { get_receiver().access_behavior().is_receiving = true; }
  std::uint64_t count_repeated_bytes() { return get_offered_bytes(0) - offered_bytes_; }

  std::uint64_t offered_bytes_ = 0;
};

TEST_F(FencedMessagesTest, TheyAreHandedOverFlaggedWithoutASecondTransfer) {
  start_world();
  queue_messages();
  restart_database();
  resume_application();
  expect_all_delivered_once(5s);
  EXPECT_LT(count_repeated_bytes(), kMessageCount * kMessageSize / 4);
  EXPECT_EQ(std::ranges::count(get_messages(), 1U, &MessageHistory::flagged_count), kMessageCount);
}

TEST_F(FencedMessagesTest, TheyWaitForAnEarlierMessageThatTheApplicationStillHolds) {
  start_world();
  get_receiver().access_behavior().is_settling = false;
  send_and_wait();
  queue_messages();
  restart_database();
  resume_application();
  get_receiver().access_behavior().batch_size = 1;
  get_receiver().access_behavior().batch_interval = 10ms;
  run_until([&] { return get_messages()[1].handed_count != 0; });
  EXPECT_EQ(get_messages()[0].handed_count, 2U);
  get_receiver().access_behavior().is_settling = true;
  world_->finish_work(5s);
  EXPECT_EQ(count_delivered(), kMessageCount + 1);
}

TEST_F(FencedMessagesTest, TheyWaitForTheAcknowledgementOfLostReceipts) {
  start_world();
  const RowMap backup = world_->get_store(0)->take_backup();
  send_and_wait();
  queue_messages();
  get_receiver().access_behavior().report_delay = 5s;
  world_->restore_database(0, backup);
  resume_application();
  world_->run_for(2s);
  EXPECT_EQ(get_receiver().get_event_count(EventKind::receipts_lost), 1U);
  EXPECT_EQ(count_delivered(), 1U);
}

TEST_F(FencedMessagesTest, TheyAreFreedIfTheSenderDoesNotReturn) {
  start_world();
  queue_messages();
  restart_database();
  world_->kill_sender(kOriginal);
  world_->run_for(4s);
  EXPECT_EQ(get_statistics().unconsumed_bytes, 0U);
  world_->start_sender(kOriginal);
  resume_application();
}

TEST_F(FencedMessagesTest, AnotherStartOfTheSenderTransmitsItsOwnMessages) {
  start_world();
  queue_messages();
  restart_database();
  restart_original();
  resume_application();
  expect_all_delivered_once(5s);
  EXPECT_GT(count_repeated_bytes(), kMessageCount * kMessageSize);
}

}  // namespace
}  // namespace pullwire::sim
