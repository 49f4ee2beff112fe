#include "store/outbox/outbox_block.hpp"

#include "store/log/crc32c.hpp"

namespace pullwire {
namespace {

/// Keeps the two copies out of one block of the disk.
constexpr std::array<std::byte, kFileBlockSize> kSeparator{};
constexpr std::uint64_t kMaxPayloadSize = UINT64_MAX / 4;

std::uint32_t compute_checksum(BlockHeader header, std::span<const ByteSpan> records) {
  header.checksum = 0;
  std::uint32_t checksum = extend_crc32c(0, std::as_bytes(std::span(&header, 1)));
  for (const ByteSpan piece : records) {
    checksum = extend_crc32c(checksum, piece);
  }
  return checksum;
}

void write_copy(BlockHeader header, std::span<const ByteSpan> records, FrameBody& output) {
  header.checksum = compute_checksum(header, records);
  output.write_fixed(header);
  for (const ByteSpan piece : records) {
    output.copy_bytes(piece);
  }
}

}  // namespace

void write_block(BlockKind kind, const UniqueId& log_id, std::uint64_t number,
                 const RecordEncoder& encoder, FrameBody& output) {
  const std::uint64_t payload_size = count_bytes(encoder.get_payloads());
  const ByteSpan separator =
      ByteSpan(kSeparator)
          .subspan(kind == BlockKind::changes ? std::min(payload_size, kFileBlockSize) : 0);
  const std::vector<ByteSpan> records = encoder.get_records();
  BlockHeader header{.kind = kind,
                     .log_id = log_id,
                     .number = number,
                     .record_size = count_bytes(records),
                     .payload_size = payload_size + separator.size()};
  write_copy(header, records, output);
  for (const ByteSpan payload : encoder.get_payloads()) {
    output.refer_to_bytes(payload);
  }
  output.refer_to_bytes(separator);
  header.copy_index = 1;
  write_copy(header, records, output);
}

std::optional<Block> parse_block(ByteSpan bytes, std::uint64_t offset) {
  ByteReader reader(bytes.subspan(std::min<std::uint64_t>(offset, bytes.size())));
  const auto header = reader.read_fixed<BlockHeader>();
  const ByteSpan records = reader.read_bytes(header.record_size);
  const bool is_first = header.copy_index == 0;
  if (!reader.is_valid() || header.marker != kBlockMarker ||
      header.payload_size > (is_first ? kMaxPayloadSize : offset) ||
      header.checksum != compute_checksum(header, {&records, 1})) {
    return std::nullopt;
  }
  const std::uint64_t copy_size = sizeof(header) + records.size();
  const std::uint64_t payload_offset = is_first ? offset + copy_size : offset - header.payload_size;
  return Block{header, records, payload_offset, payload_offset + header.payload_size + copy_size};
}

std::vector<Block> find_blocks(ByteSpan bytes, const UniqueId& log_id) {
  constexpr std::uint64_t kIdOffset = offsetof(BlockHeader, log_id);
  std::vector<Block> blocks;
  for (std::uint64_t offset = 0; offset + sizeof(BlockHeader) <= bytes.size();) {
    const ByteSpan remaining = bytes.subspan(offset + kIdOffset);
    const void* match = memmem(remaining.data(), remaining.size(), &log_id, sizeof(log_id));
    if (match == nullptr) {
      break;
    }
    offset += static_cast<std::uint64_t>(static_cast<const std::byte*>(match) - remaining.data());
    const std::optional<Block> block = parse_block(bytes, offset);
    if (block) {
      blocks.push_back(*block);
    }
    offset = block ? block->end_offset : offset + 1;
  }
  return blocks;
}

}  // namespace pullwire
