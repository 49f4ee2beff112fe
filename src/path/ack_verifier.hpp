// Checks that the packets which a receiver acknowledges on one path are those that were sent.
#pragma once

#include "base/ring_buffer.hpp"
#include "wire/frames.hpp"

namespace pullwire {

/// A sender whose memory was reverted uses packet numbers again. If those packets are lost, the
/// numbers alone would make it take the acks of its discarded run for its own.
class AckVerifier {
 public:
  /// Takes `read_tag_prefix` of the packet with the next number.
  void add_packet(std::uint64_t tag_prefix) {
    tags_.push_back(static_cast<std::uint32_t>(tag_prefix));
  }
  /// Returns false if `ack` covers a packet that was not added.
  [[nodiscard]] bool verify_ack(const AckFrame& ack);

 private:
  /// Of the packets from `first_number_` on.
  RingBuffer<std::uint32_t> tags_;
  std::uint64_t first_number_ = 0;
  /// The numbers that must not be added to `digest_`, which include all below `first_number_`.
  IntervalSet counted_numbers_;
  /// That of the latest ack.
  PacketDigest digest_;
};

}  // namespace pullwire
