// The cleartext start of every datagram. See docs/wire-protocol.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/byte_io.hpp"

namespace pullwire {

inline constexpr std::uint32_t kProtocolVersion = 3;

/// Byte 0 holds the kind. The low 4 bits of a protected packet belong to its PacketProtector,
/// and the low 7 bits of a handshake packet to the handshake.
enum class PacketKind : std::uint8_t {
  invalid = 0,
  reset_hint = 0x20,
  protected_packet = 0x40,
  handshake = 0x80,
};

/// The byte at this offset, modulo the shard count, selects the receiver's I/O thread.
inline constexpr std::size_t kSteeringByteOffset = 1;
inline constexpr std::size_t kPacketHeaderSize = 11;
inline constexpr std::size_t kAuthenticationTagSize = 16;
inline constexpr std::size_t kMaxPathCount = 8;

inline PacketKind get_packet_kind(std::span<const std::byte> datagram) {
  if (datagram.size() < kPacketHeaderSize) {
    return PacketKind::invalid;
  }
  const auto first = static_cast<std::uint8_t>(datagram[0]);
  if (first >= 0x80) {
    return PacketKind::handshake;
  }
  if ((first & 0xf0U) == 0x40) {
    return PacketKind::protected_packet;
  }
  return first == 0x20 ? PacketKind::reset_hint : PacketKind::invalid;
}

/// Names a session in both directions. The receiver assigns it.
struct SessionId {
  std::uint8_t shard_index = 0;
  std::uint32_t number = 0;
  auto operator<=>(const SessionId&) const = default;
};

/// The header of a protected packet, and the whole of a reset hint.
struct PacketHeader {
  SessionId session_id;
  std::uint8_t path_index = 0;
  /// The low 32 bits of the packet number.
  std::uint32_t truncated_number = 0;
};

inline void write_packet_header(ByteWriter& writer, PacketKind kind, const PacketHeader& header) {
  writer.write_fixed(kind);
  writer.write_fixed(header.session_id.shard_index);
  writer.write_fixed(header.session_id.number);
  writer.write_fixed(header.path_index);
  writer.write_fixed(header.truncated_number);
}

/// `datagram` has at least kPacketHeaderSize bytes.
inline PacketHeader read_packet_header(std::span<const std::byte> datagram) {
  ByteReader reader(datagram.subspan(1));
  return {{reader.read_fixed<std::uint8_t>(), reader.read_fixed<std::uint32_t>()},
          reader.read_fixed<std::uint8_t>(),
          reader.read_fixed<std::uint32_t>()};
}

/// Returns the value closest to `expected` whose low 32 bits are `truncated`.
constexpr std::uint64_t expand_truncated(std::uint32_t truncated, std::uint64_t expected) {
  const std::int64_t distance =
      static_cast<std::int32_t>(truncated - static_cast<std::uint32_t>(expected));
  const bool is_below_zero = distance < 0 && static_cast<std::uint64_t>(-distance) > expected;
  return is_below_zero ? truncated : expected + static_cast<std::uint64_t>(distance);
}

}  // namespace pullwire
