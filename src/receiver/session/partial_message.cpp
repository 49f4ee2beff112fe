#include "receiver/session/partial_message.hpp"

#include <cstring>
#include <utility>

#include "base/prefetch.hpp"
#include "store/log/crc32c.hpp"
#include "wire/data_extensions.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxRepairBlocks = 8;

/// Honest packets carry about 1,100 bytes or more, so they cannot leave this many gaps.
constexpr std::size_t get_max_fragment_count(std::size_t message_size) {
  return 16 + message_size / 512;
}

}  // namespace

bool PartialMessage::add_frame(const DataFrame& frame) {
  if (payload_.size() != frame.message_size ||
      received_.size() > get_max_fragment_count(payload_.size())) {
    return false;
  }
  has_frame_ = true;
  if (!expected_checksum_ && !frame.extensions.empty()) {
    expected_checksum_ = parse_checksum(frame.extensions);
  }
  if (frame.repair_row) {
    store_repair_row(frame);
  } else if (const std::uint64_t new_bytes =
                 received_.insert({frame.offset, frame.offset + frame.bytes.size()});
             new_bytes != 0) {
    const std::uint64_t offset = std::max<std::uint64_t>(frame.offset, checksummed_size_);
    const std::span<const std::byte> bytes = frame.bytes.subspan(offset - frame.offset);
    std::memcpy(&payload_[offset], bytes.data(), bytes.size());
    received_bytes_ += new_bytes;
    // The next frame usually follows, and its stores would otherwise wait for memory.
    prefetch_successor(payload_, frame.offset, frame.bytes.size());
  }
  if (!repair_blocks_.empty()) {
    std::erase_if(repair_blocks_, [&](RepairBlock& block) { return try_recover(block); });
  }
  if (expected_checksum_) {
    const std::uint64_t end = received_.find_absent(0);
    checksum_ = extend_crc32c(checksum_,
                              payload_.first(end).subspan(std::exchange(checksummed_size_, end)));
  }
  return get_missing_bytes() != 0 || is_complete();
}

void PartialMessage::store_repair_row(const DataFrame& frame) {
  // Beyond the first row, a sender may add at most a quarter to the memory of its message.
  if (repair_memory_.get_bytes() > payload_.size() / 4) {
    return;
  }
  const Interval range = get_block_range(payload_.size(), frame.offset, frame.bytes.size());
  auto block = std::ranges::find(repair_blocks_, range, &RepairBlock::range);
  const bool is_usable =
      block == repair_blocks_.end()
          ? repair_blocks_.size() < kMaxRepairBlocks
          : block->rows[0].bytes.size() == frame.bytes.size() &&
                std::ranges::count(block->rows, *frame.repair_row, &RepairRow::index) == 0;
  if (!is_usable || !repair_memory_.try_add_bytes(frame.bytes.size())) {
    return;
  }
  if (block == repair_blocks_.end()) {
    block = repair_blocks_.insert(block, {range});
  }
  block->rows.push_back({*frame.repair_row, {frame.bytes.begin(), frame.bytes.end()}});
}

bool PartialMessage::try_recover(RepairBlock& block) {
  const Interval range = block.range;
  const std::uint64_t max_missing_bytes = block.rows.size() * block.rows[0].bytes.size();
  std::uint64_t missing_bytes = 0;
  IntervalSet missing;
  for (std::uint64_t begin = received_.find_absent(range.begin); begin < range.end;
       begin = received_.find_absent(begin)) {
    const std::optional<Interval> next = received_.find_first({begin, range.end});
    const std::uint64_t end = next ? next->begin : range.end;
    missing_bytes += end - begin;
    if (missing_bytes > max_missing_bytes) {
      return false;
    }
    missing.insert({begin - range.begin, end - range.begin});
    begin = end;
  }
  if (!missing.empty() &&
      !recover_block(payload_.subspan(range.begin, range.end - range.begin), missing, block.rows)) {
    return false;
  }
  received_bytes_ += received_.insert(range);
  return true;
}

}  // namespace pullwire
