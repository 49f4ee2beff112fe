#include "lab/emulator/packet.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <cstring>

#include "lab/emulator/frame_arena.hpp"

namespace pullwire::lab {
namespace {

constexpr std::size_t kIp = sizeof(OffloadHeader);
constexpr std::size_t kTcpFlags = kIp + 33;
constexpr std::size_t kTcpAcknowledgement = kIp + 31;
constexpr std::byte kPushAndAck{0x18};

/// Returns a frame from 10.1.0.1 to 10.64.1.2.
std::vector<std::byte> build_frame(std::uint8_t protocol, std::size_t payload_size,
                                   std::uint16_t segment_size) {
  const std::size_t header_end = kIp + (protocol == IPPROTO_TCP ? 40 : 28);
  std::vector<std::byte> bytes(header_end + payload_size);
  const OffloadHeader offload{.segment_size = segment_size};
  const std::array<std::uint8_t, 20> ip = {0x45, 0, 0,  0, 0, 0, 0x40, 0,  64, protocol,
                                           0,    0, 10, 1, 0, 1, 10,   64, 1,  2};
  std::memcpy(bytes.data(), &offload, sizeof offload);
  std::memcpy(&bytes[kIp], ip.data(), ip.size());
  if (protocol == IPPROTO_TCP) {
    bytes[kTcpFlags - 1] = std::byte{0x50};
    bytes[kTcpFlags] = kPushAndAck;
  }
  for (std::size_t index = header_end; index < bytes.size(); ++index) {
    bytes[index] = static_cast<std::byte>(index % 251);
  }
  return bytes;
}

std::vector<Packet> split_frame(std::vector<std::byte>& bytes) {
  const Frame frame = Frame::parse(bytes).value();
  std::vector<Packet> packets(frame.get_packet_count());
  for (std::size_t index = 0; index < packets.size(); ++index) {
    packets[index] = frame.get_packet(index);
  }
  return packets;
}

std::vector<std::byte> join_pieces(std::span<const iovec> pieces) {
  std::vector<std::byte> bytes;
  for (const iovec& piece : pieces) {
    std::copy_n(static_cast<const std::byte*>(piece.iov_base), piece.iov_len,
                std::back_inserter(bytes));
  }
  return bytes;
}

TEST(PacketTest, SplitsTcpAndKeepsPushOnTheLastSegment) {
  std::vector<std::byte> bytes = build_frame(IPPROTO_TCP, 2500, 1000);
  const std::vector<Packet> packets = split_frame(bytes);
  ASSERT_EQ(packets.size(), 3);
  EXPECT_EQ(packets[1].tcp_sequence, 1000);
  EXPECT_EQ(packets[1].tcp_flags, 0x10);
  EXPECT_EQ(packets[2].tcp_flags, 0x18);
  EXPECT_EQ(packets[2].get_ip_size(), 540);
}

TEST(PacketTest, CoalescingRestoresTheSplitFrame) {
  for (const std::uint8_t protocol : std::array<std::uint8_t, 2>{IPPROTO_TCP, IPPROTO_UDP}) {
    std::vector<std::byte> bytes = build_frame(protocol, 2500, 1000);
    const std::vector<Packet> packets = split_frame(bytes);
    PacketBatch batch;
    batch.reset(packets[0]);
    ASSERT_TRUE(batch.try_append(packets[1]) && batch.try_append(packets[2]));
    EXPECT_FALSE(batch.try_append(packets[2])) << "a short segment ends the batch";

    std::vector<std::byte> joined = join_pieces(batch.build_frame());
    ASSERT_EQ(joined.size(), bytes.size());
    EXPECT_TRUE(std::equal(joined.end() - 2500, joined.end(), bytes.end() - 2500));
    EXPECT_EQ(split_frame(joined).size(), 3);
  }
}

TEST(PacketTest, DoesNotCoalesceTcpAcrossAGapOrAChangedAcknowledgement) {
  std::vector<std::byte> bytes = build_frame(IPPROTO_TCP, 3000, 1000);
  std::vector<std::byte> changed_bytes = bytes;
  changed_bytes[kTcpAcknowledgement] = std::byte{1};
  const std::vector<Packet> packets = split_frame(bytes);
  const std::vector<Packet> changed_packets = split_frame(changed_bytes);
  PacketBatch batch;
  batch.reset(packets[0]);
  EXPECT_FALSE(batch.try_append(packets[2]));
  EXPECT_TRUE(batch.is_same_flow(changed_packets[1]));
  EXPECT_FALSE(batch.try_append(changed_packets[1]));
}

TEST(PacketTest, SwappedAddressesIdentifyTheFlow) {
  std::vector<std::byte> bytes = build_frame(IPPROTO_UDP, 0, 0);
  Frame frame = Frame::parse(bytes).value();
  frame.swap_hosts();
  EXPECT_EQ(frame.get_packet_count(), 1);
  EXPECT_EQ(frame.get_destination_address(), get_endpoint_address(0));
  EXPECT_EQ(identify_flow(frame.get_source_address(), frame.get_destination_address()).gateway,
            258);
}

TEST(PacketTest, OwnHostNamesItsGatewayAndItsShard) {
  for (const std::uint32_t shard_count : {1, 3, 4, 5, 16}) {
    for (std::uint32_t gateway = 0; gateway < kGatewayPortCount; ++gateway) {
      const std::uint32_t host = get_own_host(gateway, shard_count);
      const std::uint32_t first_host = get_own_host(get_shard(gateway, shard_count), shard_count);
      ASSERT_EQ(get_own_host_gateway(host, shard_count), gateway);
      ASSERT_EQ((host ^ first_host) >> count_own_host_bits(shard_count), 0U);
      ASSERT_EQ(host >> 15U, 1U);
    }
  }
}

TEST(PacketTest, RefusesOtherProtocolsAndTruncatedHeaders) {
  std::vector<std::byte> icmp = build_frame(IPPROTO_ICMP, 100, 0);
  std::vector<std::byte> tcp = build_frame(IPPROTO_TCP, 0, 0);
  EXPECT_FALSE(Frame::parse(icmp));
  EXPECT_FALSE(Frame::parse(std::span(tcp).first(tcp.size() - 1)));
}

TEST(FrameArenaTest, ReusesMemoryOnlyAfterItsLastReference) {
  FrameArena arena(0);
  const std::byte* first_frame = arena.get_free_space().data();
  std::shared_ptr<std::byte> owner = arena.commit_frame(1);
  const auto is_reused = [&] {
    for (int count = 0; count < 100; ++count) {
      if (arena.get_free_space().data() == first_frame) {
        return true;
      }
      arena.commit_frame(FrameArena::kMaxFrameSize);
    }
    return false;
  };
  EXPECT_FALSE(is_reused());
  owner.reset();
  EXPECT_TRUE(is_reused());
}

}  // namespace
}  // namespace pullwire::lab
