// The cleartext header of protected packets, and resets.
#include <gtest/gtest.h>

#include <set>

#include "crypto/aead_protector.hpp"
#include "crypto/certificate_authority.hpp"
#include "crypto/tls_context.hpp"
#include "handshake/session_reset.hpp"
#include "path/packet_builder.hpp"
#include "path/received_packets.hpp"

namespace pullwire {
namespace {

using Bytes = std::vector<std::byte>;
constexpr SessionId kSessionId{.shard_index = 3, .number = 0x01020304, .server_id = 7};

Bytes copy_datagram(const TransmitQueue& queue) {
  const auto bytes = queue.get_bytes(queue.get_transmits()[0]);
  return {bytes.begin(), bytes.end()};
}

class Header : public testing::Test {
 protected:
  Bytes build_packet(std::uint64_t number, bool is_unscheduled = false) {
    TransmitQueue queue;
    PacketBuilder builder(queue, kBaseDatagramSize, kSessionId, 2, number);
    builder.get_writer().write_fixed(std::uint8_t{1});
    if (is_unscheduled) {
      builder.mark_unscheduled();
    }
    builder.commit_packet(*protector, {});
    return copy_datagram(queue);
  }

  bool open_packet(Bytes packet) {
    return received.open_packet(*protector, read_packet_header(packet), packet).has_value();
  }

  Bytes make_reset(const Credentials& credentials, std::uint8_t server_id) {
    ResetTokenIssuer issuer(server_id);
    issuer.set_secret(credentials.context()->get_reset_secret());
    Bytes packet = build_packet(0);
    packet.resize(kResetSize + 1);
    TransmitQueue queue;
    EXPECT_TRUE(issuer.queue_reset({{}, packet, {}}, queue));
    EXPECT_LT(queue.get_byte_count(), packet.size());
    packet.pop_back();
    EXPECT_FALSE(issuer.queue_reset({{}, packet, {}}, queue));
    return copy_datagram(queue);
  }

  std::unique_ptr<PacketProtector> protector = create_aead_protector({}, {});
  ReceivedPackets received;
};

TEST_F(Header, HasTheShardAndTheServerIdAtFixedOffsets) {
  const Bytes packet = build_packet(9);
  EXPECT_EQ(packet[kSteeringByteOffset], std::byte{3});
  EXPECT_EQ(packet[2], std::byte{7});
  EXPECT_EQ(read_packet_header(packet).session_id, kSessionId);
}

TEST_F(Header, GreasedBitsTakeEveryValueAndChangeNoMeaning) {
  std::set<std::byte> first_bytes;
  for (std::uint64_t number = 0; number < 64; ++number) {
    const Bytes packet = build_packet(number);
    first_bytes.insert(packet[0]);
    EXPECT_EQ(get_packet_kind(packet), PacketKind::protected_packet);
    EXPECT_FALSE(read_packet_header(packet).is_unscheduled);
    EXPECT_TRUE(open_packet(packet));
  }
  EXPECT_EQ(first_bytes.size(), 4);
}

TEST_F(Header, TheUnscheduledMarkIsAuthenticated) {
  for (const bool is_unscheduled : {false, true}) {
    Bytes packet = build_packet(is_unscheduled ? 1 : 0, is_unscheduled);
    EXPECT_EQ(read_packet_header(packet).is_unscheduled, is_unscheduled);
    packet[0] ^= std::byte{kUnscheduledBit};
    EXPECT_FALSE(open_packet(packet));
    packet[0] ^= std::byte{kUnscheduledBit};
    EXPECT_TRUE(open_packet(packet));
  }
}

TEST_F(Header, APacketBelowTheReplayWindowIsRefused) {
  // Each gap starts a range, and the oldest ranges are forgotten.
  for (std::uint64_t number = 0; number < 1000; number += 2) {
    ASSERT_TRUE(open_packet(build_packet(number)));
  }
  for (std::uint64_t number = 0; number < 1000; number += 2) {
    ASSERT_FALSE(open_packet(build_packet(number))) << number;
  }
  EXPECT_TRUE(open_packet(build_packet(997)));
}

TEST_F(Header, AResetTokenSurvivesARestartOnlyWithTheSameKeyAndServerId) {
  const auto authority = *CertificateAuthority::generate_root("Test CA");
  const CredentialPem pem = *authority.issue_leaf("receiver");
  ResetTokenIssuer issuer(7);
  issuer.set_secret(Credentials::parse_pem(pem)->context()->get_reset_secret());
  const ResetToken token = issuer.issue_token(kSessionId);
  EXPECT_NE(issuer.issue_token({.shard_index = 4, .number = 0x01020304, .server_id = 7}), token);

  Bytes reset = make_reset(*Credentials::parse_pem(pem), 7);
  EXPECT_EQ(get_packet_kind(reset), PacketKind::reset_hint);
  EXPECT_EQ(read_packet_header(reset).session_id, kSessionId);
  EXPECT_TRUE(has_reset_token(reset, token));
  reset.pop_back();
  EXPECT_FALSE(has_reset_token(reset, token));
  EXPECT_FALSE(has_reset_token(make_reset(*Credentials::parse_pem(pem), 8), token));
  EXPECT_FALSE(has_reset_token(make_reset(*authority.issue_credentials("receiver"), 7), token));
}

}  // namespace
}  // namespace pullwire
