#include "handshake/handshake_packet.hpp"

#include <algorithm>

namespace pullwire {

std::optional<HandshakePacket> parse_handshake_packet(std::span<const std::byte> datagram) {
  if (datagram.size() < kHandshakeHeaderSize ||
      get_packet_kind(datagram) != PacketKind::handshake) {
    return std::nullopt;
  }
  ByteReader reader(datagram);
  HandshakePacket packet;
  packet.type = reader.read_fixed<HandshakePacketType>();
  packet.client_id = reader.read_fixed<std::uint64_t>();
  packet.version = reader.read_fixed<std::uint32_t>();
  if (packet.version != kProtocolVersion) {
    return packet;
  }
  packet.state_id = reader.read_fixed<std::uint32_t>();
  packet.token = reader.read_fixed<AddressToken>();
  packet.timestamp = reader.read_fixed<std::uint32_t>();
  packet.acknowledgement.next_index = reader.read_fixed<std::uint16_t>();
  packet.acknowledgement.bitmap = reader.read_fixed<std::uint16_t>();
  packet.fragment.index = reader.read_fixed<std::uint16_t>();
  packet.fragment.bytes = reader.read_bytes(reader.read_fixed<std::uint16_t>());
  if (!reader.is_valid() || packet.type > HandshakePacketType::reset ||
      packet.fragment.bytes.size() > kMaxFragmentSize) {
    return std::nullopt;
  }
  return packet;
}

void queue_handshake_packet(const HandshakePacket& packet, const Route& route,
                            TransmitQueue& output, bool is_padded) {
  ByteWriter writer(output.reserve_datagram(kBaseDatagramSize));
  writer.write_fixed(packet.type);
  writer.write_fixed(packet.client_id);
  writer.write_fixed(packet.version);
  writer.write_fixed(packet.state_id);
  writer.write_fixed(packet.token);
  writer.write_fixed(packet.timestamp);
  writer.write_fixed(packet.acknowledgement.next_index);
  writer.write_fixed(packet.acknowledgement.bitmap);
  writer.write_fixed(packet.fragment.index);
  writer.write_fixed(static_cast<std::uint16_t>(packet.fragment.bytes.size()));
  writer.write_bytes(packet.fragment.bytes);
  if (is_padded) {
    std::ranges::fill(writer.claim_bytes(writer.get_remaining()), std::byte{0});
  }
  // A batch is steered as a whole, so packets of different handshakes must not share one.
  output.commit_datagram(route, writer.get_size(), true);
}

}  // namespace pullwire
