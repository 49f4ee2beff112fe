#include "runtime/net/datagram_reader.hpp"
#include "runtime/net/datagram_writer.hpp"
#include "tests/runtime/endpoints.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {
namespace {

using testing::ElementsAre;

Address parse_address(const std::string& text) {
  return parse_numeric_address(unwrap_result(parse_host_and_port(text))).value();
}

class SocketTest : public testing::Test {
 protected:
  void open_listeners(const std::string& address, std::uint32_t count) {
    listeners_ = unwrap_result(UdpSocket::open_listeners(parse_address(address), false, count));
  }

  Route make_route(const std::string& host) const {
    const std::uint16_t port = listeners_[0].get_local_address().port;
    return {.remote = parse_address(host + ":" + std::to_string(port))};
  }

  bool write_datagrams(const UdpSocket& socket) {
    return writer_.write_datagrams(output_, std::array{&socket});
  }

  std::span<Datagram> read_datagrams(const UdpSocket& socket) {
    EXPECT_TRUE(is_readable(socket.get_descriptor(), 10s));
    return reader_.read_datagrams(socket, 0);
  }

  std::vector<std::size_t> read_sizes(std::size_t count) {
    std::vector<std::size_t> sizes;
    while (sizes.size() < count && !HasFailure()) {
      for (const Datagram& datagram : read_datagrams(listeners_[0])) {
        sizes.push_back(datagram.bytes.size());
      }
    }
    return sizes;
  }

  void queue_batch() {
    for (const std::size_t size : {1000, 1000, 300}) {
      output_.push_datagram(make_route("127.0.0.1"), make_payload(0, size));
    }
  }

  std::vector<UdpSocket> listeners_;
  UdpSocket uplink_ = unwrap_result(UdpSocket::open_uplink("", std::nullopt));
  DatagramReader reader_{8, kCoalescedBufferSize};
  DatagramWriter writer_;
  TransmitQueue output_;
};

TEST_F(SocketTest, SteeringByteSelectsTheSocket) {
  open_listeners("127.0.0.1:0", 3);
  std::vector<std::byte> bytes(kPacketHeaderSize);
  for (const std::size_t value : {0, 1, 2, 3, 4, 254}) {
    bytes[kSteeringByteOffset] = static_cast<std::byte>(value);
    output_.push_datagram(make_route("127.0.0.1"), bytes);
    ASSERT_TRUE(write_datagrams(uplink_));
    EXPECT_EQ(read_datagrams(listeners_[value % 3]).size(), 1);
  }
}

TEST_F(SocketTest, SecondGroupCannotJoinThePort) {
  open_listeners("127.0.0.1:0", 2);
  for (const std::uint32_t count : {1, 2}) {
    EXPECT_THAT(UdpSocket::open_listeners(listeners_[0].get_local_address(), false, count),
                IsError(ErrorCode::network, "already in use"));
  }
}

TEST_F(SocketTest, CoalescedBatchIsSplit) {
  open_listeners("127.0.0.1:0", 1);
  queue_batch();
  ASSERT_EQ(output_.get_transmits().size(), 1);
  ASSERT_TRUE(write_datagrams(uplink_));
  EXPECT_THAT(read_sizes(3), ElementsAre(1000, 1000, 300));
}

TEST_F(SocketTest, BatchIsSentSinglyWhereSegmentationIsRefused) {
  open_listeners("127.0.0.1:0", 1);
  // Without checksums the kernel refuses UDP_SEGMENT with EINVAL.
  const int is_enabled = 1;
  ASSERT_EQ(
      setsockopt(uplink_.get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &is_enabled, sizeof is_enabled),
      0);
  for (int round = 0; round < 2; ++round) {
    queue_batch();
    ASSERT_TRUE(write_datagrams(uplink_));
    EXPECT_THAT(read_sizes(3), ElementsAre(1000, 1000, 300));
  }
}

TEST_F(SocketTest, ReplyComesFromTheAddressThatWasReached) {
  for (const char* wildcard : {"0.0.0.0:0", "[::]:0"}) {
    open_listeners(wildcard, 1);
    const Route route = make_route("127.0.0.9");
    output_.push_datagram(route, make_payload(0, 20));
    ASSERT_TRUE(write_datagrams(uplink_));
    const Route reply_route = read_datagrams(listeners_[0]).front().route;
    EXPECT_EQ(reply_route.local, route.remote);
    output_.push_datagram(reply_route, make_payload(0, 20));
    ASSERT_TRUE(write_datagrams(listeners_[0]));
    EXPECT_EQ(read_datagrams(uplink_).front().route.remote, route.remote);
  }
}

TEST_F(SocketTest, ArrivalTimePrecedesTheRead) {
  open_listeners("127.0.0.1:0", 1);
  // The kernel enables timestamps asynchronously; until then it stamps at the read.
  wait_until([this] {
    queue_batch();
    write_datagrams(uplink_);
    std::this_thread::sleep_for(2ms);
    const Instant read_time = read_clock();
    return read_datagrams(listeners_[0]).front().arrival_time < read_time;
  });
}

TEST_F(SocketTest, OverflowIsCounted) {
  open_listeners("127.0.0.1:0", 1);
  EXPECT_EQ(listeners_[0].read_drop_count(), 0);
  const auto payload = make_payload(0, 1400);
  for (std::size_t size = 0; size < 2 * listeners_[0].read_receive_capacity(); size += 1400) {
    output_.push_datagram(make_route("127.0.0.1"), payload);
    write_datagrams(uplink_);
  }
  EXPECT_GT(listeners_[0].read_drop_count(), 0);
}

TEST(AddressTest, ValidSpellingsAreParsed) {
  EXPECT_EQ(to_string(parse_address("192.0.2.7:7400")), "192.0.2.7:7400");
  EXPECT_EQ(to_string(parse_address("[2001:db8::1]:1")), "[2001:db8::1]:1");
  EXPECT_EQ(parse_address("[fe80::1%lo]:1").scope_id, 1);
  EXPECT_EQ(unwrap_result(parse_host_and_port("host.example.:65535")).port, 65535);
}

TEST(AddressTest, InvalidSpellingsAreRefused) {
  for (const char* text : {"", "host", ":1", "host:", "host:65536", "host:-1", "host:1x", "::1:80",
                           "[::1]", "[host]:1", "[1.2.3.4]:1", "10.1:1", "1.2.3.256:1", "a b:1"}) {
    EXPECT_THAT(parse_host_and_port(text), IsError(ErrorCode::invalid_argument, "expected"))
        << text;
  }
}

}  // namespace
}  // namespace pullwire
