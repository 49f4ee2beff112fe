// An acknowledgement covers only the reports that the receiving application has got.
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

/// The sender has a confirmed message of each priority, and the store has lost both receipts.
class ConsumerReportTest : public ConsumerTest<SqliteBackend> {
 protected:
  void SetUp() override {
    const SqliteBackend lost_backend;
    Receiver receiver = open_receiver(
        {.listen = {get_private_address()}, .receipts = require_value(lost_backend.open_store())});
    for (const Priority priority : {Priority::normal, Priority::high}) {
      ASSERT_TRUE(connection_.send(make_payload(1, 1), {.priority = priority}));
      receive_message(receiver).consume();
      expect_delivered(sender_, 1);
    }
  }

  Receiver open_plain_receiver() {
    return open_receiver(
        {.listen = {get_private_address()}, .receipts = require_value(backend_.open_store())});
  }

  /// Returns once both connections are attached, so that both reports are raised.
  static void wait_for_reports(const Receiver& receiver, std::uint64_t report_count) {
    wait_until([&] { return receiver.get_statistics().unacknowledged_reports == report_count; });
  }

  /// Returns the priority of the only report that the store still has.
  Priority get_remaining_priority() {
    Receiver receiver = open_plain_receiver();
    const Event report = wait_for_event(receiver, EventKind::receipts_lost);
    EXPECT_EQ(receiver.get_statistics().unacknowledged_reports, 1U);
    return report.priority;
  }
};

TEST_F(ConsumerReportTest, AcknowledgementAfterAPollCoversOneReport) {
  std::optional receiver = open_plain_receiver();
  wait_for_reports(*receiver, 2);
  const Event report = wait_for_event(*receiver, EventKind::receipts_lost);
  receiver->acknowledge_lost_receipts(report.peer_name);
  ASSERT_EQ(receiver->get_statistics().unacknowledged_reports, 1U);
  receiver.reset();
  EXPECT_NE(get_remaining_priority(), report.priority);
}

TEST_F(ConsumerReportTest, HandlerAcknowledgesOnlyItsOwnReport) {
  {
    const Receiver receiver = open_plain_receiver();
    wait_for_reports(receiver, 2);
  }
  // The consumer reads both reports from the store at once.
  std::optional<Priority> acknowledged_priority;
  std::atomic<int> report_count = 0;
  open_consumer({.handle_event = [&](Receiver& receiver, const Event& event) {
    if (event.kind == EventKind::receipts_lost && ++report_count == 1) {
      acknowledged_priority = event.priority;
      receiver.acknowledge_lost_receipts(event.peer_name);
    }
  }});
  wait_until([&] { return report_count == 2; });
  const std::uint64_t pending_count =
      consumer_->get_receiver().get_statistics().unacknowledged_reports;
  consumer_.reset();
  ASSERT_EQ(pending_count, 1U);
  EXPECT_NE(get_remaining_priority(), acknowledged_priority);
}

TEST_F(ConsumerReportTest, ReportComesAgainUntilItsHandlerReturns) {
  std::atomic<int> failure_count = 0;
  std::atomic<bool> has_acknowledged = false;
  open_consumer({.handle_event = [&](Receiver& receiver, const Event& event) {
    if (event.kind != EventKind::receipts_lost) {
      return;
    }
    if (event.priority == Priority::normal) {
      ++failure_count;
      throw std::runtime_error("cannot reconcile");
    }
    receiver.acknowledge_lost_receipts(event.peer_name);
    has_acknowledged = true;
  }});
  wait_until([&] { return failure_count >= 2 && has_acknowledged; });
  consumer_.reset();
  EXPECT_EQ(get_remaining_priority(), Priority::normal);
}

}  // namespace
}  // namespace pullwire
