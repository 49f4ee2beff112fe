#include "store/log/unreadable_blocks.hpp"

#include <algorithm>

namespace pullwire {

Status read_available_blocks(File& file, std::uint64_t offset, std::span<std::byte> output,
                             std::set<std::uint64_t>& block_indexes) {
  Status result;
  if (file.read_bytes(offset, output)) {
    return result;
  }
  while (!output.empty() && block_indexes.size() <= kMaxUnreadableBlockCount) {
    const std::span part =
        output.first(std::min(output.size(), kFileBlockSize - offset % kFileBlockSize));
    if (const Status status = file.read_bytes(offset, part); !status) {
      std::ranges::fill(part, std::byte{});
      block_indexes.insert(offset / kFileBlockSize);
      result = status;
    }
    offset += part.size();
    output = output.subspan(part.size());
  }
  return result;
}

}  // namespace pullwire
