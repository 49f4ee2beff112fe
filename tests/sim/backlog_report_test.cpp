// The backlog and the connection state that both ends show.
#include "lab/sim/backlog_oracle.hpp"
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class BacklogReportTest : public WorldTest {
 protected:
  BacklogReportTest() {
    config_.scenario.durable = true;
    config_.receipt_mode = ReceiptMode::transaction;
    add_gateways(1, {make_path(20ms, 1000)});
  }

  void start_checked_world() {
    start_world();
    oracle_.emplace(*world_);
  }

  void start_group(std::uint32_t member_count) {
    config_.scenario.aggregators.count = member_count;
    config_.scenario.aggregators.group = true;
    config_.has_one_database = true;
    start_checked_world();
  }

  void set_settling(bool is_settling) {
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      receiver.access_behavior().is_settling = is_settling;
    }
  }

  /// Twice the send buffer less the reserve for high messages, so that the outbox accepts all of it
  /// at once, and almost half is only on the disk.
  void store_backlog(std::uint32_t aggregator = 0) {
    const std::uint64_t send_buffer =
        get_sender().get_host().get_config().connections[0].send_buffer;
    for (std::uint64_t size = 0; size < 2 * send_buffer - 1_MiB; size += 256_KiB) {
      get_sender().send_message({.size = 256_KiB, .aggregator = aggregator});
    }
  }

  void run_and_check(Duration duration) {
    world_->run_for(duration);
    oracle_->check_receivers(0);
  }

  void set_input_backlog(const InputBacklog& backlog) {
    SenderHost& host = get_sender().get_host();
    host.access_core().set_input_backlog(host.read_clock(), 0, backlog);
  }

  ConnectionStatistics get_sender_view(std::size_t index = 0) {
    const SenderHost& host = get_sender().get_host();
    return host.get_core().get_statistics(host.read_clock()).connections.at(index);
  }

  ConnectionStatistics get_receiver_view() {
    return get_receiver().get_host().collect_statistics(true).connections.at(0);
  }

  std::string get_member_name(std::size_t index) {
    return get_sender().get_host().get_config().connections[index].receivers[0].name;
  }

  std::optional<BacklogOracle> oracle_;
};

TEST_F(BacklogReportTest, ReceiverShowsWhatWaitsOnTheDiskAlsoAfterARestart) {
  start_checked_world();
  set_settling(false);
  store_backlog();
  run_and_check(10s);
  EXPECT_GT(get_receiver_view().pending_bytes, get_sender_view().buffered_bytes);
  world_->kill_sender(0);
  world_->run_for(5s);
  world_->start_sender(0);
  run_and_check(5s);
  EXPECT_GT(get_receiver_view().oldest_unconfirmed_age, 19s);
  EXPECT_LT(get_receiver_view().oldest_queued_age, 6s);
  set_settling(true);
}

TEST_F(BacklogReportTest, ReceiverShowsTheBacklogOfAPausedSender) {
  start_checked_world();
  set_policy(0, {.paused = true});
  store_backlog();
  run_and_check(3s);
  EXPECT_EQ(get_receiver_view().limiter, Limiter::memory);
  set_policy(0, {});
}

TEST_F(BacklogReportTest, BacklogStaysWhenEveryAdmittedMessageIsSettled) {
  start_checked_world();
  set_settling(false);
  send_messages(0, 1, 2_KiB);
  world_->run_for(1s);
  set_policy(0, {.paused = true});
  world_->run_for(1s);
  send_messages(0, 20, 256_KiB);
  run_and_check(1s);
  set_settling(true);
  for (int step = 0; step < 500; ++step) {
    world_->run_for(1ms);
    ASSERT_GE(get_receiver_view().pending_messages, 20U);
  }
  EXPECT_EQ(count_delivered(), 1U);
  set_policy(0, {});
}

