// The packet numbers received in one number space: its replay window and its ack ranges.
#pragma once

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

  bool empty() const { return numbers_.empty(); }
  /// Fills the ranges of `frame`. Requires a received packet.
  void fill_ack_ranges(AckFrame& frame) const;

 private:
  IntervalSet numbers_;
  std::uint64_t window_begin_ = 0;
  std::uint64_t expected_number_ = 0;
};

}  // namespace pullwire
