// Rollback reports for the connection of a group's removed member. The oracle requires them too.
#include "tests/sim/world_fixture.hpp"
#include "tests/store/released_rows.hpp"

namespace pullwire::sim {
namespace {

class MemberRemovalTest : public WorldTest {
 protected:
  /// Delivers a message through the last member, and stops the sender.
  MemberRemovalTest() {
    add_gateways(1, {make_path(20ms, 100)});
    config_.scenario.durable = true;
    config_.scenario.aggregators.count = 3;
    config_.scenario.aggregators.group = true;
    config_.receipt_mode = ReceiptMode::transaction;
    config_.has_one_database = true;
    start_world();
    get_sender().send_message({.size = 100, .aggregator = 2});
    world_->run_for(2s);
    world_->kill_sender(0);
  }

  void start_without_member() {
    ASSERT_EQ(count_delivered(), 1U);
    world_->kill_receiver(2);
    get_sender().get_host().remove_last_member();
    world_->start_sender(0);
    world_->run_for(10s);
    world_->start_receiver(2);
  }
};

TEST_F(MemberRemovalTest, RestoredStoreIsReported) {
  world_->restore_database(0, {});
  start_without_member();
  EXPECT_EQ(get_sender().get_event_count(EventKind::receipts_lost), 1U);
}

TEST_F(MemberRemovalTest, WipedOutboxIsReported) {
  world_->restore_outbox(0, {});
  start_without_member();
  EXPECT_EQ(get_sender().get_event_count(EventKind::outbox_behind), 1U);
}

TEST_F(MemberRemovalTest, WipeIsReportedOnceARestoreReturnsTheReceipts) {
  const RowMap later_rows = world_->get_store(0)->take_backup();
  world_->restore_database(0, {});
  world_->restore_outbox(0, {});
  start_without_member();
  ASSERT_EQ(get_sender().get_event_count(EventKind::outbox_behind), 0U);
  world_->restore_database(0, later_rows);
  world_->run_for(10s);
  world_->kill_sender(0);
  start_without_member();
  EXPECT_EQ(get_sender().get_event_count(EventKind::outbox_behind), 1U);
}

TEST_F(MemberRemovalTest, WipeBeforeTheFirstStartAfterAnUpgradeIsReported) {
  world_->restore_database(0, remove_group_names(world_->get_store(0)->take_backup()));
  world_->restore_outbox(0, {});
  start_without_member();
  EXPECT_EQ(get_sender().get_event_count(EventKind::outbox_behind), 1U);
}

}  // namespace
}  // namespace pullwire::sim