TEST_F(BacklogReportTest, AgeNeverFallsToZeroDuringADrain) {
  start_checked_world();
  set_policy(0, {.rate_cap = 4_MiB});
  store_backlog();
  world_->run_for(1s);
  while (get_sender_view().pending_messages > 2) {
    ASSERT_GE(get_receiver_view().pending_messages, get_sender_view().pending_messages - 1);
    ASSERT_GT(get_receiver_view().oldest_unconfirmed_age, 900ms);
    world_->run_for(7ms);
  }
}

TEST_F(BacklogReportTest, ReceiverShowsNoBacklogOnceTheLastMessageIsSettled) {
  start_checked_world();
  send_messages(0, 3, 2_KiB);
  world_->finish_work(5s);
  run_and_check(0s);
}

TEST_F(BacklogReportTest, InputCountsAtBothEndsUntilItIsReplaced) {
  start_world();
  set_input_backlog({7, 7000, 1min});
  send_messages(0, 1, 2_KiB);
  world_->run_for(6s);
  for (const ConnectionStatistics& view : {get_sender_view(), get_receiver_view()}) {
    EXPECT_EQ(view.pending_messages, 7U);
    EXPECT_EQ(view.pending_bytes, 7000U);
    EXPECT_NEAR(to_seconds(view.oldest_unconfirmed_age), 66, 0.1);
  }
  set_input_backlog({});
  world_->run_for(30ms);
  EXPECT_EQ(get_receiver_view().pending_messages, 0U);
}

TEST_F(BacklogReportTest, ExtremeInputIsClampedAndKeepsTheSession) {
  start_world();
  set_input_backlog({UINT64_MAX, UINT64_MAX, Duration::max()});
  send_messages(0, 1, 2_KiB);
  world_->run_for(6s);
  EXPECT_EQ(count_delivered(), 1U);
  EXPECT_EQ(get_receiver_view().pending_messages, kMaxBacklogCount);
  EXPECT_GE(get_receiver_view().oldest_unconfirmed_age, kMaxBacklogAge);
  expect_no_reconnect();
}

TEST_F(BacklogReportTest, MembersCountAMovedConnectionOnce) {
  start_group(2);
  set_settling(false);
  store_backlog(0);
  store_backlog(1);
  run_and_check(500ms);
  get_receiver(0).get_host().get_process().pause();
  run_and_check(5s);
  get_receiver(0).get_host().get_process().resume();
  run_and_check(2s);
  set_settling(true);
}

TEST_F(BacklogReportTest, StoppedMemberOfAnIdleGroupIsNotConnected) {
  start_group(2);
  world_->kill_receiver(0);
  world_->run_for(7s);
  EXPECT_FALSE(get_sender_view(0).connected);
  EXPECT_EQ(get_sender_view(0).receiver_name, get_member_name(1));
  EXPECT_TRUE(get_sender_view(1).connected);
  EXPECT_EQ(get_sender().get_event_count(EventKind::connected), 2U);
  EXPECT_EQ(get_sender().get_event_count(EventKind::failed_over), 1U);
  world_->start_receiver(0);
  world_->run_for(10s);
  EXPECT_TRUE(get_sender_view(0).connected);
  EXPECT_EQ(get_sender_view(0).receiver_name, get_member_name(0));
  EXPECT_EQ(get_sender().get_event_count(EventKind::connected), 3U);
}

TEST_F(BacklogReportTest, IdlePeerThatIsCutOffIsNotConnectedAtEitherEnd) {
  add_event(lab::EventKind::cut_path, 2s, 12s);
  start_checked_world();
  world_->run_for(8s);
  EXPECT_FALSE(get_sender_view().connected);
  world_->run_for(4s);
  EXPECT_FALSE(get_receiver_view().connected);
  world_->run_for(8s);
  EXPECT_TRUE(get_sender_view().connected);
  EXPECT_TRUE(get_receiver_view().connected);
}

}  // namespace
}  // namespace pullwire::sim
