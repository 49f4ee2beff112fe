#include "wire/fingerprint_ranges.hpp"

#include <algorithm>
#include <set>
#include <tuple>

#include "wire/parameters.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

constexpr std::uint64_t kLinkedFlag = 1;
constexpr std::uint64_t kTruncatedFlag = 2;
/// The range's first sequence counts from 0, and not from the end of the previous range.
constexpr std::uint64_t kAbsoluteFlag = 4;

/// Leaves one range for each run. Its last fingerprint proves all of it.
void join_linked_ranges(std::vector<FingerprintRange>& ranges) {
  std::vector<FingerprintRange> joined;
  for (const FingerprintRange& range : ranges) {
    if (range.is_linked && range.value != 0 && !joined.empty() && joined.back().value != 0) {
      joined.back().sequences.end = range.sequences.end;
      joined.back().value = range.value;
    } else {
      joined.push_back(range);
    }
  }
  ranges = std::move(joined);
}

/// A receiver has a settled message both in its store and in its memory.
void remove_duplicate_ranges(std::vector<FingerprintRange>& ranges) {
  std::set<std::tuple<std::uint64_t, std::uint64_t, std::uint32_t>> keys;
  std::vector<FingerprintRange> unique;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const auto& [sequences, value, is_linked, is_truncated] = ranges[index];
    const bool is_continued = index + 1 < ranges.size() && ranges[index + 1].is_linked;
    if (keys.emplace(sequences.begin, sequences.end, value).second || value == 0 || is_linked ||
        is_continued) {
      unique.push_back(ranges[index]);
    }
  }
  ranges = std::move(unique);
}

/// Removes and returns the `count` lowest of the ranges that `is_removable`, and those with an
/// equal end. Removes none if fewer are removable.
std::vector<FingerprintRange> remove_lowest_ranges(std::vector<FingerprintRange>& ranges,
                                                   std::size_t count, const auto& is_removable) {
  std::vector<std::uint64_t> ends;
  for (const FingerprintRange& range : ranges) {
    if (is_removable(range)) {
      ends.push_back(range.sequences.end);
    }
  }
  if (ends.size() < count) {
    return {};
  }
  const auto last_removed = ends.begin() + static_cast<std::ptrdiff_t>(count - 1);
  std::ranges::nth_element(ends, last_removed);
  std::vector<FingerprintRange> removed;
  bool is_previous_kept = false;
  for (FingerprintRange range : std::exchange(ranges, {})) {
    const bool is_kept = range.sequences.end > *last_removed || !is_removable(range);
    range.is_linked &= std::exchange(is_previous_kept, is_kept) && is_kept;
    (is_kept ? ranges : removed).push_back(range);
  }
  return removed;
}

}  // namespace

std::uint64_t compute_fingerprint_digest(std::span<const FingerprintRange> ranges) {
  constexpr std::uint64_t kMultiplier = 0x9E37'79B9'7F4A'7C15;
  std::uint64_t digest = 0;
  for (const FingerprintRange& range : ranges) {
    digest = (digest + range.value) * kMultiplier;
    digest ^= digest >> 32U;
  }
  return digest;
}

FingerprintDigest limit_fingerprint_ranges(std::vector<FingerprintRange>& ranges,
                                           std::size_t max_count, const IntervalSet& confirmed) {
  if (ranges.size() > max_count) {
    join_linked_ranges(ranges);
    remove_duplicate_ranges(ranges);
  }
  if (ranges.size() <= max_count) {
    return {};
  }
  const std::size_t count = ranges.size() - max_count + 1;
  std::vector<FingerprintRange> removed =
      remove_lowest_ranges(ranges, count, [&](const FingerprintRange& range) {
        return range.value != 0 && !confirmed.contains(range.sequences.end - 1);
      });
  FingerprintDigest digest{.value = compute_fingerprint_digest(removed)};
  for (const FingerprintRange& range : removed) {
    digest.ranges.push_back(range.sequences);
  }
  if (removed.empty()) {
    removed = remove_lowest_ranges(ranges, count, [](const auto& /*range*/) { return true; });
  }
  SequenceRange bounds = removed.front().sequences;
  for (const FingerprintRange& range : removed) {
    bounds = {std::min(bounds.begin, range.sequences.begin),
              std::max(bounds.end, range.sequences.end)};
  }
  ranges.insert(ranges.begin(), {.sequences = bounds, .is_truncated = true});
  return digest;
}

std::vector<std::byte> encode_fingerprint_digest(const FingerprintDigest& digest) {
  ValueWriter writer;
  writer.write_varint(digest.value);
  std::uint64_t previous_end = 0;
  for (const auto& [begin, end] : digest.ranges) {
    writer.write_varint(begin < previous_end ? 2 * begin + 1 : 2 * (begin - previous_end));
    writer.write_varint(end - begin - 1);
    previous_end = end;
  }
  return writer.take_bytes();
}

FingerprintDigest read_fingerprint_digest(ByteReader& reader) {
  FingerprintDigest digest{.value = reader.read_varint()};
  for (std::uint64_t end = 0; reader.get_remaining() != 0;) {
    const std::uint64_t position = reader.read_varint();
    const std::uint64_t begin = position / 2 + (position % 2 != 0 ? 0 : end);
    if (begin >= kMaxCounter) {
      reader.mark_invalid();
      break;
    }
    end = begin + 1 + reader.read_varint(kMaxCounter - 1 - begin);
    digest.ranges.push_back({begin, end});
  }
  return digest;
}

std::vector<std::byte> encode_fingerprint_ranges(std::span<const FingerprintRange> ranges) {
  ValueWriter writer;
  std::uint64_t previous_end = 0;
  for (const auto& [sequences, value, is_linked, is_truncated] : ranges) {
    const bool is_absolute = sequences.begin < previous_end;
    writer.write_varint((is_linked ? kLinkedFlag : 0) | (is_truncated ? kTruncatedFlag : 0) |
                        (is_absolute ? kAbsoluteFlag : 0));
    writer.write_varint(sequences.begin - (is_absolute ? 0 : previous_end));
    writer.write_varint(sequences.end - sequences.begin - 1);
    writer.write_varint(value);
    previous_end = sequences.end;
  }
  return writer.take_bytes();
}

std::vector<FingerprintRange> read_fingerprint_ranges(ByteReader& reader) {
  std::vector<FingerprintRange> ranges;
  for (std::uint64_t end = 0; reader.get_remaining() != 0;) {
    const std::uint64_t flags = reader.read_varint();
    const std::uint64_t base = (flags & kAbsoluteFlag) != 0 ? 0 : std::min(end, kMaxCounter - 1);
    const std::uint64_t begin = base + reader.read_varint(kMaxCounter - 1 - base);
    end = begin + 1 + reader.read_varint(kMaxCounter - 1 - begin);
    ranges.push_back({{begin, end},
                      static_cast<std::uint32_t>(reader.read_varint(UINT32_MAX)),
                      (flags & kLinkedFlag) != 0,
                      (flags & kTruncatedFlag) != 0});
  }
  return ranges;
}

}  // namespace pullwire
