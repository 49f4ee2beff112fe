#include "store/log/log_frame.hpp"

#include <fmt/format.h>

#include "store/log/crc32c.hpp"

namespace pullwire {
namespace {

constexpr std::array<std::byte, kLogBlockSize> kPadding{};

std::uint32_t compute_header_checksum(const FrameHeader& header) {
  const ByteSpan bytes = std::as_bytes(std::span(&header, 1));
  return extend_crc32c(0, bytes.first(offsetof(FrameHeader, header_checksum)));
}

}  // namespace

std::string LogFormat::get_file_name(std::size_t index) const {
  return fmt::format("{}.{}.log", name, index);
}

std::uint64_t FrameHeader::get_frame_size() const {
  return (sizeof(FrameHeader) + body_size + kLogBlockSize - 1) / kLogBlockSize * kLogBlockSize;
}

std::uint64_t FrameHeader::get_next_offset() const {
  const bool precedes_seal = kind == FrameKind::checkpoint && version >= kFixedSealVersion;
  return get_end_offset() + (precedes_seal ? kLogBlockSize : 0);
}

void FrameBody::write_varint(std::uint64_t value) {
  const std::size_t offset = bytes_.size();
  bytes_.resize(offset + get_varint_size(value));
  ByteWriter(std::span(bytes_).subspan(offset)).write_varint(value);
}

void FrameBody::write_optional(const std::optional<std::uint64_t>& value) {
  write_varint(value ? 1 : 0);
  if (value) {
    write_varint(*value);
  }
}

void FrameBody::write_string(std::string_view text) {
  write_varint(text.size());
  copy_bytes(std::as_bytes(std::span(text)));
}

void FrameBody::write_payload(ByteSpan payload) {
  write_varint(payload.size());
  refer_to_bytes(payload);
}

void FrameBody::append_pieces(std::vector<ByteSpan>& pieces) const {
  pieces.reserve(pieces.size() + 2 * payloads_.size() + 1);
  std::size_t offset = 0;
  for (const PayloadReference& reference : payloads_) {
    pieces.push_back(ByteSpan(bytes_).subspan(offset, reference.offset - offset));
    pieces.push_back(reference.payload);
    offset = reference.offset;
  }
  pieces.push_back(ByteSpan(bytes_).subspan(offset));
}

std::optional<std::uint64_t> read_optional(ByteReader& reader) {
  return reader.read_varint(1) == 1 ? std::optional(reader.read_varint()) : std::nullopt;
}

std::vector<ByteSpan> encode_frame(FrameHeader& header, std::span<const ByteSpan> body) {
  header.body_size = 0;
  header.body_checksum = 0;
  std::vector<ByteSpan> pieces;
  pieces.reserve(body.size() + 2);
  pieces.push_back(std::as_bytes(std::span(&header, 1)));
  for (const ByteSpan piece : body) {
    header.body_size += piece.size();
    header.body_checksum = extend_crc32c(header.body_checksum, piece);
    pieces.push_back(piece);
  }
  header.header_checksum = compute_header_checksum(header);
  pieces.emplace_back(kPadding.data(), header.get_frame_size() - sizeof(header) - header.body_size);
  return pieces;
}

Status write_frame(File& file, FrameHeader& header, std::span<const ByteSpan> body) {
  return file.write_bytes(header.offset, encode_frame(header, body));
}

Status write_zero_blocks(File& file, std::uint64_t begin, std::uint64_t end) {
  return file.write_durably(begin, std::vector((end - begin) / kLogBlockSize, ByteSpan(kPadding)));
}

std::optional<FrameHeader> parse_frame_header(ByteSpan bytes, std::uint64_t offset) {
  ByteReader reader(bytes);
  const auto header = reader.read_fixed<FrameHeader>();
  if (!reader.is_valid() || header.offset != offset ||
      header.header_checksum != compute_header_checksum(header)) {
    return std::nullopt;
  }
  return header;
}

}  // namespace pullwire
