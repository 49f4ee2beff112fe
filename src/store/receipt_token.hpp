// The owner token of a Receipt, which also carries its message's fingerprint through the
// application. The layout of Receipt is part of the ABI, and has no field for that.
#pragma once

#include <bit>

#include "pullwire/receipts.hpp"
#include "wire/message_fingerprint.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {

/// Exceeds the number of messages that a receiver can have without an outcome, and so the length of
/// a receipt that is granted.
inline constexpr std::uint64_t kTokenSequenceMask = 4 * kMaxPendingMessages - 1;

/// The XOR of a receipt's token and its ownership's.
struct TokenDifference {
  /// The message's sequence, under kTokenSequenceMask. Any higher bit means another ownership.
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
  const TokenDifference difference{sequence & kTokenSequenceMask, fingerprint};
  ownership.owner_token = xor_ids(ownership.owner_token, std::bit_cast<UniqueId>(difference));
  return ownership;
}

}  // namespace pullwire
