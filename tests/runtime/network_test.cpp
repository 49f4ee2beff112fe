// Addresses, uplinks and faulty paths.
#include <net/if.h>
#include <sys/ioctl.h>

#include <future>

#include "runtime/net/socket_address.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/runtime/udp_relay.hpp"

namespace pullwire {
namespace {

// Sends, consumes and confirms 10 messages, starting at `first_tag`.
void transfer_messages(Sender& sender, Connection& connection, Receiver& receiver,
                       std::uint64_t first_tag, bool may_be_flagged = false) {
  constexpr std::uint64_t kCount = 10;
  for (std::uint64_t tag = first_tag; tag < first_tag + kCount; ++tag) {
    send_message(connection, tag, 50_KiB);
  }
  consume_messages(receiver, first_tag, first_tag + kCount, may_be_flagged);
  expect_delivered(sender, kCount);
}

struct AddressCase {
  const char* listen_host;
  const char* connect_host;
};

class AddressFamilyTest : public testing::TestWithParam<AddressCase> {};

TEST_P(AddressFamilyTest, MessagesArrive) {
  const auto [listen_host, connect_host] = GetParam();
  Receiver receiver = open_receiver({.listen = {std::string(listen_host) + ":0"}, .io_threads = 2});
  Sender sender = open_sender();
  Connection connection =
      connect_sender(sender, {connect_host + (":" + get_port(receiver.get_addresses()[0]))});
  transfer_messages(sender, connection, receiver, 0);
}

INSTANTIATE_TEST_SUITE_P(Hosts, AddressFamilyTest,
                         testing::Values(AddressCase{"[::1]", "[::1]"},
                                         AddressCase{"[::]", "127.0.0.5"},
                                         AddressCase{"0.0.0.0", "127.0.0.5"},
                                         AddressCase{"127.0.0.1", "localhost"}),
                         [](const auto& test) { return std::to_string(test.index); });

TEST(UplinkTest, MissingUplinkIsNotFatal) {
  LogRecorder log;
  EndpointPair pair({}, {.uplinks = {{.interface = "pullwire-none"}, {.interface = "lo"}},
                         .log = log.make_callback()});
  transfer_messages(pair.sender, pair.connection, pair.receiver, 0);
  EXPECT_TRUE(log.contains("'pullwire-none', local_address '') is unavailable"));
  EXPECT_TRUE(log.contains("connected peer=receiver.test"));
}

// Returns false if this process may not create a network namespace.
bool test_late_address() {
  if (unshare(CLONE_NEWNET) != 0) {
    return false;
  }
  const UniqueDescriptor control(socket(AF_INET, SOCK_DGRAM, 0));
  ifreq loopback{.ifr_ifrn = {"lo"}};
  loopback.ifr_flags = IFF_UP;
  EXPECT_EQ(ioctl(control.get(), SIOCSIFFLAGS, &loopback), 0);
  LogRecorder log;
  EndpointPair pair({}, {.uplinks = {{.local_address = "192.0.2.7"}}, .log = log.make_callback()});
  wait_until([&] { return log.contains("is unavailable"); });

  ifreq alias{.ifr_ifrn = {"lo:1"}};
  alias.ifr_addr = to_socket_address(*parse_numeric_address({"192.0.2.7"}), AF_INET).generic;
  EXPECT_EQ(ioctl(control.get(), SIOCSIFADDR, &alias), 0);
  transfer_messages(pair.sender, pair.connection, pair.receiver, 0);
  wait_until([&] { return log.contains("is available"); });
  return true;
}

TEST(UplinkTest, UplinkStartsWhenItsAddressAppears) {
  // The namespace applies to one thread and to those that it starts.
  if (!std::async(std::launch::async, test_late_address).get()) {
    GTEST_SKIP() << "creating a network namespace needs CAP_SYS_ADMIN";
  }
}

TEST(UplinkTest, UplinksAreReplacedWithoutAReconnect) {
  const Uplink first{.local_address = "127.0.0.2"};
  EndpointPair pair({}, {.uplinks = {first}});
  transfer_messages(pair.sender, pair.connection, pair.receiver, 0);
  ASSERT_THAT(pair.sender.remove_uplink(first), IsOk());
  ASSERT_THAT(pair.sender.add_uplink({.local_address = "127.0.0.3"}), IsOk());
  transfer_messages(pair.sender, pair.connection, pair.receiver, 10);
  EXPECT_EQ(pair.sender.get_statistics().connections.at(0).reconnects, 0);
  EXPECT_THAT(pair.receiver.get_statistics(true).connections.at(0).paths,
              testing::Contains(testing::Field(&PathStatistics::remote_address,
                                               testing::StartsWith("127.0.0.3:"))));
}

class RelayTest : public testing::Test {
 protected:
  void transfer_batch(bool may_be_flagged = false) {
    transfer_messages(sender_, *connection_, receiver_, next_tag_, may_be_flagged);
    next_tag_ += 10;
  }
  ConnectionStatistics get_statistics() const { return sender_.get_statistics().connections.at(0); }

