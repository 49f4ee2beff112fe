// Datagrams in flight.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/time.hpp"

namespace pullwire::sim {

/// The two ends of a datagram, in either direction.
struct Flow {
  std::uint32_t gateway = 0;
  std::uint32_t path = 0;
  /// Distinguishes the source ports of a gateway's successive processes.
  std::uint32_t port_index = 0;
  /// The NAT binding of the path.
  std::uint32_t binding = 0;
  /// The index of the receiver host.
  std::uint32_t receiver = 0;
  bool is_ipv6 = false;
  bool is_tcp = false;
  /// Distinguishes successive TCP connections.
  std::uint32_t connection_number = 0;
};

struct Packet {
  Flow flow;
  Instant arrival;
  /// The UDP payload.
  std::vector<std::byte> bytes;
};

/// Owns every packet. One that is never recycled is freed with the pool.
class PacketPool {
 public:
  Packet* allocate_packet() {
    if (free_packets_.empty()) {
      return packets_.emplace_back(std::make_unique<Packet>()).get();
    }
    Packet* packet = free_packets_.back();
    free_packets_.pop_back();
    return packet;
  }
  void recycle_packet(Packet* packet) { free_packets_.push_back(packet); }

 private:
  std::vector<std::unique_ptr<Packet>> packets_;
  std::vector<Packet*> free_packets_;
};

}  // namespace pullwire::sim
