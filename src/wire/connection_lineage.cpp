#include "wire/connection_lineage.hpp"

#include "base/interval_set_operations.hpp"
#include "wire/parameters.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

bool has_generation(const ConnectionLineage& lineage, std::uint64_t generation) {
  return std::ranges::count(lineage, generation, &LineageEntry::generation) != 0;
}

/// Returns the open sequences of the generations that `lineage` has and `other` has never had.
IntervalSet list_own_sequences(const ConnectionLineage& lineage, const ConnectionLineage& other) {
  const std::uint64_t oldest = other.size() < kMaxLineageLength ? 0 : other.front().generation;
  IntervalSet sequences;
  for (const auto& [generation, open_sequences] : lineage) {
    if (generation >= oldest && !has_generation(other, generation)) {
      sequences = unite_sets(std::move(sequences), open_sequences);
    }
  }
  return sequences;
}

}  // namespace

void extend_lineage(ConnectionLineage& lineage, std::uint64_t generation,
                    const IntervalSet& open_sequences) {
  if (open_sequences.empty()) {
    return;
  }
  if (lineage.empty() || lineage.back().generation != generation) {
    lineage.push_back({generation});
  }
  IntervalSet& sequences = lineage.back().open_sequences;
  sequences = limit_range_count(unite_sets(sequences, open_sequences), kMaxOpenRangeCount);
  if (lineage.size() > kMaxLineageLength) {
    lineage.erase(lineage.begin());
  }
}

IntervalSet find_diverged_sequences(const ConnectionLineage& first,
                                    const ConnectionLineage& second) {
  // Only a common generation proves that the generations before a full lineage are common too.
  const auto is_common = [&](const LineageEntry& entry) {
    return has_generation(second, entry.generation);
  };
  if (std::max(first.size(), second.size()) == kMaxLineageLength &&
      std::ranges::none_of(first, is_common)) {
    IntervalSet sequences;
    sequences.insert({0, kMaxCounter});
    return sequences;
  }
  return unite_sets(list_own_sequences(first, second), list_own_sequences(second, first));
}

std::vector<std::byte> encode_lineage(const ConnectionLineage& lineage) {
  ValueWriter writer;
  for (const auto& [generation, open_sequences] : lineage) {
    writer.write_varint(generation);
    writer.write_varint(open_sequences.size());
    std::uint64_t base = 0;
    for (const Interval& range : open_sequences) {
      writer.write_range(range, std::exchange(base, range.end));
    }
  }
  return writer.take_bytes();
}

ConnectionLineage read_lineage(ByteReader& reader) {
  ConnectionLineage lineage;
  while (reader.get_remaining() != 0 && lineage.size() < kMaxLineageLength) {
    LineageEntry& entry = lineage.emplace_back(LineageEntry{reader.read_varint(kMaxCounter)});
    SequenceRange range;
    for (std::uint64_t count = reader.read_varint(kMaxOpenRangeCount); count != 0; --count) {
      range = read_range(reader, range.end);
      entry.open_sequences.insert(range);
    }
  }
  if (reader.get_remaining() != 0) {
    reader.mark_invalid();
  }
  return lineage;
}

}  // namespace pullwire
