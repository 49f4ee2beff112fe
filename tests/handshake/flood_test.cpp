#include "handshake/address_token.hpp"
#include "handshake/source_table.hpp"
#include "tests/handshake/handshake_fixture.hpp"

namespace pullwire {
namespace {

constexpr HandshakeLimits kSmallLimits{
    .max_handshake_count = 32, .retry_threshold = 8, .max_buffered_size = 256_KiB};

class Flood : public FakeTlsTest {
 protected:
  /// Returns the bytes that the server sends in response.
  std::vector<std::byte> inject_datagram(const Route& route, std::vector<std::byte> bytes) {
    TransmitQueue output;
    small.server->handle_datagram(small.now, {route, bytes, small.now}, output);
    small.server->poll_transmit(small.now, output);
    std::vector<std::byte> response;
    for (const Transmit& transmit : output.get_transmits()) {
      std::ranges::copy(output.get_bytes(transmit), std::back_inserter(response));
    }
    return response;
  }

  HandshakePacket inject_packet(const Route& route, const HandshakePacket& packet) {
    TransmitQueue input;
    queue_handshake_packet(packet, route, input, true);
    const auto bytes = input.get_bytes(input.get_transmits()[0]);
    auto response = parse_handshake_packet(inject_datagram(route, {bytes.begin(), bytes.end()}))
                        .value_or(HandshakePacket());
    response.fragment = {};
    return response;
  }

  /// Starts a handshake whose first record never ends, and returns a packet that continues it.
  HandshakePacket start_stalled_handshake(const Route& route, bool is_validating) {
    HandshakePacket packet{.client_id = random.draw_value<std::uint64_t>(),
                           .fragment = {0, filler}};
    const HandshakePacket response = inject_packet(route, packet);
    if (is_validating) {
      packet.token = response.token;
      packet.state_id = inject_packet(route, packet).state_id;
    }
    return packet;
  }

  static Route make_route(std::uint32_t host) {
    return {0, Address::from_ipv4(0xc6120000 + host, 9)};
  }

