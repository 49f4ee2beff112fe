// The fingerprints by which an attach reply shows which messages the receiver has.
#pragma once

#include <vector>

#include "base/byte_io.hpp"
#include "base/interval_set.hpp"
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

/// The ranges that the first, truncated range of a list stands for, with one value for all of their
/// fingerprints. A sender whose own fingerprints give that value has sent all of these messages.
struct FingerprintDigest {
  std::vector<SequenceRange> ranges;
  std::uint64_t value = 0;
  bool operator==(const FingerprintDigest&) const = default;
};

/// Returns the `FingerprintDigest::value` of `ranges`.
std::uint64_t compute_fingerprint_digest(std::span<const FingerprintRange> ranges);

/// If there are more than `max_count` ranges, joins the linked ones, removes duplicates, and then
/// replaces the lowest with a first range that is truncated. Returns the digest of those, which is
/// empty if it would need the fingerprint of a `confirmed` message. `max_count` must be at least 1.
FingerprintDigest limit_fingerprint_ranges(std::vector<FingerprintRange>& ranges,
                                           std::size_t max_count,
                                           const IntervalSet& confirmed = {});

std::vector<std::byte> encode_fingerprint_digest(const FingerprintDigest& digest);
/// Reads the rest of `reader`.
FingerprintDigest read_fingerprint_digest(ByteReader& reader);

std::vector<std::byte> encode_fingerprint_ranges(std::span<const FingerprintRange> ranges);
/// Reads the rest of `reader`.
std::vector<FingerprintRange> read_fingerprint_ranges(ByteReader& reader);

}  // namespace pullwire
