#include "store/outbox/outbox_segment.hpp"

#include <fmt/core.h>

#include <charconv>

namespace pullwire {
namespace {

constexpr std::string_view kNamePrefix = "outbox.";
constexpr std::size_t kScanChunkSize = 256_KiB;

void add_message(StoredSegment& segment, const auto& message, std::uint64_t size) {
  const std::uint64_t sequence = message.sequence;
  segment.sequences = {segment.charge == 0 ? sequence : segment.sequences.begin, sequence + 1};
  segment.charge += get_message_charge(size);
  segment.payload_size = segment.payload_size.value_or(0) + size;
  segment.saved_size += message.saved_size;
  segment.last_submit_time = message.submit_time;
  segment.last_tag = message.tag;
  segment.unordered_end = message.is_ordered ? segment.unordered_end : sequence + 1;
}

}  // namespace

std::string get_segment_name(std::uint64_t id) {
  return fmt::format("{}{:016x}.segment", kNamePrefix, id);
}

std::optional<std::uint64_t> parse_segment_name(std::string_view name) {
  std::uint64_t id = 0;
  const std::string_view digits = name.substr(std::min(name.size(), kNamePrefix.size()));
  std::from_chars(digits.begin(), digits.end(), id, 16);
  return name == get_segment_name(id) ? std::optional(id) : std::nullopt;
}

Result<StoredSegment> write_segment(Directory& directory, const UniqueId& log_id, std::uint64_t id,
                                    const std::string& connection_name,
                                    std::span<const StreamStart> streams,
                                    std::uint64_t unfinished_sequence,
                                    const StoredSnapshot& snapshot,
                                    std::span<const StoredMessage* const> messages) {
  RecordEncoder encoder;
  encoder.set_connection(connection_name);
  encoder.add_record(StoredSettlement{{0, unfinished_sequence}});
  for (const StreamStart& stream : streams) {
    if (stream.first_sequence <= messages.back()->sequence) {
      encoder.add_record(stream);
    }
  }
  StoredSegment segment{.id = id};
  for (const StoredMessage* message : messages) {
    encoder.add_record(*message);
    add_message(segment, *message, message->payload.bytes.size());
  }
  encoder.add_record(snapshot);
  FrameBody block;
  write_block(BlockKind::segment, log_id, id, encoder, block);
  std::vector<ByteSpan> pieces;
  block.append_pieces(pieces);
  const auto file = directory.create_file(get_segment_name(id));
  Status status = file ? (*file)->write_bytes(0, pieces) : file.error();
  if (status) {
    status = (*file)->sync_data();
  }
  return status ? Result<StoredSegment>(segment) : status.error();
}

Result<SegmentReader> SegmentReader::open(Directory& directory, const UniqueId& log_id,
                                          std::uint64_t id, bool skips_unreadable_blocks) {
  auto file = directory.open_file(get_segment_name(id));
  if (!file) {
    return file.error();
  }
  SegmentReader reader;
  reader.id_ = id;
  if (skips_unreadable_blocks) {
    reader.unreadable_blocks_.emplace();
  }
  reader.file_ = std::move(*file);
  const Status status = reader.file_ ? reader.read_records(log_id) : Status();
  if (!status && !skips_unreadable_blocks) {
    // The records have two copies, so one that is unreadable is no damage.
    reader.unreadable_blocks_.emplace();
    std::ignore = reader.read_records(log_id);
    reader.unreadable_blocks_.reset();
  }
  if (!status && reader.headers_.empty()) {
    return status.error();
  }
  return reader;
}

Result<std::vector<std::byte>> SegmentReader::read_prefix(std::uint64_t max_size) const {
  std::vector<std::byte> bytes(std::min(max_size, file_size_));
  if (const Status status = read_bytes(0, bytes); !status) {
    return status.error();
  }
  return bytes;
}

Status SegmentReader::read_bytes(std::uint64_t offset, std::span<std::byte> output) const {
  if (!unreadable_blocks_) {
    return file_->read_bytes(offset, output);
  }
  const bool was_readable = unreadable_blocks_->empty();
  const Status status = read_available_blocks(*file_, offset, output, *unreadable_blocks_);
  // Only the whole file shows whether its device has failed.
  std::vector<std::byte> chunk(!status && was_readable ? kScanChunkSize : 0);
  for (std::uint64_t begin = 0; !chunk.empty() && begin < file_size_; begin += chunk.size()) {
    std::ignore = read_available_blocks(
        *file_, begin, std::span(chunk).first(std::min(chunk.size(), file_size_ - begin)),
        *unreadable_blocks_);
  }
  const bool is_damage =
      unreadable_blocks_->size() <=
      std::min<std::uint64_t>(kMaxUnreadableBlockCount, (file_size_ / kFileBlockSize + 1) / 2);
  return is_damage ? Status() : status;
}

Status SegmentReader::read_records(const UniqueId& log_id) {
  const Result<std::uint64_t> size = file_->get_size();
  if (!size) {
    return size.error();
  }
  file_size_ = *size;
  auto bytes = read_prefix(sizeof(BlockHeader));
  if (bytes) {
    bytes =
        read_prefix(sizeof(BlockHeader) + ByteReader(*bytes).read_fixed<BlockHeader>().record_size);
  }
  if (bytes && !parse_block(*bytes, 0)) {
    bytes = read_prefix(file_size_);
  }
  if (!bytes) {
    return bytes.error();
  }
  for (const Block& block : find_blocks(*bytes, log_id)) {
    if (block.header.kind != BlockKind::segment || block.header.number != id_) {
      continue;
    }
    payload_offset_ = block.payload_offset;
    ByteReader records(block.records);
    decode_outbox_records(records, [this](const std::string& name, const DecodedRecord& record) {
      if (const auto* start = std::get_if<StreamStart>(&record)) {
        streams_.push_back(*start);
      } else if (const auto* settlement = std::get_if<StoredSettlement>(&record)) {
        unfinished_sequence_ = settlement->sequences.end;
      } else if (const auto* snapshot = std::get_if<StoredSnapshot>(&record)) {
        snapshot_ = *snapshot;
      } else if (const auto* header = std::get_if<MessageHeader>(&record);
                 header != nullptr &&
                 (headers_.empty() || header->sequence > headers_.back().sequence)) {
        connection_name_ = name;
        headers_.push_back(*header);
      }
    });
    break;
  }
  return {};
}

StoredSegment SegmentReader::describe_segment() const {
  StoredSegment segment{.id = id_};
  for (const MessageHeader& header : headers_) {
    add_message(segment, header, header.size);
  }
  return segment;
}

Result<StoredMessage> SegmentReader::read_message(const MessageHeader& header) const {
  const std::uint64_t offset = payload_offset_ + header.payload_offset;
  if (header.size == 0 || offset + header.size > file_size_) {
    return verify_payload(header, {});
  }
  auto buffer = std::make_shared_for_overwrite<std::byte[]>(header.size);
  const std::span bytes(buffer.get(), header.size);
  if (const Status status = read_bytes(offset, bytes); !status) {
    return status.error();
  }
  return verify_payload(header, {bytes, {buffer, bytes.data()}});
}

}  // namespace pullwire
