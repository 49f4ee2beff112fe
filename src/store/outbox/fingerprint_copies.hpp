// Copies of fingerprints, which outlast the completion of their messages and the destruction of
// their records. A receiver may have only such a fingerprint as the proof for earlier messages.
// See journal/fingerprints.md.
#pragma once

#include <array>

#include "store/outbox/outbox_records.hpp"

namespace pullwire {

/// A completed message's fingerprint is kept if it is within this many sequences after the first
/// pending message. Its outcome replaces the fingerprint only until the receipt store changes.
inline constexpr std::uint64_t kRetainedFingerprintCount = 8192;

/// Adds `value` as the fingerprint of `sequence`, which must be above all sequences in `records`.
void append_fingerprint(std::uint64_t sequence, std::uint32_t value,
                        std::vector<StoredFingerprints>& records);

/// Keeps fingerprints in chunks of consecutive sequences, at about 5 bytes each.
class FingerprintCopies {
 public:
  void set_value(std::uint64_t sequence, std::uint32_t value);
  /// Returns 0 if `sequence` has no copy.
  std::uint32_t get_value(std::uint64_t sequence) const;
  /// Erases each chunk that overlaps `sequences`, unless `is_needed` returns true for its range.
  void erase_chunks(SequenceRange sequences, const std::function<bool(SequenceRange)>& is_needed);

  void encode_records(RecordEncoder& encoder) const;
  /// Returns an upper bound on the size of those records.
  std::uint64_t estimate_encoded_size() const;

 private:
  static constexpr std::size_t kChunkSize = 64;
  using Chunk = std::array<std::uint32_t, kChunkSize>;

  /// By `sequence / kChunkSize`.
  std::map<std::uint64_t, Chunk> chunks_;
};

}  // namespace pullwire
