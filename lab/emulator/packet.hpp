// IPv4 packets inside the emulator: splitting what the kernel sends, and coalescing what it gets.
#pragma once

#include <sys/uio.h>

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/time.hpp"
#include "lab/emulator/address_plan.hpp"
#include "lab/emulator/tun_device.hpp"

namespace pullwire::lab {

/// One packet on the wire. It refers to the headers of the frame that it was split from.
struct Packet {
  /// When it reaches its next hop.
  Instant time;
  std::shared_ptr<std::byte> owner;
  const std::byte* headers = nullptr;
  std::byte* payload = nullptr;
  std::uint16_t header_size = 0;
  std::uint16_t payload_size = 0;
  std::uint32_t tcp_sequence = 0;
  std::uint8_t tcp_flags = 0;
  bool is_udp = false;
  std::uint8_t aggregator = 0;
  std::uint8_t shard = 0;

  std::uint32_t get_ip_size() const { return header_size + payload_size; }
};

/// The result of one TUN read: a TCP or UDP packet, or a batch for segmentation offload.
class Frame {
 public:
  /// Returns nothing for other protocols, fragments and IP options. `bytes` outlives the packets.
  static std::optional<Frame> parse(std::span<std::byte> bytes);

  std::uint32_t get_source_address() const;
  std::uint32_t get_destination_address() const;
  std::uint16_t get_source_port() const;
  std::uint16_t get_destination_port() const;
  void set_source_port(std::uint16_t port);
  void set_destination_port(std::uint16_t port);
  /// Exchanges the low 16 bits of the two addresses.
  void swap_hosts();

  std::size_t get_packet_count() const;
  Packet get_packet(std::size_t index) const;

 private:
  std::byte* headers_ = nullptr;
  std::size_t header_size_ = 0;
  std::size_t payload_size_ = 0;
  std::size_t segment_size_ = 0;
  bool is_udp_ = false;
};

/// Consecutive packets of one flow that a network card would deliver as one, by the rules of the
/// kernel's generic receive offload (GRO).
class PacketBatch {
 public:
  static constexpr std::size_t kMaxPacketCount = 64;

  /// Starts over with `packet`. Packets outlive the batch.
  void reset(const Packet& packet);
  bool is_same_flow(const Packet& packet) const;
  /// Adds `packet`, which belongs to the same flow, if the rules allow it.
  bool try_append(const Packet& packet);

  std::span<const Packet* const> get_packets() const { return {packets_.data(), packet_count_}; }
  /// Returns the pieces of one TUN write, valid until the batch changes.
  std::span<const iovec> build_frame();

 private:
  static constexpr std::size_t kMaxHeaderSize = 80;

  std::array<const Packet*, kMaxPacketCount> packets_{};
  std::size_t packet_count_ = 0;
  std::size_t ip_size_ = 0;
  std::array<std::byte, sizeof(OffloadHeader) + kMaxHeaderSize> headers_{};
  std::array<iovec, kMaxPacketCount + 1> pieces_{};
};

}  // namespace pullwire::lab