  HandshakeNetwork small{server_engine, 1, kSmallLimits};
  std::vector<std::byte> filler = std::vector(kMaxFragmentSize, std::byte{0x7f});
};

TEST_F(Flood, SpoofedHellosCostARealSenderOneRoundTrip) {
  for (std::uint32_t host = 0; host < 5000; ++host) {
    start_stalled_handshake(make_route(host), false);
  }
  EXPECT_EQ(small.server->get_handshake_count(), kSmallLimits.retry_threshold);
  const TestClient& client = small.add_client(client_engine, "receiver");
  small.run_for(60ms);
  EXPECT_TRUE(has_succeeded(client));
  small.run_for(kSmallLimits.idle_timeout);
  EXPECT_EQ(small.server->get_handshake_count(), 0);
}

TEST_F(Flood, AValidatedSourceCannotLockOutAnother) {
  const TestClient& client = small.add_client(client_engine, "receiver");
  for (int round = 0; round < 6; ++round) {
    for (int index = 0; index < 100; ++index) {
      start_stalled_handshake(make_route(1), true);
    }
    // The real handshake needs no slot once it is closing.
    EXPECT_THAT(small.server->get_handshake_count() - kSmallLimits.max_handshake_count,
                testing::AnyOf(0, 1));
    small.run_for(10ms);
  }
  EXPECT_TRUE(has_succeeded(client));
}

TEST_F(Flood, StalledHandshakesOfManySourcesAreReplaced) {
  for (std::uint32_t host = 0; host < 100; ++host) {
    start_stalled_handshake(make_route(host), true);
  }
  const TestClient& client = small.add_client(client_engine, "receiver");
  small.run_for(2400ms);
  EXPECT_TRUE(has_succeeded(client));
}

TEST_F(Flood, HandshakeThatWaitsForAFullServerContinuesWithAnotherRequest) {
  for (std::uint32_t host = 0; host < 100; ++host) {
    start_stalled_handshake(make_route(host), true);
  }
  const TestClient& client = small.add_client(client_engine, "receiver", {std::byte{1}});
  small.run_for(1s);
  ASSERT_TRUE(client.handshake->has_response());
  EXPECT_FALSE(client.handshake->can_resume(small.now + 2s));
  ASSERT_TRUE(client.handshake->can_resume(small.now));
  client.handshake->resume(small.now, {std::byte{2}});
  small.is_replying = false;
  small.run_for(2s);
  ASSERT_EQ(small.incoming.size(), 1U);
  EXPECT_EQ(small.incoming.front().request, std::vector{std::byte{2}});
  // The server has that request.
  EXPECT_FALSE(client.handshake->can_resume(small.now));
}

TEST_F(Flood, BegunHandshakePrecedesTheHellosOfOtherSources) {
  SourceTable table;
  for (std::uint32_t id = 1; id <= 3; ++id) {
    table.add_handshake(make_route(id).remote, {small.now, id});
    table.add_work(make_route(id).remote, id, id == 3);
  }
  // A source that has other work keeps its turn.
  table.add_handshake(make_route(2).remote, {small.now, 4});
  table.add_work(make_route(2).remote, 4, true);
  for (const std::uint64_t expected_id : {3, 1, 4, 2}) {
    EXPECT_EQ(table.take_work(), expected_id);
  }
}

TEST_F(Flood, ManySendersBehindOneAddressAllConnect) {
  for (int index = 0; index < 500; ++index) {
    small.add_client(client_engine, "receiver", {}, 1, 0x0b000001);
  }
  small.run_for(10s);
  for (const TestClient& client : small.clients) {
    ASSERT_TRUE(has_succeeded(client));
  }
}

TEST_F(Flood, OutOfOrderFragmentsStayWithinTheBufferLimit) {
  std::size_t peak_size = 0;
  for (std::uint32_t host = 0; host < 100; ++host) {
    HandshakePacket packet = start_stalled_handshake(make_route(host), true);
    for (packet.fragment.index = 2; packet.fragment.index < 40; ++packet.fragment.index) {
      inject_packet(make_route(host), packet);
      peak_size = std::max(peak_size, small.server->get_buffered_size());
    }
  }
  EXPECT_LE(peak_size, kSmallLimits.max_buffered_size);
  EXPECT_GT(peak_size, kSmallLimits.max_buffered_size / 2);
}

TEST_F(Flood, AnUnauthenticatedStreamIsCutOff) {
  HandshakePacket packet = start_stalled_handshake(make_route(1), true);
  for (packet.fragment.index = 1; packet.fragment.index < 60; ++packet.fragment.index) {
    inject_packet(make_route(1), packet);
  }
  EXPECT_THAT(small.server->take_failures().at(0).error.message,
              testing::HasSubstr("without authenticating"));
  EXPECT_EQ(small.server->get_handshake_count(), 0);
}

TEST_F(Flood, ReplayFromAnotherAddressIsNotAmplifiedAndAuthenticatesNobody) {
  const TestClient& client = small.add_client(client_engine, "receiver", random.draw_bytes(50'000));
  std::size_t sent_size = 0;
  std::size_t received_size = 0;
  for (int round = 0; round < 30; ++round) {
    small.run_for(10ms);
    for (auto [route, bytes] : small.client_datagrams) {
      bytes[0] = static_cast<std::byte>(HandshakePacketType::client_probe);
      sent_size += bytes.size();
      received_size += inject_datagram(make_route(1), bytes).size();
      ASSERT_LE(received_size, 3 * sent_size);
    }
  }
  EXPECT_TRUE(has_succeeded(client));
  EXPECT_EQ(small.incoming.size(), 1);
  EXPECT_TRUE(small.server->take_incoming().empty());
}

TEST_F(Flood, ReplayFromTheSameAddressAuthenticatesNobody) {
  small.add_client(client_engine, "receiver");
  small.run_for(1s);
  for (const auto& [route, bytes] : small.client_datagrams) {
    inject_datagram(route, bytes);
  }
  EXPECT_TRUE(small.server->take_incoming().empty());
}

TEST_F(Flood, TruncatedHellosCreateNoState) {
  small.conditions.dead_uplinks = {0};
  small.add_client(client_engine, "receiver");
  small.run_for(1ms);
  for (auto [route, bytes] = small.client_datagrams.at(0); !bytes.empty();) {
    bytes.pop_back();
    ASSERT_LE(inject_datagram(route, bytes).size(), bytes.size());
  }
  EXPECT_EQ(small.server->get_handshake_count(), 0);
}

TEST_F(Flood, TokenIsBoundToClientAddressAndTime) {
  const AddressTokenIssuer issuer(random);
  const Address address = make_route(1).remote;
  const AddressToken token = issuer.issue_token(small.now, 5, address);
  EXPECT_TRUE(issuer.verify_token(small.now + 30s, 5, address, token));
  EXPECT_FALSE(issuer.verify_token(small.now + 60s, 5, address, token));
  EXPECT_FALSE(issuer.verify_token(small.now + 256 * 30s, 5, address, token));
  EXPECT_FALSE(issuer.verify_token(small.now, 6, address, token));
  EXPECT_FALSE(issuer.verify_token(small.now, 5, make_route(2).remote, token));
  EXPECT_FALSE(AddressTokenIssuer(random).verify_token(small.now, 5, address, token));
}

}  // namespace
}  // namespace pullwire
