#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

TEST(FailingReport, NamesOnlyTheMessageThatTheOthersWaitFor) {
  EndpointPair pair;
  const MessageId failing_id = send_message(pair.connection, 1);
  send_message(pair.connection, 2);
  for (int round = 0; round < 8; ++round) {
    Message first = receive_message(pair.receiver);
    Message second = receive_message(pair.receiver);
    ASSERT_EQ(first.tag(), 1U);
    first.release(0s);
    second.release(0s);
  }
  const Event event = wait_for_event(pair.receiver, EventKind::delivery_failing);
  EXPECT_EQ(event.ranges.at(0).sequences.begin, failing_id.sequence);
  consume_messages(pair.receiver, 1, 3, true);
  expect_delivered(pair.sender, 2);
  EXPECT_EQ(pair.receiver.get_statistics().health.failing_deliveries, 1U);
}

}  // namespace
}  // namespace pullwire
