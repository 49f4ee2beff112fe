// A receiver has more connections than one of its ownership checks reads.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class OwnershipWatch : public WorldTest {
 protected:
  static constexpr std::uint32_t kGatewayCount = 400;
  /// It has the name of gateway 0.
  static constexpr std::uint32_t kClone = kGatewayCount;

  OwnershipWatch() {
    add_gateways(kGatewayCount + 1, {make_path(20ms, 100)});
    config_.scenario.durable = true;
    config_.scenario.aggregators.standby = true;
    config_.receipt_mode = ReceiptMode::transaction;
    config_.has_clone_host = true;
    config_.deployment.outbox_name = "ledger";
    config_.deployment.shard_count = 1;
    start_world();
    world_->run_for(1s);
  }

  ApplicationStore& get_database() { return *world_->get_store(0); }
  void send_from_every_gateway() {
    for (std::uint32_t index = 0; index < kGatewayCount; ++index) {
      send_messages(index, 1, 100);
    }
  }
};

TEST_F(OwnershipWatch, IdleConnectionsAreNotAllRead) {
  const std::uint64_t row_count = get_database().get_read_row_count();
  world_->run_for(2s);
  // Ten checks of every connection would read 4,000 rows.
  EXPECT_LT(get_database().get_read_row_count() - row_count, 500U);
  send_from_every_gateway();
  expect_all_delivered_once(5s);
}

TEST_F(OwnershipWatch, EveryContestIsRefutedInTime) {
  world_->get_environment().get_fabric().set_filter([](const Flow& flow) {
    return flow.gateway == kClone && flow.receiver == 0 ? std::nullopt : std::optional(Duration());
  });
  world_->clone_outbox(world_->take_snapshot(get_sender().get_host().get_disk()));
  world_->start_sender(kClone);
  world_->run_for(20s);
  EXPECT_EQ(get_sender(kClone).get_event_count(EventKind::connected), 0U);
  EXPECT_EQ(get_sender().get_event_count(EventKind::disconnected), 0U);
  world_->kill_sender(kClone);
}

TEST_F(OwnershipWatch, ARestartEndsEveryIdleOwnershipAtOnce) {
  get_database().restart();
  world_->run_for(300ms);
  EXPECT_EQ(get_receiver().get_event_count(EventKind::disconnected), kGatewayCount);
}

TEST_F(OwnershipWatch, ARestoreThatKeepsTheIncarnationIsReportedForEveryIdleConnection) {
  const RowMap backup = get_database().take_backup();
  send_from_every_gateway();
  world_->finish_work(5s);
  world_->restore_database(0, backup, false);
  world_->run_for(2s);
  EXPECT_EQ(get_receiver().get_event_count(EventKind::receipts_lost), kGatewayCount);
}

TEST_F(OwnershipWatch, AcknowledgementsDoNotEachListAllReports) {
  const RowMap backup = get_database().take_backup();
  send_from_every_gateway();
  world_->finish_work(5s);
  get_receiver().access_behavior().report_delay = 5s;
  world_->restore_database(0, backup);
  world_->run_for(4s);
  const std::uint64_t row_count = get_database().get_read_row_count();
  world_->run_for(3s);
  EXPECT_EQ(get_statistics().unacknowledged_reports, 0U);
  EXPECT_LT(get_database().get_read_row_count() - row_count, 6 * kGatewayCount);
}

TEST_F(OwnershipWatch, ARestoreThatLosesOneVerdictIsReported) {
  const RowMap backup = get_database().take_backup();
  send_messages(kGatewayCount - 1, 1, 100);
  world_->finish_work(5s);
  world_->restore_database(0, backup, false);
  world_->run_for(15s);
  EXPECT_EQ(get_receiver().get_event_count(EventKind::receipts_lost), 1U);
}

}  // namespace
}  // namespace pullwire::sim
