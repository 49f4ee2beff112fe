// Calls of `send` that wait for space.
#include <future>

#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

TEST(SendWaitTest, SmallMessagesDoNotTakeTheSpaceThatALargeOneWaitsFor) {
  Receiver receiver = open_receiver();
  Sender sender = open_sender({.max_message_size = 8_KiB});
  Connection connection = unwrap_result(sender.connect(
      {.name = kReceiverName, .addresses = receiver.get_addresses(), .send_buffer = 8_KiB}));
  send_message(connection, 0);
  auto large = std::async(std::launch::async, [&] {
    return connection.send(make_payload(0, 8_KiB), {}, kTestTimeout);
  });
  // Each round offers a small message before it frees the space of the previous one.
  wait_until([&] {
    const bool is_accepted = static_cast<bool>(connection.try_send(make_payload(0, 100)));
    receive_message(receiver).consume();
    expect_delivered(sender, 1);
    return !is_accepted;
  });
  EXPECT_THAT(large.get(), IsOk());
  wait_for_event(sender, EventKind::writable);
}

TEST(SendWaitTest, TrySendGetsSpaceBetweenTheTurnsOfWaitingThreads) {
  Receiver receiver = open_receiver();
  Sender sender = open_sender({.max_message_size = 8_KiB});
  Connection connection = unwrap_result(sender.connect(
      {.name = kReceiverName, .addresses = receiver.get_addresses(), .send_buffer = 12_KiB}));
  send_message(connection, 0, 8_KiB);
  std::array<std::jthread, 4> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      while (connection.send(make_payload(0, 8_KiB), {}, kTestTimeout)) {
      }
    });
  }
  int accepted_count = 0;
  for (int round = 0; round < 60; ++round) {
    accepted_count += connection.try_send(make_payload(0, 100)) ? 1 : 0;
    receive_message(receiver).consume();
    expect_delivered(sender, 1);
  }
  sender.release_outbox();
  EXPECT_GE(accepted_count, 25);
}

}  // namespace
}  // namespace pullwire
