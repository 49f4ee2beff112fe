#include <future>

#include "tests/runtime/endpoints.hpp"
#include "tests/runtime/udp_relay.hpp"

namespace pullwire {
namespace {

TEST(CloseTest, SenderDrainsALargeMessage) {
  EndpointPair pair;
  auto consumer = std::async(std::launch::async, [&] { consume_messages(pair.receiver, 0, 1); });
  send_message(pair.connection, 0, 4_MiB);
  EXPECT_THAT(pair.sender.close(kTestTimeout), IsOk());
  consumer.get();
  expect_delivered(pair.sender, 1);
  EXPECT_THAT(pair.sender.close(0s), IsOk());
  EXPECT_THAT(pair.connection.try_send(make_payload(0, 1)), IsError(ErrorCode::closed, ""));
  EXPECT_THAT(pair.sender.add_uplink({}), IsError(ErrorCode::closed, ""));
  EXPECT_TRUE(pair.sender.poll_completions(kNoTimeout).empty());
  wait_for_event(pair.receiver, EventKind::disconnected);
}

TEST(CloseTest, UnsettledMessageIsUnknown) {
  EndpointPair pair;
  send_message(pair.connection, 0);
  const Message message = receive_message(pair.receiver);
  EXPECT_THAT(pair.sender.close(10ms), IsError(ErrorCode::timeout, "no outcome"));
  EXPECT_EQ(collect_completions(pair.sender, 1)[0].outcome(), Outcome::unknown);
}

TEST(CloseTest, UntransmittedMessageIsNotDeliveredAndWaitsEnd) {
  const Receiver receiver = open_receiver();
  UdpRelay relay(receiver.get_addresses()[0]);
  relay.set_cut(true);
  Sender sender = open_sender({.max_message_size = 1_KiB});
  Connection connection = unwrap_result(sender.connect(
      {.name = kReceiverName, .addresses = {relay.get_address()}, .send_buffer = 1_KiB}));
  send_message(connection, 0, 1_KiB);
  auto blocked =
      std::async(std::launch::async, [&] { return connection.send(make_payload(1, 1)); });
  EXPECT_THAT(sender.close(50ms), IsError(ErrorCode::timeout, ""));
  EXPECT_THAT(blocked.get(), IsError(ErrorCode::closed, ""));
  EXPECT_EQ(collect_completions(sender, 1)[0].outcome(), Outcome::not_delivered);
}

TEST(CloseTest, ReceiverWaitsForHeldMessagesOnly) {
  EndpointPair pair;
  send_message(pair.connection, 0);
  send_message(pair.connection, 1);
  Message message = receive_message(pair.receiver);
  auto closer = std::async(std::launch::async, [&] { return pair.receiver.close(kTestTimeout); });
  wait_until([&] { return !pair.receiver.set_link_rate(1_gbit); });
  EXPECT_EQ(closer.wait_for(50ms), std::future_status::timeout);
  message.consume();
  EXPECT_THAT(closer.get(), IsOk());
  EXPECT_FALSE(pair.receiver.receive(kNoTimeout));
  expect_delivered(pair.sender, 1);
  EXPECT_EQ(pair.sender.get_statistics().connections.at(0).pending_messages, 1);
}

TEST(CloseTest, DestructorConfirmsWhatWasConsumed) {
  std::optional<Receiver> receiver = open_receiver();
  Sender sender = open_sender();
  Connection connection = connect_sender(sender, receiver->get_addresses());
  send_message(connection, 0);
  consume_messages(*receiver, 0, 1);
  receiver.reset();
  expect_delivered(sender, 1);
}

TEST(CloseTest, HandlesOutliveTheirEndpoints) {
  std::optional<EndpointPair> pair(std::in_place);
  for (std::uint64_t tag = 0; tag < 3; ++tag) {
    send_message(pair->connection, tag);
  }
  consume_messages(pair->receiver, 0, 1);
  std::vector<Completion> completions = collect_completions(pair->sender, 1);
  Message consumed = receive_message(pair->receiver);
  Message released = receive_message(pair->receiver);
  EXPECT_THAT(pair->receiver.close(0s), IsError(ErrorCode::timeout, "unsettled"));
  pair.reset();
  EXPECT_TRUE(has_expected_payload(consumed));
  EXPECT_EQ(consumed.sender_name(), kSenderName);
  consumed.consume();
  released.release();
  completions[0].acknowledge();
}

}  // namespace
}  // namespace pullwire
