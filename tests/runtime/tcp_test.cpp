// TCP on loopback. tests/command/test_tcp.py has the firewalls.
#include "runtime/net/tcp_stream.hpp"
#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

/// Opens a socket and calls `operation`, which is `bind` or `connect`.
UniqueDescriptor open_socket(const std::string& text,
                             int (*operation)(int, const sockaddr*, socklen_t)) {
  const Address address = parse_numeric_address(unwrap_result(parse_host_and_port(text))).value();
  UniqueDescriptor socket = unwrap_result(open_stream_socket(address, "reno"));
  const SocketAddress native = to_socket_address(address, AF_INET);
  EXPECT_TRUE(set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1));
  EXPECT_TRUE(operation(socket.get(), &native.generic, sizeof native) == 0 || errno == EINPROGRESS);
  return socket;
}

TEST(TcpTest, ReceiverStartsIfItsTcpPortIsInUse) {
  const UniqueDescriptor listener = open_socket(get_private_address(), bind);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  LogRecorder log;
  EndpointPair pair({.listen = {get_private_address()}, .log = log.make_callback()});
  EXPECT_TRUE(log.contains("listen on TCP " + get_private_address() + ": Address already in use"));
  send_message(pair.connection, 0);
  consume_messages(pair.receiver, 0, 1);
  expect_delivered(pair.sender, 1);
}

TEST(TcpTest, PortIsFreeAfterCloseAndWithUdpOnly) {
  Receiver closed = open_receiver({.listen = {get_private_address()}});
  ASSERT_THAT(closed.close(kTestTimeout), IsOk());
  const Receiver receiver = open_receiver({.listen = {get_private_address()}, .udp_only = true});
  EXPECT_EQ(listen(open_socket(get_private_address(), bind).get(), 1), 0);
}

TEST(TcpTest, EphemeralPortAcceptsTcpAndClosesAnotherProtocol) {
  const Receiver receiver = open_receiver();
  TcpStream stream(open_socket(receiver.get_addresses().at(0), connect), {});
  const std::string_view request = "GET /metrics HTTP/1.0\r\n\r\n";
  wait_until([&] {
    return send(stream.get_descriptor(), request.data(), request.size(), MSG_NOSIGNAL) > 0;
  });
  StreamInput input;
  wait_until([&] {
    stream.read_datagrams(input);
    return stream.get_error() != 0;
  });
  EXPECT_EQ(stream.get_error(), ESHUTDOWN);
}

}  // namespace
}  // namespace pullwire
