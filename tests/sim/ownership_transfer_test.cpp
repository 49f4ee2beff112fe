// What a durable outbox flags after a voluntary move between two receivers of one database.
#include "store/receipts/receipt_rows.hpp"
#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {
namespace {

/// The connection returns from the standby to the primary.
class TransferFixture : public StandbyTest {
 public:
  explicit TransferFixture(ReceiptMode mode) { config_.receipt_mode = mode; }

  /// Runs until the sender has applied the detach of the standby's drain. It has one pending
  /// message, which it has stored during the drain, and it cannot reach the primary.
  World& run_until_drain_notice() {
    run_until_drain_write();
    isolate_pairs({{kOriginal, kPrimary}});
    run_until([&, count = get_sender().get_event_count(EventKind::disconnected)] {
      return get_sender().get_event_count(EventKind::disconnected) > count;
    });
    return *world_;
  }

 protected:
  /// Runs until the standby has written its drain, and then sends one message.
  void run_until_drain_write() {
    attach_to_standby();
    const std::uint64_t epoch = read_connection_row().ownership.epoch;
    isolate_pairs({});
    run_until([&] {
      const ConnectionRow row = read_connection_row();
      return row.ownership.epoch != epoch || row.drained_sequences;
    });
    send_messages(kOriginal, 1, 100);
  }

  void attach_to_standby() {
    start_world();
    move_original(kStandby);
    world_->run_for(500ms);
  }

  /// Starts a group of two members and one lane. Returns the lane's member, which is the only one
  /// that the sender can reach.
  ObservedReceiver& start_group() {
    config_.scenario.aggregators.standby = false;
    config_.scenario.aggregators.count = 2;
    config_.scenario.aggregators.group = true;
    config_.scenario.aggregators.lane_count = 1;
    config_.has_one_database = true;
    start_world();
    world_->run_for(10s);
    const auto is_attached = [](ObservedReceiver& member) {
      return member.get_event_count(EventKind::connected) >
             member.get_event_count(EventKind::disconnected);
    };
    const std::uint32_t index = is_attached(get_receiver(0)) ? 0 : 1;
    isolate_pairs({{kOriginal, 1 - index}});
    return get_receiver(index);
  }

  ConnectionRow read_connection_row() {
    for (const auto& [key, row] : get_database().take_backup()) {
      const std::optional<RowContent> content = decode_row(key, {key, row.version, row.value});
      if (content && std::holds_alternative<ConnectionRow>(*content)) {
        return std::get<ConnectionRow>(*content);
      }
    }
    return {};
  }

  /// Restores `backup` into the running database, and lets message 0 reach the primary.
  void expect_flagged_repeat(RowMap backup) {
    world_->restore_database(0, std::move(backup), false);
    isolate_pairs({});
    const auto flagged_count = get_messages()[0].flagged_count;
    run_until([&] { return get_messages()[0].handed_count == 2; });
    EXPECT_EQ(get_messages()[0].flagged_count, flagged_count + 1);
  }

 private:
  void TestBody() override {}
};

/// A base class, because a snapshot must outlive the world that is reverted to it.
struct SnapshotOwner {
  std::optional<TransferFixture> snapshot_fixture;
};

class OwnershipTransferTest : public SnapshotOwner,
                              public TransferFixture,
                              public testing::WithParamInterface<ReceiptMode> {
 protected:
  OwnershipTransferTest() : TransferFixture(GetParam()) {}
};

TEST_P(OwnershipTransferTest, MoveUnderLoadFlagsNothing) {
  attach_to_standby();
  isolate_pairs({});
  const auto connect_count = get_sender().get_event_count(EventKind::connected);
  run_until([&] {
    send_messages(kOriginal, 1, 100);
    world_->run_for(5ms);
    return get_sender().get_event_count(EventKind::connected) > connect_count;
  });
  expect_all_delivered_once(5s);
  EXPECT_EQ(std::ranges::count(get_messages(), 0U, &MessageHistory::flagged_count),
            std::ssize(get_messages()));
}

TEST_P(OwnershipTransferTest, ReleasedMessageIsFlaggedAndItsSuccessorIsNot) {
  ConsumerBehavior& source = start_group().access_behavior();
  source.release_probability = 1;
  send_and_wait();
  source.is_receiving = false;
  send_and_wait();
  const MessageHistory before = get_messages()[0];
  ASSERT_NE(before.handed_count, 0U);
  isolate_pairs({});
  world_->finish_work(30s);
  EXPECT_EQ(get_messages()[0].flagged_count, before.flagged_count + 1);
  EXPECT_EQ(get_messages()[1].flagged_count, 0U);
}

TEST_P(OwnershipTransferTest, CheckGapOfTheSourceStillFlagsAtTheTarget) {
  ObservedReceiver& source = start_group();
  source.access_behavior().is_receiving = false;
  send_and_wait();
  source.get_host().get_process().pause();
  world_->run_for(1500ms);
  source.get_host().get_process().resume();
  world_->run_for(5s);
  send_and_wait();
  isolate_pairs({});
  world_->finish_work(30s);
  EXPECT_EQ(get_messages()[0].flagged_count, 1U);
  EXPECT_EQ(get_messages()[1].flagged_count, 0U);
}

TEST_P(OwnershipTransferTest, RestoreDoesNotHideWhatACopyDeliveredDuringTheMove) {
  run_until_drain_write();
  RowMap backup = get_database().take_backup();
  // An attach at the primary would invalidate the nonce.
  isolate_pairs({{kClone, kPrimary}});
  start_clone();
  get_sender().get_host().get_process().pause();
  run_until([&] { return count_delivered() == 1; });
  world_->kill_sender(kClone);
  get_sender().get_host().get_process().resume();
  expect_flagged_repeat(std::move(backup));
}

TEST_P(OwnershipTransferTest, RestoreDoesNotHideWhatADiscardedRunDeliveredDuringTheMove) {
  World& snapshot = snapshot_fixture.emplace(GetParam()).run_until_drain_notice();
  run_until_drain_notice();
  RowMap backup = get_database().take_backup();
  run_until([&] { return get_messages()[0].stored_verdict.has_value(); });
  world_->revert_sender(kOriginal, snapshot, {});
  expect_flagged_repeat(std::move(backup));
}

INSTANTIATE_TEST_SUITE_P(Stores, OwnershipTransferTest,
                         testing::Values(ReceiptMode::database, ReceiptMode::transaction));

}  // namespace
}  // namespace pullwire::sim
