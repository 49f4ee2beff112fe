// Reads a file around the blocks that its device cannot read.
#pragma once

#include <set>

#include "store/log/file_system.hpp"

namespace pullwire {

/// More unreadable blocks in one file count as a failure of the device, not as damage.
inline constexpr std::size_t kMaxUnreadableBlockCount = 32;

/// Fills `output` from `offset` on, with zeros for each unreadable block, whose index it adds to
/// `block_indexes`. Stops when that exceeds kMaxUnreadableBlockCount. Returns the last block's
/// error.
Status read_available_blocks(File& file, std::uint64_t offset, std::span<std::byte> output,
                             std::set<std::uint64_t>& block_indexes);

}  // namespace pullwire
