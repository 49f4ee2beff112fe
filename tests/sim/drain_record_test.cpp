// What the next owner flags after a drain.
#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {
namespace {

/// The parameters are the store, and whether the outbox is durable. A drain record of another
/// process does not count for a durable outbox, which may have a copy.
class DrainRecordTest : public CloneTest,
                        public testing::WithParamInterface<std::tuple<ReceiptMode, bool>> {
 protected:
  DrainRecordTest() { std::tie(config_.receipt_mode, config_.scenario.durable) = GetParam(); }

  /// The application has message 0, and message 1 is queued behind it.
  void hold_one_and_queue_one() {
    get_receiver().access_behavior().is_settling = false;
    send_and_wait();
    get_receiver().access_behavior().is_receiving = false;
    send_and_wait();
  }

  void expect_flag_for_only_the_first() {
    get_receiver().access_behavior() = {};
    world_->start_receiver(kPrimary);
    world_->finish_work(5s);
    EXPECT_EQ(get_messages()[0].handed_count, 2U);
    EXPECT_EQ(get_messages()[0].flagged_count, 1U);
    EXPECT_EQ(get_messages()[1].flagged_count, config_.scenario.durable ? 1U : 0U);
  }
};

TEST_P(DrainRecordTest, PlannedRestartFlagsOnlyWhatADurableOutboxHasPending) {
  std::set<Tag> pending_tags;
  start_world();
  for (int restart = 0; restart < 3; ++restart) {
    send_messages(kOriginal, 50, 64_KiB);
    world_->run_for(100ms);
    get_receiver().get_host().begin_drain(10s);
    world_->run_for(200ms);
    send_messages(kOriginal, 20, 1_KiB);
    world_->run_for(2s);
    for (Tag tag = 0; tag < get_messages().size(); ++tag) {
      if (!get_messages()[tag].stored_verdict) {
        pending_tags.insert(tag);
      }
    }
    world_->start_receiver(kPrimary);
    expect_all_delivered_once(10s);
  }
  for (Tag tag = 0; tag < get_messages().size(); ++tag) {
    EXPECT_EQ(get_messages()[tag].flagged_count != 0,
              config_.scenario.durable && pending_tags.contains(tag))
        << tag;
  }
}

TEST_P(DrainRecordTest, ReleasedMessageIsFlagged) {
  start_world();
  hold_one_and_queue_one();
  get_receiver().access_behavior().release_probability = 1;
  get_receiver().access_behavior().is_settling = true;
  world_->run_for(100ms);
  get_receiver().get_host().begin_drain(10s);
  world_->run_for(200ms);
  expect_flag_for_only_the_first();
}

TEST_P(DrainRecordTest, MessageThatIsHeldAtTheTimeoutIsFlagged) {
  start_world();
  hold_one_and_queue_one();
  get_receiver().get_host().begin_drain(100ms);
  world_->run_for(2s);
  expect_flag_for_only_the_first();
}

TEST_P(DrainRecordTest, RecordThatARollbackBringsBackIsVoid) {
  start_world();
  get_receiver().get_host().begin_drain(10s);
  world_->run_for(200ms);
  const bool has_database = config_.receipt_mode == ReceiptMode::transaction;
  const RowMap rows = has_database ? get_database().take_backup() : RowMap();
  const DiskSnapshot snapshot = world_->take_snapshot(get_receiver().get_host().get_disk());
  world_->start_receiver(kPrimary);
  get_receiver().access_behavior().is_settling = false;
  send_messages(kOriginal, 1, 100);
  run_until([&] { return !get_messages().empty() && get_messages()[0].handed_count == 1; });
  world_->kill_receiver(kPrimary);
  if (has_database) {
    world_->restore_database(0, rows);
  } else {
    world_->restore_receipts(kPrimary, snapshot);
  }
  get_receiver().access_behavior() = {};
  world_->start_receiver(kPrimary);
  world_->finish_work(5s);
  // A durable outbox has stored it before the first of the two attaches.
  EXPECT_EQ(get_messages()[0].flagged_count, config_.scenario.durable ? 2U : 1U);
}

TEST_P(DrainRecordTest, DurableOutboxTrustsOnlyAStoreThatOneProcessHasHadOpen) {
  start_world();
  isolate_pairs({{kOriginal, kPrimary}});
  send_and_wait();
  world_->run_for(35s);
  isolate_pairs({});
  expect_all_delivered_once(20s);
  EXPECT_EQ(get_messages()[0].flagged_count, 0U);

  get_receiver().get_host().begin_drain(10s);
  world_->run_for(200ms);
  send_and_wait();
  world_->start_receiver(kPrimary);
  expect_all_delivered_once(10s);
  send_and_wait();
  EXPECT_EQ(get_messages()[1].flagged_count, config_.scenario.durable ? 1U : 0U);
  EXPECT_EQ(get_messages()[2].flagged_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(Stores, DrainRecordTest,
                         testing::Combine(testing::Values(ReceiptMode::directory,
                                                          ReceiptMode::transaction),
                                          testing::Bool()));

}  // namespace
}  // namespace pullwire::sim
