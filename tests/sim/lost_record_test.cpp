// Flags and reports after one end has lost a record that the other still has.
#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {
namespace {

class LostRecordTest : public StandbyTest {
 protected:
  std::uint32_t count_behind_reports(std::uint32_t sender) {
    return get_sender(sender).get_event_count(EventKind::outbox_behind);
  }
  void deliver_message(std::uint32_t sender) {
    send_messages(sender, 1, 100);
    run_until([&, count = count_delivered()] { return count_delivered() > count; });
    world_->run_for(1s);
  }
};

TEST_F(LostRecordTest, BatchThatTheStandbyHoldsIsFlaggedAtThePrimary) {
  config_.scenario.durable = false;
  start_world();
  send_and_wait();
  move_original(kStandby);
  access_standby().is_settling = false;
  send_and_wait();
  isolate_pairs({});
  get_sender().set_resubmission_count(1);
  restart_original();
  run_until([&] { return count_delivered() == 2; });
  EXPECT_EQ(get_messages().at(2).flagged_count, 1U);
}

TEST_F(LostRecordTest, QueuedOriginalIsFlaggedAfterItsResubmission) {
  config_.deployment.outbox_name.clear();
  start_world();
  send_and_wait();
  access_primary().is_receiving = false;
  send_and_wait();
  isolate_pairs({{kClone, kPrimary}});
  get_sender(kClone).set_resubmission_count(1);
  world_->clone_outbox({});
  world_->start_sender(kClone);
  run_until([&] { return count_delivered(kClone) == 1; });
  access_primary().is_receiving = true;
  world_->finish_work(5s);
  EXPECT_EQ(get_messages().at(1).flagged_count, 1U);
}

TEST_F(LostRecordTest, EachOfTwoAlternatingCopiesHearsOfTheOther) {
  start_world();
  deliver_message(kOriginal);
  world_->clone_outbox(take_outbox_snapshot());
  restart_original();
  deliver_message(kOriginal);
  for (std::uint32_t count = 1; count <= 2; ++count) {
    get_sender().get_host().get_process().pause();
    world_->start_sender(kClone);
    deliver_message(kClone);
    world_->kill_sender(kClone);
    get_sender().get_host().get_process().resume();
    deliver_message(kOriginal);
    EXPECT_EQ(count_behind_reports(kClone), count);
    EXPECT_EQ(count_behind_reports(kOriginal), count);
  }
  restart_original();
  deliver_message(kOriginal);
  EXPECT_EQ(count_behind_reports(kOriginal), 2U);
}

TEST_F(LostRecordTest, StandbyDropsALossThatThePrimaryHasAcknowledged) {
  start_world();
  send_and_wait();
  world_->kill_receiver(kStandby);
  access_primary().report_delay = 3s;
  access_standby().report_delay = 1h;
  world_->restore_database(0, {});
  run_until_event(get_receiver(kPrimary), EventKind::receipts_lost);
  world_->start_receiver(kStandby);
  run_until_event(get_receiver(kStandby), EventKind::receipts_lost);
  world_->run_for(5s);
  EXPECT_EQ(get_receiver(kStandby).get_host().collect_statistics().unacknowledged_reports, 0U);
  world_->kill_receiver(kPrimary);
  deliver_message(kOriginal);
}

TEST_F(LostRecordTest, LossOfAReceiptFromManyStartsLaterIsReported) {
  config_.scenario.aggregators.standby = false;
  start_world();
  access_primary().hold_time = {60s, 60s};
  get_sender().send_message({.size = 100, .is_ordered = false});
  world_->run_for(1s);
  access_primary().hold_time = {};
  for (std::size_t count = 0; count <= kFinishedStreamCount; ++count) {
    restart_original();
    deliver_message(kOriginal);
  }
  RowMap backup = get_database().take_backup();
  world_->run_for(60s);
  ASSERT_EQ(get_messages()[0].outcome, Outcome::delivered);
  restart_original();
  world_->restore_database(0, std::move(backup));
  world_->run_for(5s);
  ASSERT_EQ(get_sender().get_lost_ranges().size(), 1U);
  EXPECT_EQ(get_sender().get_lost_ranges()[0].stream_id, get_messages()[0].id.stream_id);
}

TEST_F(LostRecordTest, WipedStoreLearnsOfEveryGap) {
  config_.scenario.aggregators.standby = false;
  config_.scenario.durable = false;
  start_world();
  access_primary().is_receiving = false;
  for (int count = 0; count < 8500; ++count) {
    get_sender().send_message({.size = 1, .is_ordered = false});
    get_sender().send_message({.size = 1, .lifetime = 0s});
  }
  const auto has_outcomes = [&] {
    return std::ranges::count(get_messages(), Outcome::not_delivered, &MessageHistory::outcome) ==
           8500;
  };
  for (int count = 0; count < 50 && !has_outcomes(); ++count) {
    world_->run_for(1s);
  }
  ASSERT_TRUE(has_outcomes());
  world_->restore_database(0, {});
  world_->run_for(5s);
  EXPECT_EQ(get_sender().get_lost_ranges().size(), 8500U);
  access_primary().is_receiving = true;
  send_messages(kOriginal, 1, 100);
}

}  // namespace
}  // namespace pullwire::sim
