// Messages and their outcomes between healthy endpoints.
#include <future>

#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

TEST(DeliveryTest, MessagesOfEverySizeArriveInOrder) {
  EndpointPair pair;
  const std::vector<std::size_t> sizes = {0, 1, 1199, 2_KiB, 64_KiB, 4_MiB, 0, 9000};
  std::vector<MessageId> ids;
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    ids.push_back(send_message(pair.connection, index, sizes[index]));
  }
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    Message message = receive_message(pair.receiver);
    EXPECT_EQ(message.id(), ids[index]);
    EXPECT_EQ(message.tag(), index);
    EXPECT_EQ(message.sender_name(), kSenderName);
    EXPECT_EQ(message.payload().size(), sizes[index]);
    EXPECT_TRUE(has_expected_payload(message));
    EXPECT_FALSE(message.redelivered());
    message.consume();
    EXPECT_FALSE(message);
  }
  expect_delivered(pair.sender, sizes.size());
  EXPECT_EQ(pair.sender.get_statistics().connections.at(0).delivered_messages, sizes.size());
  const ReceiverStatistics statistics = pair.receiver.get_statistics(true);
  EXPECT_EQ(statistics.consumed_messages, sizes.size());
  EXPECT_EQ(statistics.connections.at(0).peer_name, kSenderName);
}

TEST(DeliveryTest, NoOutcomePrecedesSettlement) {
  EndpointPair pair;
  send_message(pair.connection, 1);
  Message message = receive_message(pair.receiver);
  EXPECT_THAT(pair.connection.flush(300ms), IsError(ErrorCode::timeout, "no outcome"));
  EXPECT_TRUE(pair.sender.poll_completions(0s).empty());
  std::thread([&] { message.reject(7, std::string(1000, 'x')); }).join();
  EXPECT_THAT(pair.sender.flush(kTestTimeout), IsOk());
  const auto completions = collect_completions(pair.sender, 1);
  EXPECT_EQ(completions[0].outcome(), Outcome::rejected);
  EXPECT_EQ(completions[0].rejection_code(), 7);
  EXPECT_EQ(completions[0].rejection_reason(), std::string(kMaxReasonSize, 'x'));
}

TEST(DeliveryTest, DroppedMessageComesAgainFlaggedAndFirst) {
  EndpointPair pair;
  const MessageId id = send_message(pair.connection, 0);
  send_message(pair.connection, 1);
  receive_message(pair.receiver);
  Message repeat = receive_message(pair.receiver);
  EXPECT_EQ(repeat.id(), id);
  EXPECT_TRUE(repeat.redelivered());
  repeat = receive_message(pair.receiver);
  repeat.consume();
  Message overwritten = receive_message(pair.receiver);
  EXPECT_EQ(overwritten.id(), id);
  overwritten.consume();
  expect_delivered(pair.sender, 2);
}

TEST(DeliveryTest, OversizedMessagesAreRefusedAtEitherEnd) {
  EndpointPair pair({.max_message_size = 1_KiB}, {.max_message_size = 2_KiB});
  EXPECT_THAT(pair.connection.send(make_payload(0, 2_KiB + 1)),
              IsError(ErrorCode::message_too_large, "max_message_size"));
  send_message(pair.connection, 0, 2_KiB);
  EXPECT_EQ(collect_completions(pair.sender, 1)[0].outcome(), Outcome::rejected);
  send_message(pair.connection, 1, 1_KiB);
  consume_messages(pair.receiver, 1, 2);
}

TEST(DeliveryTest, SharedPayloadsOutliveTheirMessage) {
  EndpointPair pair;
  const auto bytes = std::make_shared<std::vector<std::byte>>(make_payload(3, 100_KiB));
  pair.connection.announce(bytes->size(), 1ms);
  ASSERT_THAT(pair.connection.send(SharedPayload{*bytes, bytes}, {.tag = 3, .ordered = false}),
              IsOk());
  Message message = receive_message(pair.receiver);
  const SharedPayload shared = message.share_payload();
  EXPECT_GT(bytes.use_count(), 1);
  message.consume();
  expect_delivered(pair.sender, 1);
  EXPECT_EQ(bytes.use_count(), 1);
  send_message(pair.connection, 4, 100_KiB);
  consume_messages(pair.receiver, 4, 5);
  EXPECT_TRUE(std::ranges::equal(shared.bytes, *bytes));
}

