// The source port of an uplink whose receiver has been silent.
#include "runtime/sender/udp_uplink.hpp"

#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

class SourcePortTest : public testing::Test {
 protected:
  /// Probes until the uplink has replaced its port.
  void SetUp() override {
    first_route_ = send_handshake(0s);
    ASSERT_EQ(send_handshake(1s), first_route_);
    second_route_ = send_handshake(kMaxRoundTripTime);
    ASSERT_NE(second_route_, first_route_);
  }

  /// Returns the route on which the listener receives it.
  Route send_handshake(Duration elapsed) {
    TransmitQueue output;
    output.push_datagram({.remote = listener_.get_local_address()}, packet_);
    uplink_.write_datagrams(start_time_ + elapsed, output);
    std::span<Datagram> datagrams;
    wait_until([&] { return !(datagrams = reader_.read_datagrams(listener_, 0)).empty(); });
    return datagrams.empty() ? Route() : datagrams.front().route;
  }

  void deliver_reply(const Route& route) {
    TransmitQueue output;
    output.push_datagram(route, packet_);
    ASSERT_TRUE(DatagramWriter().write_datagrams(output, std::array{&listener_}));
    std::size_t count = 0;
    wait_until([&] {
      uplink_.read_datagrams([&](std::span<Datagram> datagrams) { count += datagrams.size(); });
      return count != 0;
    });
  }

  const std::vector<std::byte> packet_{kPacketHeaderSize, std::byte{0x80}};
  const Instant start_time_ = read_clock();
  const UdpSocket listener_ = std::move(
      unwrap_result(
          UdpSocket::open_listeners(
              parse_numeric_address(unwrap_result(parse_host_and_port(get_private_address())))
                  .value(),
              false, 1))
          .front());
  SenderPoller poller_ = unwrap_result(SenderPoller::open());
  DatagramReader reader_{8, kMaxDatagramSize};
  Logger logger_{nullptr};
  UdpUplink uplink_{{}, poller_, reader_, logger_};
  Route first_route_;
  Route second_route_;
};

TEST_F(SourcePortTest, LateHandshakeReplyRestoresItsPort) {
  deliver_reply(first_route_);
  EXPECT_EQ(send_handshake(kMaxRoundTripTime), first_route_);
}

TEST_F(SourcePortTest, PortThatHasHadAReplyIsKept) {
  deliver_reply(second_route_);
  deliver_reply(first_route_);
  EXPECT_EQ(send_handshake(kMaxRoundTripTime), second_route_);
}

}  // namespace
}  // namespace pullwire
