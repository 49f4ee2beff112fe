// Released messages: their backoff, what they delay, their limit and their memory.
#include <deque>

#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

void send_unordered(Connection& connection, std::uint64_t tag) {
  unwrap_result(connection.send(make_payload(tag, 100), {.tag = tag, .ordered = false}));
}

void wait_for_memory(Receiver& receiver, std::uint64_t bytes) {
  wait_until([&] { return receiver.get_statistics().unconsumed_bytes >= bytes; });
}

TEST(Retry, DelayedMessageHoldsOnlyWhatIsOrderedBehindItOnItsConnection) {
  EndpointPair pair;
  Sender other = open_sender({.credentials = issue_credentials("other.test")});
  Connection other_connection = connect_sender(other, pair.receiver.get_addresses());
  send_message(pair.connection, 0);
  receive_message(pair.receiver).release(1h);
  send_message(pair.connection, 1);
  send_unordered(pair.connection, 2);
  consume_messages(pair.receiver, 2, 3);
  send_message(other_connection, 3);
  consume_messages(pair.receiver, 3, 4);
  EXPECT_FALSE(pair.receiver.receive(50ms));
}

TEST(Retry, DelayedUnorderedMessageHoldsNothing) {
  EndpointPair pair;
  send_unordered(pair.connection, 0);
  receive_message(pair.receiver).release(1h);
  send_message(pair.connection, 1);
  consume_messages(pair.receiver, 1, 2);
}

TEST(Retry, DescriptorBecomesReadableWhenTheDelayEnds) {
  EndpointPair pair;
  send_message(pair.connection, 0);
  send_message(pair.connection, 1);
  Message message = receive_message(pair.receiver);
  EXPECT_EQ(message.delivery_count(), 1U);
  const Instant release_time = read_clock();
  message.release(100ms);
  std::vector<Message> batch;
  while (batch.empty()) {
    pair.receiver.poll_events();
    ASSERT_TRUE(is_readable(pair.receiver.get_descriptor(), 60s));
    batch = pair.receiver.receive_batch(0s, 1);
  }
  EXPECT_GE(read_clock() - release_time, 100ms);
  EXPECT_EQ(batch[0].tag(), 0U);
  EXPECT_EQ(batch[0].delivery_count(), 2U);
  EXPECT_TRUE(batch[0].redelivered());
  consume_messages(pair.receiver, 1, 2);
}

TEST(Retry, MessageThatKeepsFailingBacksOffAndIsReported) {
  EndpointPair pair;
  const MessageId id = send_message(pair.connection, 7);
  const Instant start_time = read_clock();
  for (int count = 0; count < 10; ++count) {
    receive_message(pair.receiver).release();
  }
  EXPECT_GE(read_clock() - start_time, 240ms);
  const Event event = wait_for_event(pair.receiver, EventKind::delivery_failing);
  EXPECT_EQ(event.peer_name, kSenderName);
  EXPECT_EQ(event.ranges.at(0).sequences.begin, id.sequence);
  receive_message(pair.receiver).consume();
  expect_delivered(pair.sender, 1);
}

TEST(Retry, LimitEndsInARejectionAndIgnoresExplicitDelays) {
  EndpointPair pair({.max_delivery_count = 2});
  send_message(pair.connection, 0);
  send_message(pair.connection, 1);
  receive_message(pair.receiver).release(0s);
  receive_message(pair.receiver).release();
  Message last = receive_message(pair.receiver);
  EXPECT_EQ(last.delivery_count(), 3U);
  last.release();
  const Completion completion = std::move(collect_completions(pair.sender, 1).at(0));
  EXPECT_EQ(completion.outcome(), Outcome::rejected);
  EXPECT_EQ(completion.rejection_code(), kRejectedTooManyDeliveries);
  consume_messages(pair.receiver, 1, 2);
}

TEST(Retry, ApplicationThatReleasesWholeBatchesSettlesAllButTheFailingMessage) {
  EndpointPair pair;
  for (std::uint64_t tag = 0; tag < 20; ++tag) {
    send_unordered(pair.connection, tag);
  }
  wait_for_memory(pair.receiver, 20 * 512);
  wait_until([&] {
    std::vector<Message> batch = pair.receiver.receive_batch(10ms);
    if (std::ranges::count(batch, 9U, &Message::tag) == 0) {
      Message::consume_all(batch);
    }
    return pair.receiver.get_statistics().consumed_messages == 19;
  });
  expect_delivered(pair.sender, 19);
}

TEST(Retry, StuckSendersLeaveMemoryForOthersAndResumeInOrder) {
  constexpr std::uint64_t kSize = 256_KiB;
  constexpr std::uint64_t kCount = 8;
  Receiver receiver = open_receiver({.memory_budget = 8 * kSize, .max_message_size = kSize});
  std::deque<Sender> senders;
  for (int index = 0; index < 4; ++index) {
    senders.push_back(open_sender({.credentials = issue_credentials(std::to_string(index))}));
    Connection connection = connect_sender(senders.back(), receiver.get_addresses());
    for (std::uint64_t tag = 0; tag < kCount; ++tag) {
      send_message(connection, tag, kSize);
    }
  }
  std::map<std::string, std::uint64_t> next_tags;
  std::set<std::string> released_names;
  bool is_stuck = true;
  const auto handle_message = [&] {
    std::optional<Message> message = receiver.receive(10ms);
    if (!message) {
      return;
    }
    const std::string name = message->sender_name();
    EXPECT_EQ(message->tag(), next_tags[name]);
    EXPECT_EQ(message->redelivered(), released_names.erase(name) != 0);
    EXPECT_TRUE(has_expected_payload(*message));
    if (is_stuck && name != kSenderName) {
      released_names.insert(name);
      message->release(400ms);
    } else {
      ++next_tags[name];
      message->consume();
    }
  };
  wait_until([&] { return handle_message(), released_names.size() == senders.size(); });

  Sender healthy = open_sender({.max_message_size = kSize});
  Connection connection = connect_sender(healthy, receiver.get_addresses());
  for (std::uint64_t tag = 0; tag < kCount; ++tag) {
    send_message(connection, tag, kSize);
  }
  wait_until([&] { return handle_message(), next_tags[kSenderName] == kCount; });

  is_stuck = false;
  wait_until(
      [&] { return handle_message(), receiver.get_statistics().consumed_messages == 5 * kCount; });
  for (Sender& sender : senders) {
    expect_delivered(sender, kCount);
  }
  wait_until([&] { return receiver.get_statistics().unconsumed_bytes == 0; });
}

TEST(Retry, ReceiptOfAnotherMessageSettlesNothing) {
  EndpointPair pair;
  send_message(pair.connection, 0);
  send_message(pair.connection, 1);
  Message first = receive_message(pair.receiver);
  Message second = receive_message(pair.receiver);
  EXPECT_FALSE(second.settle_committed(first.make_receipt()));
  ASSERT_TRUE(second);
  second.reject(3, "refused");
  EXPECT_EQ(collect_completions(pair.sender, 1).at(0).outcome(), Outcome::rejected);
}

}  // namespace
}  // namespace pullwire
