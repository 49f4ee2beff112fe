#include "wire/fingerprint_ranges.hpp"

#include <algorithm>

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

}  // namespace

void limit_fingerprint_ranges(std::vector<FingerprintRange>& ranges, std::size_t max_count) {
  if (ranges.size() > max_count) {
    join_linked_ranges(ranges);
  }
  if (ranges.size() <= max_count) {
    return;
  }
  std::vector<std::uint64_t> ends;
  ends.reserve(ranges.size());
  for (const FingerprintRange& range : ranges) {
    ends.push_back(range.sequences.end);
  }
  const auto last_removed = ends.end() - static_cast<std::ptrdiff_t>(max_count);
  std::ranges::nth_element(ends, last_removed);
  std::vector<FingerprintRange> kept{{{*last_removed, *last_removed}, 0, false, true}};
  bool is_previous_kept = false;
  for (FingerprintRange range : ranges) {
    const bool is_kept = range.sequences.end > *last_removed;
    if (is_kept) {
      range.is_linked &= is_previous_kept;
      kept.push_back(range);
    } else {
      kept[0].sequences.begin = std::min(kept[0].sequences.begin, range.sequences.begin);
    }
    is_previous_kept = is_kept;
  }
  ranges = std::move(kept);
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
