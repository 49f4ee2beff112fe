// The flags of messages whose tags the store covers with a reservation or an open stream.
#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {
namespace {

/// A named outbox in memory, and an application that calls `consume`.
class TagReservationTest : public WorldTest {
 protected:
  /// Leaves the connection with a reservation.
  void start_load(ReceiptMode mode) {
    config_.receipt_mode = mode;
    config_.deployment.outbox_name = "ledger";
    add_gateways(1, {make_path(2ms, 1000)});
    start_world();
    run_steady_load(2s, 100);
    world_->finish_work(5s);
  }

  /// Restarts the sender, and returns whether its first message is flagged.
  bool is_next_start_flagged() {
    world_->kill_sender(0);
    world_->start_receiver(0);
    world_->start_sender(0);
    world_->run_for(3s);
    send_messages(0, 1, 100);
    world_->finish_work(5s);
    EXPECT_EQ(get_messages().back().handed_count, 1U);
    return get_messages().back().flagged_count != 0;
  }

  /// Sends a message that the application holds if it gets it.
  void send_held_message() {
    get_receiver().access_behavior().is_settling = false;
    send_messages(0, 1, 100);
    world_->run_for(20ms);
  }
};

TEST_F(TagReservationTest, HandOverWaitsForNoWrite) {
  start_load(ReceiptMode::directory);
  get_receiver().get_host().pause_store();
  send_messages(0, 1, 100);
  world_->run_for(20ms);
  EXPECT_EQ(get_messages().back().handed_count, 1U);
  get_receiver().get_host().resume_store();
}

TEST_F(TagReservationTest, RestartOfTheSenderFlagsNoUnusedTag) {
  start_load(ReceiptMode::directory);
  EXPECT_FALSE(is_next_start_flagged());
}

TEST_F(TagReservationTest, DrainReleasesTheUnusedTags) {
  start_load(ReceiptMode::directory);
  get_receiver().get_host().begin_drain();
  world_->run_for(500ms);
  ASSERT_FALSE(get_receiver().get_host().get_process().is_alive());
  EXPECT_FALSE(is_next_start_flagged());
}

TEST_F(TagReservationTest, IdleConnectionReleasesTheUnusedTags) {
  start_load(ReceiptMode::directory);
  world_->run_for(10s);
  world_->kill_receiver(0);
  EXPECT_FALSE(is_next_start_flagged());
}

TEST_F(TagReservationTest, ResubmissionIsFlaggedAfterACrashOfBothEnds) {
  start_load(ReceiptMode::directory);
  send_held_message();
  ASSERT_EQ(get_messages().back().handed_count, 1U);
  world_->kill_receiver(0);
  world_->kill_sender(0);
  get_receiver().access_behavior().is_settling = true;
  const Tag original = get_messages().size() - 1;
  world_->start_receiver(0);
  world_->start_sender(0);
  world_->run_for(3s);
  get_sender().send_message({.size = 100, .batch_number = original});
  world_->finish_work(5s);
  EXPECT_EQ(get_messages().back().flagged_count, 1U);
}

TEST_F(TagReservationTest, ReservationThatARestoreHasRemovedCoversNoHandOver) {
  config_.receipt_mode = ReceiptMode::database;
  config_.deployment.outbox_name = "ledger";
  add_gateways(1, {make_path(2ms, 1000)});
  start_world();
  // Without verdicts, nothing else shows the restore.
  get_receiver().access_behavior().is_settling = false;
  const RowMap backup = world_->get_store(0)->take_backup();
  run_steady_load(500ms, 100);
  world_->restore_database(0, backup, false);
  world_->run_for(1ms);
  send_held_message();
  world_->run_for(1s);
  ASSERT_EQ(get_messages().back().handed_count, 1U);
  const Tag original = get_messages().size() - 1;
  world_->kill_receiver(0);
  world_->kill_sender(0);
  get_receiver().access_behavior().is_settling = true;
  world_->start_receiver(0);
  world_->start_sender(0);
  world_->run_for(5s);
  get_sender().send_message({.size = 100, .batch_number = original});
  world_->finish_work(5s);
  EXPECT_EQ(get_messages().back().flagged_count, 1U);
}

/// A directory outbox, and an application that claims. The parameter is the outbox's name.
class OpenStreamTest : public StandbyTest, public testing::WithParamInterface<const char*> {
 protected:
  OpenStreamTest() {
    config_.receipt_mode = ReceiptMode::transaction;
    config_.deployment.outbox_name = GetParam();
  }

  void deliver_messages(std::size_t count) {
    send_messages(kOriginal, count, 100);
    world_->finish_work(5s);
    world_->run_for(100ms);
  }