TEST(DeliveryTest, FullSenderRefusesThenSignalsWritable) {
  Receiver receiver = open_receiver();
  Sender sender = open_sender({.max_message_size = 1_KiB});
  Connection connection = unwrap_result(sender.connect(
      {.name = kReceiverName, .addresses = receiver.get_addresses(), .send_buffer = 1_KiB}));
  const auto payload = make_payload(1, 1_KiB);
  send_message(connection, 0, 1_KiB);
  EXPECT_THAT(connection.try_send(payload), IsError(ErrorCode::would_block, ""));
  consume_messages(receiver, 0, 1);
  auto completions = collect_completions(sender, 1);
  EXPECT_THAT(connection.send(payload, {}, 10ms), IsError(ErrorCode::timeout, ""));
  completions[0].acknowledge();
  completions[0].acknowledge();
  wait_for_event(sender, EventKind::writable);
  ASSERT_THAT(connection.try_send(payload, {.tag = 1}), IsOk());

  auto blocked = std::async([&] { send_message(connection, 2, 1_KiB); });
  consume_messages(receiver, 1, 2);
  expect_delivered(sender, 1);
  blocked.get();
  consume_messages(receiver, 2, 3);
}

TEST(DeliveryTest, DescriptorsAreLevelTriggered) {
  EndpointPair pair;
  wait_for_event(pair.sender, EventKind::connected);
  const int receiver_descriptor = pair.receiver.get_descriptor();
  const int sender_descriptor = pair.sender.get_descriptor();
  EXPECT_TRUE(is_readable(receiver_descriptor, 60s));
  wait_for_event(pair.receiver, EventKind::connected);
  EXPECT_FALSE(is_readable(receiver_descriptor));
  EXPECT_FALSE(is_readable(sender_descriptor));

  send_message(pair.connection, 0);
  EXPECT_TRUE(is_readable(receiver_descriptor, 60s));
  EXPECT_TRUE(is_readable(receiver_descriptor));
  std::vector<Message> messages = pair.receiver.receive_batch(0s);
  ASSERT_EQ(messages.size(), 1);
  EXPECT_FALSE(is_readable(receiver_descriptor));
  messages[0].release();
  EXPECT_TRUE(is_readable(receiver_descriptor));
  receive_message(pair.receiver).consume();

  EXPECT_TRUE(is_readable(sender_descriptor, 60s));
  EXPECT_EQ(pair.sender.poll_completions(0s).size(), 1);
  EXPECT_FALSE(is_readable(sender_descriptor));
}

TEST(DeliveryTest, EventEndsAnUnboundedWait) {
  EndpointPair pair;
  EXPECT_TRUE(pair.sender.poll_completions(kNoTimeout).empty());
  EXPECT_TRUE(pair.receiver.receive_batch(kNoTimeout).empty());
  EXPECT_EQ(pair.sender.poll_events().at(0).peer_name, kReceiverName);
  EXPECT_EQ(pair.receiver.poll_events().at(0).peer_name, kSenderName);
}

TEST(DeliveryTest, WaitingThreadsShareCompletionsAndEndAtClose) {
  EndpointPair pair;
  std::atomic<std::uint64_t> completion_count = 0;
  std::vector<std::future<void>> pollers(3);
  for (auto& poller : pollers) {
    poller = std::async(std::launch::async, [&] {
      while (pair.sender.get_statistics().connections.at(0).connected || completion_count < 100) {
        completion_count += pair.sender.poll_completions(kNoTimeout).size();
      }
    });
  }
  for (std::uint64_t tag = 0; tag < 100; ++tag) {
    send_message(pair.connection, tag);
    consume_messages(pair.receiver, tag, tag + 1);
  }
  EXPECT_THAT(pair.sender.close(kTestTimeout), IsOk());
  std::ranges::for_each(pollers, &std::future<void>::get);
  EXPECT_EQ(completion_count, 100);
}

TEST(DeliveryTest, PausedReceiverAdmitsNothing) {
  Receiver receiver = open_receiver();
  receiver.pause();
  ASSERT_THAT(receiver.set_sender_policy(kSenderName, {.paused = true}), IsOk());
  Sender sender = open_sender();
  Connection connection = connect_sender(sender, receiver.get_addresses());
  send_message(connection, 0);
  wait_for_event(sender, EventKind::connected);
  EXPECT_FALSE(receiver.receive(100ms));
  receiver.resume();
  EXPECT_FALSE(receiver.receive(100ms));
  receiver.pause();
  ASSERT_THAT(receiver.set_sender_policy(kSenderName, {}), IsOk());
  EXPECT_FALSE(receiver.receive(100ms));
  receiver.resume();
  consume_messages(receiver, 0, 1);
}

