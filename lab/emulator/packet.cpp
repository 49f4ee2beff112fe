#include "lab/emulator/packet.hpp"

#include <netinet/in.h>

#include <algorithm>
#include <cstring>

namespace pullwire::lab {
namespace {

// Offsets from the start of an IPv4 header without options.
constexpr std::size_t kIpLength = 2;
constexpr std::size_t kIpFragment = 6;
constexpr std::size_t kIpProtocol = 9;
constexpr std::size_t kIpChecksum = 10;
constexpr std::size_t kSourceAddress = 12;
constexpr std::size_t kDestinationAddress = 16;
constexpr std::size_t kIpHeaderSize = 20;
constexpr std::size_t kSourcePort = 20;
constexpr std::size_t kDestinationPort = 22;
constexpr std::size_t kPortsEnd = 24;
constexpr std::size_t kUdpLength = 24;
constexpr std::size_t kUdpChecksum = 26;
constexpr std::size_t kUdpHeaderEnd = 28;
constexpr std::size_t kTcpSequence = 24;
constexpr std::size_t kTcpAcknowledgement = 28;
constexpr std::size_t kTcpDataOffset = 32;
constexpr std::size_t kTcpFlags = 33;
constexpr std::size_t kTcpWindow = 34;
constexpr std::size_t kTcpChecksum = 36;
constexpr std::size_t kTcpOptions = 40;

constexpr std::byte kPlainIpv4{0x45};
constexpr std::uint16_t kFragmentMask = 0x3fff;
constexpr std::size_t kMaxIpSize = 65'535;
constexpr unsigned kTcpFin = 0x01;
constexpr unsigned kTcpPush = 0x08;
constexpr unsigned kTcpAck = 0x10;

std::uint16_t load_16(const std::byte* bytes) {
  return static_cast<std::uint16_t>(std::to_integer<unsigned>(bytes[0]) << 8U |
                                    std::to_integer<unsigned>(bytes[1]));
}

std::uint32_t load_32(const std::byte* bytes) {
  return std::uint32_t{load_16(bytes)} << 16U | load_16(bytes + 2);
}

void store_16(std::byte* bytes, std::size_t value) {
  bytes[0] = static_cast<std::byte>(value >> 8U);
  bytes[1] = static_cast<std::byte>(value);
}

/// Returns the ones' complement sum of `sum` and the 16-bit words in [begin, end).
std::uint16_t add_words(std::size_t sum, const std::byte* begin, const std::byte* end) {
  for (; begin != end; begin += 2) {
    sum += load_16(begin);
  }
  sum = (sum & 0xffffU) + (sum >> 16U);
  return static_cast<std::uint16_t>(sum + (sum >> 16U));
}

bool have_equal_bytes(const Packet& left, const Packet& right, std::size_t begin, std::size_t end) {
  return std::memcmp(left.headers + begin, right.headers + begin, end - begin) == 0;
}

bool continues_tcp_stream(const Packet& previous, const Packet& next) {
  return previous.tcp_flags == kTcpAck && (next.tcp_flags & ~kTcpPush) == kTcpAck &&
         next.tcp_sequence == previous.tcp_sequence + previous.payload_size &&
         have_equal_bytes(previous, next, kTcpAcknowledgement, kTcpFlags) &&
         have_equal_bytes(previous, next, kTcpWindow, kTcpChecksum) &&
         have_equal_bytes(previous, next, kTcpOptions, next.header_size);
}

}  // namespace

std::optional<Frame> Frame::parse(std::span<std::byte> bytes) {
  OffloadHeader offload;
  if (bytes.size() < sizeof offload + kUdpHeaderEnd) {
    return std::nullopt;
  }
  std::memcpy(&offload, bytes.data(), sizeof offload);
  const std::span<std::byte> ip = bytes.subspan(sizeof offload);
  Frame frame;
  frame.headers_ = ip.data();
  frame.is_udp_ = ip[kIpProtocol] == std::byte{IPPROTO_UDP};
  const bool is_tcp = ip[kIpProtocol] == std::byte{IPPROTO_TCP} && ip.size() >= kTcpOptions;
  if (ip[0] != kPlainIpv4 || (load_16(&ip[kIpFragment]) & kFragmentMask) != 0 ||
      (!frame.is_udp_ && !is_tcp)) {
    return std::nullopt;
  }
  frame.header_size_ =
      is_tcp ? kIpHeaderSize + 4 * std::to_integer<std::size_t>(ip[kTcpDataOffset] >> 4U)
             : kUdpHeaderEnd;
  if (frame.header_size_ > ip.size() || (is_tcp && frame.header_size_ < kTcpOptions)) {
    return std::nullopt;
  }
  frame.payload_size_ = ip.size() - frame.header_size_;
  frame.segment_size_ = offload.segment_size != 0 ? offload.segment_size : kMaxIpSize;
  return frame;
}

std::uint32_t Frame::get_source_address() const {
  return load_32(headers_ + kSourceAddress);
}

std::uint32_t Frame::get_destination_address() const {
  return load_32(headers_ + kDestinationAddress);
}

std::uint16_t Frame::get_source_port() const {
  return load_16(headers_ + kSourcePort);
}

std::uint16_t Frame::get_destination_port() const {
  return load_16(headers_ + kDestinationPort);
}

void Frame::set_source_port(std::uint16_t port) {
  store_16(headers_ + kSourcePort, port);
}

void Frame::set_destination_port(std::uint16_t port) {
  store_16(headers_ + kDestinationPort, port);
}

void Frame::swap_hosts() {
  std::swap_ranges(headers_ + kSourceAddress + 2, headers_ + kDestinationAddress,
                   headers_ + kDestinationAddress + 2);
}

std::size_t Frame::get_packet_count() const {
  return std::max<std::size_t>(1, (payload_size_ + segment_size_ - 1) / segment_size_);
}

Packet Frame::get_packet(std::size_t index) const {
  const std::size_t offset = index * segment_size_;
  const std::size_t size = std::min(segment_size_, payload_size_ - offset);
  Packet packet{.headers = headers_,
                .payload = headers_ + header_size_ + offset,
                .header_size = static_cast<std::uint16_t>(header_size_),
                .payload_size = static_cast<std::uint16_t>(size),
                .is_udp = is_udp_};
  if (!is_udp_) {
    const unsigned cleared_flags = offset + size == payload_size_ ? 0 : kTcpFin | kTcpPush;
    packet.tcp_sequence = load_32(headers_ + kTcpSequence) + static_cast<std::uint32_t>(offset);
    packet.tcp_flags =
        static_cast<std::uint8_t>(std::to_integer<unsigned>(headers_[kTcpFlags]) & ~cleared_flags);
  }
  return packet;
}

void PacketBatch::reset(const Packet& packet) {
  packets_[0] = &packet;
  packet_count_ = 1;
  ip_size_ = packet.get_ip_size();
}

bool PacketBatch::is_same_flow(const Packet& packet) const {
  return packets_[0]->is_udp == packet.is_udp &&
         have_equal_bytes(*packets_[0], packet, kSourceAddress, kPortsEnd);
}

bool PacketBatch::try_append(const Packet& packet) {
  const std::size_t segment_size = packets_[0]->payload_size;
  const Packet& last = *packets_[packet_count_ - 1];
  // Only the last segment of a batch may be shorter than the first.
  if (packet_count_ == kMaxPacketCount || ip_size_ + packet.payload_size > kMaxIpSize ||
      last.payload_size != segment_size || packet.payload_size > segment_size ||
      packet.payload_size == 0 || (!packet.is_udp && !continues_tcp_stream(last, packet))) {
    return false;
  }
  packets_[packet_count_++] = &packet;
  ip_size_ += packet.payload_size;
  return true;
}

std::span<const iovec> PacketBatch::build_frame() {
  const Packet& first = *packets_[0];
  std::byte* ip = headers_.data() + sizeof(OffloadHeader);
  std::memcpy(ip, first.headers, first.header_size);
  store_16(ip + kIpLength, ip_size_);
  store_16(ip + kIpChecksum, 0);
  store_16(ip + kIpChecksum, 0xffffU - add_words(0, ip, ip + kIpHeaderSize));

  const std::size_t transport_size = ip_size_ - kIpHeaderSize;
  if (first.is_udp) {
    store_16(ip + kUdpLength, transport_size);
  } else {
    store_16(ip + kTcpSequence, first.tcp_sequence >> 16U);
    store_16(ip + kTcpSequence + 2, first.tcp_sequence);
    ip[kTcpFlags] = std::byte{packets_[packet_count_ - 1]->tcp_flags};
  }
  // With kNeedsChecksum the field holds the pseudo-header's sum, and the kernel does not verify.
  const std::size_t checksum_offset = first.is_udp ? kUdpChecksum : kTcpChecksum;
  store_16(ip + checksum_offset,
           add_words(transport_size + std::to_integer<std::size_t>(ip[kIpProtocol]),
                     ip + kSourceAddress, ip + kIpHeaderSize));
  OffloadHeader offload{
      .flags = OffloadHeader::kNeedsChecksum,
      .header_size = first.header_size,
      .checksum_start = kIpHeaderSize,
      .checksum_offset = static_cast<std::uint16_t>(checksum_offset - kIpHeaderSize)};
  if (packet_count_ > 1) {
    offload.segmentation_type =
        first.is_udp ? OffloadHeader::kUdpSegmentation : OffloadHeader::kTcpSegmentation;
    offload.segment_size = first.payload_size;
  }
  std::memcpy(headers_.data(), &offload, sizeof offload);

  pieces_[0] = {headers_.data(), sizeof offload + first.header_size};
  for (std::size_t index = 0; index < packet_count_; ++index) {
    pieces_[index + 1] = {packets_[index]->payload, packets_[index]->payload_size};
  }
  return {pieces_.data(), packet_count_ + 1};
}

}  // namespace pullwire::lab
