// The fingerprints by which an attach reply shows which messages the receiver has.
#pragma once

#include <vector>

#include "base/byte_io.hpp"
#include "pullwire/types.hpp"

namespace pullwire {

inline constexpr std::size_t kMaxFingerprintRangeCount = 16'384;

/// Messages of one history of a stream. A sender that has sent the last of them has sent all.
struct FingerprintRange {
  SequenceRange sequences;
  /// The fingerprint of the last message, or 0 if there is none.
  std::uint32_t value = 0;
  /// Whether the previous range of the list ends where this one begins, in the same history.
  bool is_linked = false;
  /// Whether `value` is 0 because the history continues beyond the sequences that the request
  /// lists, or because the reply had no room.
  bool is_truncated = false;
  bool operator==(const FingerprintRange&) const = default;
};

/// If there are more than `max_count` ranges, joins the linked ones, and then replaces the lowest
/// with one that is truncated. `max_count` must be at least 1.
void limit_fingerprint_ranges(std::vector<FingerprintRange>& ranges, std::size_t max_count);

std::vector<std::byte> encode_fingerprint_ranges(std::span<const FingerprintRange> ranges);
/// Reads the rest of `reader`.
std::vector<FingerprintRange> read_fingerprint_ranges(ByteReader& reader);

}  // namespace pullwire
