// The generations in which a connection has attached to one store. They show where two copies of
// that store have diverged. See docs/contributors/store-generations.md.
#pragma once

#include <vector>

#include "base/byte_io.hpp"
#include "base/interval_set.hpp"

namespace pullwire {

inline constexpr std::size_t kMaxLineageLength = 32;
inline constexpr std::size_t kMaxOpenRangeCount = 128;

struct LineageEntry {
  std::uint64_t generation = 0;
  /// Covers the sequences that had no verdict after an attach in that generation. Only these can
  /// have got one under it.
  IntervalSet open_sequences;
  bool operator==(const LineageEntry&) const = default;
};

/// The latest generations other than 0, oldest first.
using ConnectionLineage = std::vector<LineageEntry>;

/// Does nothing without `open_sequences`.
void extend_lineage(ConnectionLineage& lineage, std::uint64_t generation,
                    const IntervalSet& open_sequences);
/// Returns the sequences whose verdicts in two copies of a store may come from different commits.
IntervalSet find_diverged_sequences(const ConnectionLineage& first,
                                    const ConnectionLineage& second);

std::vector<std::byte> encode_lineage(const ConnectionLineage& lineage);
/// Reads the rest of `reader`.
ConnectionLineage read_lineage(ByteReader& reader);

}  // namespace pullwire
