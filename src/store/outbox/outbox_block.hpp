// The unit in which an outbox survives damage: its records, the payloads of its messages, and its
// records again. Each copy and each payload has its own checksum.
#pragma once

#include "store/outbox/outbox_records.hpp"

namespace pullwire {

/// The values are stored and must not change.
enum class BlockKind : std::uint8_t {
  /// In a checkpoint: the state after the commit `number`.
  state = 1,
  /// The commit `number`.
  changes = 2,
  /// The whole segment file whose id is `number`.
  segment = 3,
};

/// The first byte of a block, which no record has.
inline constexpr std::byte kBlockMarker{10};

/// Precedes each copy of the records.
struct BlockHeader {
  std::byte marker = kBlockMarker;
  BlockKind kind = BlockKind::changes;
  std::uint16_t copy_index = 0;
  /// Covers this header, with this field as 0, and the records.
  std::uint32_t checksum = 0;
  UniqueId log_id;
  std::uint64_t number = 0;
  std::uint64_t record_size = 0;
  /// From the end of the first copy to the header of the second.
  std::uint64_t payload_size = 0;
};
static_assert(sizeof(BlockHeader) == 48);

/// Offsets count from the start of the parsed bytes, and may lie beyond their end.
struct Block {
  BlockHeader header;
  ByteSpan records;
  std::uint64_t payload_offset = 0;
  std::uint64_t end_offset = 0;
};

/// Appends a block to `output`, which then refers to the payloads of `encoder`.
void write_block(BlockKind kind, const UniqueId& log_id, std::uint64_t number,
                 const RecordEncoder& encoder, FrameBody& output);

/// Returns the block that has an intact copy at `offset`.
std::optional<Block> parse_block(ByteSpan bytes, std::uint64_t offset);
/// Returns each block of this log that has an intact copy anywhere in `bytes`.
std::vector<Block> find_blocks(ByteSpan bytes, const UniqueId& log_id);

}  // namespace pullwire