  /// Kills the original, and sends `batch_number` to the standby from an empty outbox.
  const MessageHistory& resubmit_from_empty_outbox(std::uint64_t batch_number) {
    world_->kill_sender(kOriginal);
    isolate_pairs({{kClone, kPrimary}});
    world_->clone_outbox({});
    world_->start_sender(kClone);
    world_->run_for(3s);
    get_sender(kClone).send_message({.size = 100, .batch_number = batch_number});
    run_until([&] { return count_delivered(kClone) == 1; });
    return get_messages().back();
  }
};

TEST_P(OpenStreamTest, HandOverWaitsForNoStoreRequest) {
  start_world();
  deliver_messages(2);
  get_receiver().get_host().pause_store();
  send_and_wait();
  EXPECT_EQ(count_delivered(), 3U);
  EXPECT_EQ(get_messages().back().flagged_count, 0U);
  get_receiver().get_host().resume_store();
}

TEST_P(OpenStreamTest, CommittedTagIsFlaggedAfterTheOutboxIsLost) {
  start_world();
  deliver_messages(1);
  deliver_messages(3);
  EXPECT_EQ(resubmit_from_empty_outbox(3).flagged_count, 1U);
}

TEST_P(OpenStreamTest, HeldOriginalCannotCommitAfterItsResubmission) {
  start_world();
  deliver_messages(2);
  access_primary().is_settling = false;
  send_and_wait();
  EXPECT_EQ(resubmit_from_empty_outbox(2).flagged_count, 0U);
  access_primary().is_settling = true;
  world_->run_for(1s);
  EXPECT_EQ(get_messages().at(2).stored_verdict, std::nullopt);
  EXPECT_EQ(get_receiver().get_fenced_count(), 1U);
}

TEST_P(OpenStreamTest, CrashOfBothEndsFlagsNoNewTag) {
  start_world();
  deliver_messages(100);
  world_->run_for(1s);
  world_->kill_receiver(kPrimary);
  restart_original();
  world_->run_for(5s);
  deliver_messages(1);
  EXPECT_EQ(get_messages().back().flagged_count, 0U);
}

TEST_P(OpenStreamTest, TagThatIsHeldAcrossARestartFlagsItsResubmission) {
  start_world();
  deliver_messages(2);
  access_primary().is_settling = false;
  send_and_wait();
  restart_original();
  world_->run_for(1s);
  get_sender().send_message({.size = 100, .batch_number = 2});
  run_until([&] { return get_messages().size() == 4 && get_messages()[3].handed_count == 1; });
  EXPECT_EQ(get_messages()[3].flagged_count, 1U);
}

TEST_P(OpenStreamTest, ExtendedReceiptThatEndsWithALowerTagLosesNoTag) {
  start_world();
  deliver_messages(2);
  access_primary() = {.is_settling = false, .transaction_size = 2, .extends_receipts = true};
  send_and_wait();
  get_sender().send_message({.size = 100, .batch_number = 0});
  world_->run_for(200ms);
  access_primary().is_settling = true;
  world_->finish_work(5s);
  world_->run_for(1s);
  world_->kill_receiver(kPrimary);
  restart_original();
  world_->run_for(5s);
  get_sender().send_message({.size = 100, .batch_number = 2});
  world_->finish_work(5s);
  EXPECT_EQ(get_messages().back().flagged_count, 1U);
}

INSTANTIATE_TEST_SUITE_P(Outboxes, OpenStreamTest, testing::Values("ledger", ""),
                         [](const auto& parameter) {
                           return *parameter.param != '\0' ? "Named" : "Unnamed";
                         });

class UnnamedOutboxesTest : public StandbyTest {};

TEST_F(UnnamedOutboxesTest, TwoThatRunAtOnceAreFencedOnlyOnceEach) {
  config_.receipt_mode = ReceiptMode::transaction;
  config_.deployment.outbox_name.clear();
  start_world();
  isolate_pairs({{kClone, kPrimary}});
  world_->clone_outbox({});
  world_->start_sender(kClone);
  // At this rate no tag is reserved.
  for (int count = 0; count < 3; ++count) {
    send_messages(kOriginal, 1, 100);
    send_messages(kClone, 1, 100);
    world_->run_for(10s);
  }
  const auto count_connects = [&] {
    return get_sender(kOriginal).get_event_count(EventKind::connected) +
           get_sender(kClone).get_event_count(EventKind::connected);
  };
  EXPECT_LE(count_connects(), 4U);
  // Each reads the tags of the other before a hand-over again.
  access_primary().is_receiving = false;
  send_and_wait();
  const Tag original = get_messages().size() - 1;
  get_sender(kClone).send_message({.size = 100, .batch_number = original});
  world_->run_for(200ms);
  access_primary().is_receiving = true;
  world_->finish_work(5s);
  EXPECT_EQ(get_messages().at(original).flagged_count, 1U);
  EXPECT_EQ(get_messages().back().flagged_count, 1U);
}

}  // namespace
}  // namespace pullwire::sim
