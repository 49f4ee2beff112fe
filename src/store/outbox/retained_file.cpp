#include "store/outbox/retained_file.hpp"

#include <ranges>

#include "store/outbox/outbox_segment.hpp"

namespace pullwire {
namespace {

constexpr std::array<std::byte, kFileBlockSize> kPadding{};

std::uint64_t align_offset(std::uint64_t offset) {
  return (offset + kFileBlockSize - 1) / kFileBlockSize * kFileBlockSize;
}

void add_message(const RetainedMessage& retained, RetainedFile& record) {
  const auto& [message, outcome] = retained;
  record.first_time = record.first_time == 0 ? outcome.outcome_time
                                             : std::min(record.first_time, outcome.outcome_time);
  record.last_time = std::max(record.last_time, outcome.outcome_time);
  record.max_tag = std::max(record.max_tag, message.tag);
  record.unordered_end =
      std::max(record.unordered_end, message.is_ordered ? 0 : message.sequence + 1);
  record.sequences.insert_value(message.sequence);
}

}  // namespace

Result<bool> append_retained_block(Directory& directory, const UniqueId& log_id,
                                   const std::map<std::uint64_t, RetainedMessage>& messages,
                                   RetainedFile& record) {
  const std::string name = make_file_name(record.id, kRetainedSuffix);
  const auto file = record.size == 0 ? directory.create_file(name) : directory.open_file(name);
  if (!file || !*file) {
    return file ? Result<bool>(false) : file.error();
  }
  if (const Result<std::uint64_t> size = (*file)->get_size(); !size || *size < record.size) {
    return size ? Result<bool>(false) : size.error();
  }
  RecordEncoder encoder;
  for (const RetainedMessage& retained : std::views::values(messages)) {
    encoder.add_record(retained);
  }
  FrameBody block;
  write_block(BlockKind::retained, log_id, record.id, encoder, block);
  std::vector<ByteSpan> pieces;
  block.append_pieces(pieces);
  const std::uint64_t size = count_bytes(pieces);
  pieces.push_back(ByteSpan(kPadding).first(align_offset(size) - size));
  if (const Status status = (*file)->write_durably(record.size, pieces); !status) {
    // On a full disk, the written part would take the space that the journal needs.
    std::ignore = (*file)->truncate_to(record.size);
    return status.error();
  }
  record.size += align_offset(size);
  for (const RetainedMessage& retained : std::views::values(messages)) {
    add_message(retained, record);
  }
  return true;
}

Result<RetainedFileReader> RetainedFileReader::open(Directory& directory, const UniqueId& log_id,
                                                    const RetainedFile& record,
                                                    bool skips_unreadable_blocks) {
  auto file = directory.open_file(make_file_name(record.id, kRetainedSuffix));
  const Result<std::uint64_t> size = !file   ? file.error()
                                     : *file ? (*file)->get_size()
                                             : Result<std::uint64_t>(0);
  if (!size) {
    return size.error();
  }
  RetainedFileReader reader;
  reader.id_ = record.id;
  reader.recorded_size_ = record.size;
  reader.file_ = std::move(*file);
  reader.size_ = std::min(*size, record.size);
  reader.skips_unreadable_blocks_ = skips_unreadable_blocks;
  for (std::uint64_t offset = 0; offset < reader.size_;) {
    const std::optional<std::uint64_t> next_offset = reader.read_block(log_id, offset);
    if (const Status status = next_offset ? Status() : reader.salvage_blocks(log_id, offset);
        !status) {
      return status.error();
    }
    offset = next_offset.value_or(reader.size_);
  }
  // A message that finishes late follows those with higher sequences.
  std::ranges::sort(reader.headers_, {},
                    [](const RetainedHeader& retained) { return retained.header.sequence; });
  return reader;
}

std::optional<std::uint64_t> RetainedFileReader::read_block(const UniqueId& log_id,
                                                            std::uint64_t offset) {
  BlockHeader header;
  if (size_ - offset < sizeof(header) ||
      !file_->read_bytes(offset, std::as_writable_bytes(std::span(&header, 1))) ||
      header.record_size > size_ - offset - sizeof(header)) {
    return std::nullopt;
  }
  std::vector<std::byte> bytes(sizeof(header) + header.record_size);
  const std::optional<Block> block =
      file_->read_bytes(offset, bytes) ? parse_block(bytes, 0) : std::nullopt;
  if (!block || block->header.log_id != log_id) {
    return std::nullopt;
  }
  add_block(*block, offset);
  return align_offset(offset + block->end_offset);
}

Status RetainedFileReader::salvage_blocks(const UniqueId& log_id, std::uint64_t offset) {
  std::vector<std::byte> bytes(size_ - offset);
  std::set<std::uint64_t> unreadable_blocks;
  const Status status = read_available_blocks(*file_, offset, bytes, unreadable_blocks);
  // Only the whole of a block shows whether one of its copies is readable.
  std::uint64_t next_offset = 0;
  bool has_gap = false;
  for (const Block& block : find_blocks(bytes, log_id)) {
    has_gap |= block.payload_offset != next_offset + sizeof(BlockHeader) + block.records.size();
    next_offset = align_offset(block.end_offset);
    add_block(block, offset);
  }
  has_gap |= next_offset < bytes.size();
  return has_gap && !skips_unreadable_blocks_ ? status : Status();
}

void RetainedFileReader::add_block(const Block& block, std::uint64_t offset) {
  if (block.header.kind != BlockKind::retained || block.header.number != id_) {
    return;
  }
  ByteReader records(block.records);
  decode_outbox_records(records, [&](const std::string& /*name*/, DecodedRecord record) {
    if (auto* retained = std::get_if<RetainedHeader>(&record)) {
      retained->header.payload_offset += offset + block.payload_offset;
      retained->header.expiry_time = 0;
      headers_.push_back(std::move(*retained));
    }
  });
}

Result<StoredMessage> RetainedFileReader::read_message(const MessageHeader& header) const {
  Result<StoredMessage> message = read_payload(header, header.payload_offset, size_,
                                               std::bind_front(&File::read_bytes, file_.get()));
  return message || !skips_unreadable_blocks_ ? message : verify_payload(header, {});
}

}  // namespace pullwire
