// What distinguishes two messages that have one id because their sender's memory was reverted.
#pragma once

#include <cstdint>

namespace pullwire {

/// The sender computes a message's fingerprint from its predecessor's, so equal values imply equal
/// histories. 0 is unknown.
struct MessageFingerprint {
  std::uint32_t value = 0;
  /// The value of the message with the previous sequence.
  std::uint32_t previous_value = 0;
};

struct SequenceFingerprint {
  std::uint64_t sequence = 0;
  std::uint32_t value = 0;
  auto operator<=>(const SequenceFingerprint&) const = default;
};

}  // namespace pullwire
