// A packet protector for simulations and fuzzing. It provides no security.
#pragma once

#include "crypto/packet_protector.hpp"

namespace pullwire {

/// Leaves the body in cleartext. The tag is a keyed checksum, so corruption, truncation, a wrong
/// packet number and a packet of another session are all detected.
class ChecksumProtector final : public PacketProtector {
 public:
  /// The peer has the same two keys, swapped.
  ChecksumProtector(std::uint64_t seal_key, std::uint64_t open_key)
      : seal_key_(seal_key), open_key_(open_key) {}

  void seal_packet(std::uint8_t path_index, std::uint64_t packet_number,
                   std::span<std::byte> packet) override;
  bool open_packet(std::uint8_t path_index, std::uint64_t packet_number,
                   std::span<std::byte> packet) override;
  bool is_exhausted() const override { return false; }

 private:
  std::uint64_t seal_key_;
  std::uint64_t open_key_;
};

}  // namespace pullwire