  Receiver receiver_ = open_receiver({.io_threads = 2});
  UdpRelay first_{receiver_.get_addresses()[0]};
  UdpRelay second_{receiver_.get_addresses()[0]};
  Sender sender_ = open_sender();
  std::optional<Connection> connection_;
  std::uint64_t next_tag_ = 0;
};

TEST_F(RelayTest, LossIsRepaired) {
  first_.get_faults().loss = 0.1;
  connection_ = connect_sender(sender_, {first_.get_address()});
  transfer_batch();
  EXPECT_GT(sender_.get_statistics().retransmitted_bytes, 0);
}

TEST_F(RelayTest, EitherPathCarriesEverything) {
  first_.set_cut(true);
  connection_ = connect_sender(sender_, {first_.get_address(), second_.get_address()});
  transfer_batch(true);
  first_.set_cut(false);
  second_.set_cut(true);
  transfer_batch(true);
  second_.set_cut(false);
  first_.get_faults().is_downstream_cut = true;
  transfer_batch(true);
  EXPECT_EQ(get_statistics().reconnects, 0);
}

TEST_F(RelayTest, AnIpv4SenderReachesAnIpv6Receiver) {
  receiver_ = open_receiver({.listen = {"[::1]:0"}});
  const UdpRelay relay(receiver_.get_addresses()[0]);
  connection_ = connect_sender(sender_, {relay.get_address()});
  transfer_batch();
  transfer_batch();
  EXPECT_EQ(get_statistics().reconnects, 0);
}

TEST_F(RelayTest, RebindingKeepsTheSession) {
  connection_ = connect_sender(sender_, {first_.get_address()});
  transfer_batch();
  ++first_.get_faults().rebind_count;
  transfer_batch();
  EXPECT_EQ(get_statistics().reconnects, 0);
}

TEST_F(RelayTest, SilentPathGetsANewSourcePort) {
  connection_ = connect_sender(sender_, {first_.get_address()});
  transfer_batch();
  first_.get_faults().has_stale_entry = true;
  transfer_batch(true);
}

TEST_F(RelayTest, UnansweredHandshakeGetsANewSourcePort) {
  first_.get_faults().has_stale_entry = true;
  connection_ = connect_sender(sender_, {first_.get_address()});
  transfer_batch(true);
}

TEST_F(RelayTest, MtuBlackHoleIsDetected) {
  connection_ = connect_sender(sender_, {first_.get_address()});
  transfer_batch();
  wait_until([this] { return get_statistics().paths.at(0).mtu == 1500; });
  first_.get_faults().max_size = 1250;
  transfer_batch();
  EXPECT_LE(get_statistics().paths.at(0).mtu, 1278);
}

TEST_F(RelayTest, LastOutcomeIsRepeatedAfterItsLoss) {
  connection_ = connect_sender(sender_, {first_.get_address()});
  send_message(*connection_, 0);
  Message message = receive_message(receiver_);
  first_.set_cut(true);
  message.consume();
  EXPECT_THAT(sender_.flush(200ms), IsError(ErrorCode::timeout, ""));
  first_.set_cut(false);
  expect_delivered(sender_, 1);
  EXPECT_FALSE(receiver_.receive(0s));
}

}  // namespace
}  // namespace pullwire
