// The Reed-Solomon code of repair frames.
//
// A block of a message is cut into symbols of `stride` bytes, the last padded with zeros. Each
// column is coded by itself, so a lost packet of up to `stride` bytes erases one byte per column
// wherever it starts, and n rows repair any n lost packets.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/interval_set.hpp"

namespace pullwire {

inline constexpr std::size_t kMaxBlockSymbols = 240;
inline constexpr std::size_t kMaxRepairRows = 8;

struct RepairRow {
  std::uint8_t index = 0;
  /// `stride` bytes.
  std::vector<std::byte> bytes;
};

/// Returns the part of a message of `message_size` bytes that the block at `offset` covers.
constexpr Interval get_block_range(std::uint64_t message_size, std::uint64_t offset,
                                   std::uint64_t stride) {
  return {offset, std::min(message_size, offset + kMaxBlockSymbols * stride)};
}

/// Adds (XORs) the coded `block` into each of `rows`, which all have the same size.
void add_coded_block(std::span<const std::byte> block, std::span<RepairRow> rows);

/// Fills the `missing` offsets of `block` from `rows`, which have distinct indexes and are
/// overwritten. Returns false, changing nothing, if a column lacks more bytes than there are rows.
[[nodiscard]] bool recover_block(std::span<std::byte> block, const IntervalSet& missing,
                                 std::span<RepairRow> rows);

}  // namespace pullwire
