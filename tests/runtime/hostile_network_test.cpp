#include "handshake/handshake_server.hpp"
#include "tests/runtime/handshake_flood.hpp"
#include "tests/runtime/udp_relay.hpp"

namespace pullwire {
namespace {

TEST(HostileNetworkTest, ForgedReplayedTruncatedAndCorruptPacketsChangeNothing) {
  constexpr std::uint64_t kMessageCount = 200;
  Receiver receiver = open_receiver();
  UdpRelay relay(receiver.get_addresses()[0]);
  Sender sender = open_sender();
  Connection connection = connect_sender(sender, {relay.get_address()});
  wait_for_event(sender, EventKind::connected);
  relay.get_faults().is_tampering = true;
  for (std::uint64_t tag = 0; tag < kMessageCount; ++tag) {
    send_message(connection, tag, 20 * tag);
    consume_messages(receiver, tag, tag + 1);
  }
  expect_delivered(sender, kMessageCount);
  EXPECT_FALSE(receiver.receive(0s));
  EXPECT_GT(receiver.get_statistics().invalid_packets, 2 * kMessageCount);
  EXPECT_GT(sender.get_statistics().invalid_packets, 0);
}

TEST(HostileNetworkTest, SenderConnectsDuringAHandshakeFlood) {
  Receiver receiver = open_receiver();
  const HandshakeFlood flood(receiver, 4000);
  wait_until([&] { return flood.get_flight_count() > HandshakeLimits().retry_threshold; });
  Sender sender = open_sender();
  Connection connection = connect_sender(sender, receiver.get_addresses());
  send_message(connection, 0);
  consume_messages(receiver, 0, 1);
  expect_delivered(sender, 1);
  EXPECT_EQ(receiver.get_statistics().connection_count, 1);
}

}  // namespace
}  // namespace pullwire
