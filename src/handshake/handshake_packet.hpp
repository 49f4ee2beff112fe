// The format of handshake datagrams. See docs/contributors/handshake.md.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "base/datagram.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {

enum class HandshakePacketType : std::uint8_t {
  /// Has this value in every version. Its `version` is the receiver's.
  version_mismatch = 0x80,
  client_data,
  /// Like `client_data`, and asks for every unacknowledged fragment again.
  client_probe,
  server_data,
  /// Carries a token; the server kept no state.
  retry,
  /// The server has no state with the packet's `state_id`.
  reset,
};

/// Proves that a client receives packets at its address.
using AddressToken = std::array<std::byte, 16>;

struct FragmentAcknowledgement {
  /// Every fragment before this one has arrived.
  std::uint16_t next_index = 0;
  /// Bit `n` is set if fragment `next_index + n` has arrived.
  std::uint16_t bitmap = 0;
};

struct Fragment {
  std::uint16_t index = 0;
  /// Empty in a packet without a fragment.
  std::span<const std::byte> bytes;
};

struct HandshakePacket {
  HandshakePacketType type = HandshakePacketType::client_data;
  /// Drawn by the client. Its first byte is the steering byte.
  std::uint64_t client_id = 0;
  /// With any other version than kProtocolVersion, the fields below are not read.
  std::uint32_t version = kProtocolVersion;
  /// Drawn by the server when it creates state; 0 until the client knows it.
  std::uint32_t state_id = 0;
  AddressToken token{};
  /// The client's clock in microseconds. The server echoes it, advanced by the time it held it.
  std::uint32_t timestamp = 0;
  FragmentAcknowledgement acknowledgement;
  Fragment fragment;
};

inline constexpr std::size_t kHandshakeHeaderSize = 45;
inline constexpr std::size_t kMaxFragmentSize = kBaseDatagramSize - kHandshakeHeaderSize;

/// The result's fragment points into `datagram`.
std::optional<HandshakePacket> parse_handshake_packet(std::span<const std::byte> datagram);

/// With `is_padded`, the datagram has kBaseDatagramSize bytes.
void queue_handshake_packet(const HandshakePacket& packet, const Route& route,
                            TransmitQueue& output, bool is_padded = false);

}  // namespace pullwire
