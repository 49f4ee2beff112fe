// The packet numbers received in one number space: its replay window and its ack ranges.
#pragma once

#include <array>
#include <optional>

#include "base/interval_set.hpp"
#include "crypto/packet_protector.hpp"
#include "wire/frames.hpp"

namespace pullwire {

class ReceivedPackets {
 public:
  struct Arrival {
    /// Whether no higher packet number had arrived.
    bool is_highest;
    /// Whether its number is not the next expected one.
    bool is_out_of_order;
  };

  /// Decrypts `packet` in place and records its number. Returns nothing for a packet that is
  /// truncated, forged, a duplicate or older than the replay window.
  std::optional<Arrival> open_packet(PacketProtector& protector, const PacketHeader& header,
                                     std::span<std::byte> packet);

  /// Returns whether `open_packet` refuses the packet for its number alone.
  bool is_duplicate(const PacketHeader& header) const;
  enum class Duplicate : std::uint8_t {
    /// It is forged, or a copy of a recent packet.
    ignored,
    /// It is authentic, and too old to be compared.
    old_number,
    /// The peer has sealed two packets with this number, so its memory was reverted.
    reused_number,
  };
  /// Decrypts a packet for which `is_duplicate` holds, unless the result is `ignored`.
  Duplicate open_duplicate(PacketProtector& protector, const PacketHeader& header,
                           std::span<std::byte> packet) const;

  bool empty() const { return numbers_.empty(); }
  /// Starts loading the newest range into the cache.
  [[gnu::always_inline]] void prefetch_ack_ranges() const {
    if (!numbers_.empty()) {
      __builtin_prefetch(&numbers_.back());
    }
  }
  /// Fills the ranges and the digest of `frame`. Requires a received packet.
  void fill_ack_ranges(AckFrame& frame) const;

 private:
  struct Fingerprint {
    std::uint64_t number = UINT64_MAX;
    /// A part of the authentication tag.
    std::uint64_t tag = 0;
  };

  IntervalSet numbers_;
  PacketDigest digest_;
  std::uint64_t window_begin_ = 0;
  std::uint64_t expected_number_ = 0;
  /// Of the latest packets, by their numbers modulo the size.
  std::array<Fingerprint, 8> fingerprints_;
};

}  // namespace pullwire
