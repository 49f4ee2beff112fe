// A TUN device with segmentation offload.
#pragma once

#include <cstdint>
#include <string>

#include "runtime/os/system.hpp"

namespace pullwire::lab {

/// The `virtio_net_hdr` that precedes every packet. The kernel's header does not compile as C++.
struct OffloadHeader {
  static constexpr std::uint8_t kNeedsChecksum = 1;
  static constexpr std::uint8_t kTcpSegmentation = 1;
  static constexpr std::uint8_t kUdpSegmentation = 5;

  std::uint8_t flags = 0;
  std::uint8_t segmentation_type = 0;
  std::uint16_t header_size = 0;
  std::uint16_t segment_size = 0;
  std::uint16_t checksum_start = 0;
  std::uint16_t checksum_offset = 0;
};

struct TunDevice {
  /// Non-blocking. The device exists until the descriptor is closed.
  UniqueDescriptor descriptor;
  /// False before Linux 6.2, where UDP crosses the device one datagram at a time.
  bool has_udp_segmentation = false;
};

/// Creates the device `name` in the calling thread's network namespace.
Result<TunDevice> create_tun_device(const std::string& name);

}  // namespace pullwire::lab
