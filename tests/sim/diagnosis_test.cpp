// What statistics and events tell an operator.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class DiagnosisTest : public WorldTest {
 protected:
  DiagnosisTest() {
    config_.scenario.durable = true;
    config_.receipt_mode = ReceiptMode::directory;
    add_gateways(1, {make_path(20ms, 100)});
  }

  void start_and_deliver(std::size_t count) {
    start_world();
    send_messages(0, count, 2_KiB);
    world_->finish_work(5s);
    world_->run_for(1s);
  }

  ReceiverStatistics get_connection_statistics() {
    ReceiverHost& host = get_receiver().get_host();
    ReceiverStatistics statistics;
    host.access_shard(make_sender_name(0)).add_statistics(host.read_clock(), true, statistics);
    return statistics;
  }
};

TEST_F(DiagnosisTest, UnacknowledgedLossReportIsAttributedToTheApplicationAtBothEnds) {
  start_and_deliver(5);
  get_receiver().access_behavior().report_delay = 10s;
  world_->restore_receipts(0, {});
  world_->start_receiver(0);
  send_messages(0, 1, 2_KiB);
  world_->run_for(8s);
  const SenderHost& sender = get_sender().get_host();
  EXPECT_EQ(sender.get_core().get_statistics(sender.read_clock()).connections.at(0).limiter,
            Limiter::application);
  const ConnectionStatistics connection = get_connection_statistics().connections.at(0);
  EXPECT_EQ(connection.limiter, Limiter::application);
  EXPECT_GT(connection.oldest_unconfirmed_age, 7s);
  EXPECT_EQ(get_statistics().unacknowledged_reports, 1U);
  world_->finish_work(5s);
  EXPECT_EQ(get_statistics().unacknowledged_reports, 0U);
}

TEST_F(DiagnosisTest, ReceiptWriteThatHangsIsReported) {
  start_and_deliver(1);
  const auto count_open_failures = [&] {
    return get_receiver().get_event_count(EventKind::storage_failed) -
           get_receiver().get_event_count(EventKind::storage_recovered);
  };
  // Each write draws its delay, so this repeats until one takes more than 6 s.
  get_receiver().get_host().set_extra_store_delay(33s);
  while (get_messages().back().outcome) {
    send_messages(0, 1, 2_KiB);
    world_->run_for(4s);
    EXPECT_EQ(count_open_failures(), 0U);
    world_->run_for(2s);
  }
  EXPECT_EQ(count_open_failures(), 1U);
  get_receiver().get_host().set_extra_store_delay(0s);
  expect_all_delivered_once(45s);
  EXPECT_EQ(count_open_failures(), 0U);
}

}  // namespace
}  // namespace pullwire::sim
