// The owner token of a Receipt, which also carries its message's fingerprint through the
// application. The layout of Receipt is part of the ABI, and has no field for that.
#pragma once

#include <bit>

#include "pullwire/receipts.hpp"
#include "wire/message_fingerprint.hpp"

namespace pullwire {

/// The XOR of a receipt's token and its ownership's.
struct TokenDifference {
  /// The low 8 bits of the message's sequence. Any higher bit means another ownership.
  std::uint64_t truncated_sequence = 0;
  MessageFingerprint fingerprint;
};

inline UniqueId xor_ids(UniqueId left, const UniqueId& right) {
  for (std::size_t index = 0; index < left.bytes.size(); ++index) {
    left.bytes[index] ^= right.bytes[index];
  }
  return left;
}

/// A second call with the same arguments undoes the first.
inline Ownership embed_fingerprint(Ownership ownership, std::uint64_t sequence,
                                   MessageFingerprint fingerprint) {
  const TokenDifference difference{sequence & UINT8_MAX, fingerprint};
  ownership.owner_token = xor_ids(ownership.owner_token, std::bit_cast<UniqueId>(difference));
  return ownership;
}

}  // namespace pullwire