TEST(DeliveryTest, MemoryBudgetBoundsUnconsumedData) {
  EndpointPair pair({.max_message_size = 256_KiB});
  ASSERT_THAT(pair.receiver.set_memory_budget(1_MiB), IsOk());
  ASSERT_THAT(pair.receiver.set_link_rate(1_gbit), IsOk());
  for (std::uint64_t tag = 0; tag < 32; ++tag) {
    send_message(pair.connection, tag, 256_KiB);
  }
  EXPECT_THAT(pair.sender.flush(200ms), IsError(ErrorCode::timeout, ""));
  consume_messages(pair.receiver, 0, 32);
  expect_delivered(pair.sender, 32);
  const ReceiverStatistics statistics = pair.receiver.get_statistics();
  EXPECT_EQ(statistics.memory_budget, 1_MiB);
  EXPECT_LE(statistics.peak_unconsumed_bytes, 1_MiB);
}

// Sends to each of `receivers` from two threads, and expects every message to be delivered.
void run_sender(const std::string& name, std::span<Receiver> receivers, std::uint64_t count) {
  Sender sender = open_sender({.credentials = issue_credentials(name)});
  std::vector<std::future<void>> producers;
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    Connection connection =
        unwrap_result(sender.connect({.name = "receiver" + std::to_string(index),
                                      .addresses = receivers[index].get_addresses()}));
    producers.push_back(std::async(std::launch::async, [connection, count]() mutable {
      for (std::uint64_t tag = 0; tag < count; ++tag) {
        send_message(connection, tag, tag * 97 % 20'000);
      }
    }));
  }
  expect_delivered(sender, count * receivers.size());
}

TEST(DeliveryTest, ConcurrentSendersAndConsumersSeeEachMessageOnce) {
  constexpr std::size_t kSenderCount = 6;
  constexpr std::uint64_t kMessageCount = 300;
  std::vector<Receiver> receivers;
  for (const char* name : {"receiver0", "receiver1"}) {
    receivers.push_back(open_receiver({.credentials = issue_credentials(name), .io_threads = 3}));
  }
  std::mutex mutex;
  std::multiset<MessageId> ids;
  const auto consume_until_closed = [&](const std::stop_token& stop, Receiver& receiver) {
    while (!stop.stop_requested()) {
      std::vector<Message> messages = receiver.receive_batch(10ms, 16);
      for (const Message& message : messages) {
        EXPECT_TRUE(has_expected_payload(message));
        const std::lock_guard lock(mutex);
        ids.insert(message.id());
      }
      Message::consume_all(messages);
    }
  };
  std::vector<std::jthread> consumers;
  for (std::size_t index = 0; index < 4; ++index) {
    consumers.emplace_back(consume_until_closed, std::ref(receivers[index % 2]));
  }
  std::vector<std::future<void>> senders;
  for (std::size_t index = 0; index < kSenderCount; ++index) {
    senders.push_back(std::async(std::launch::async, run_sender, "sender" + std::to_string(index),
                                 std::span(receivers), kMessageCount));
  }
  std::ranges::for_each(senders, &std::future<void>::get);
  consumers.clear();
  EXPECT_EQ(ids.size(), 2 * kSenderCount * kMessageCount);
  EXPECT_EQ(std::ranges::adjacent_find(ids), ids.end());
}

TEST(Delivery, AcknowledgeAllTakesCompletionsOfSeveralSenders) {
  std::array pairs{EndpointPair(), EndpointPair()};
  std::vector<Completion> completions;
  for (EndpointPair& pair : pairs) {
    for (std::uint64_t tag = 0; tag < 4; ++tag) {
      send_message(pair.connection, tag);
    }
    consume_messages(pair.receiver, 0, 4);
    std::ranges::move(collect_completions(pair.sender, 4), std::back_inserter(completions));
  }
  const auto get_buffered_bytes = [](const EndpointPair& pair) {
    return pair.sender.get_statistics().connections.at(0).buffered_bytes;
  };
  completions[1].acknowledge();
  Completion::acknowledge_all(std::span(completions).first(7));
  EXPECT_EQ(get_buffered_bytes(pairs[0]), 0U);
  EXPECT_EQ(get_buffered_bytes(pairs[1]), 256U);
  Completion::acknowledge_all(completions);
  EXPECT_EQ(get_buffered_bytes(pairs[1]), 0U);
}

}  // namespace
}  // namespace pullwire
