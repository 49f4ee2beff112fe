#include "audit/audit_format.hpp"

#include <algorithm>
#include <random>

#include "base/byte_io.hpp"
#include "store/log/crc32c.hpp"

namespace pullwire {
namespace {

/// "PWA1" and "PWI1". The digit is the format version.
constexpr std::uint32_t kBlockMagic = 0x31415750;
constexpr std::uint32_t kIndexMagic = 0x31495750;
constexpr std::size_t kMaxNameSize = 512;
constexpr std::size_t kMaxRecordSize = 2 * kMaxNameSize + 128;
/// With 32 bits per key and 8 probes, about one lookup in 100,000 reads a segment in vain.
constexpr std::size_t kKeysPerPage = 128;
constexpr std::size_t kProbeCount = 8;

struct FrameHeader {
  std::uint32_t magic;
  std::uint32_t size;
  std::uint32_t checksum;
};

/// One Bloom filter. A key belongs to one page of an index.
struct FilterPage {
  std::array<std::uint8_t, 508> bits{};
  std::uint32_t checksum = 0;

  std::uint32_t compute_checksum(std::uint64_t index, std::uint64_t count) const {
    return extend_crc32c(kIndexMagic + index + (count << 16U), std::as_bytes(std::span(bits)));
  }

  void add_key(std::uint64_t key) {
    std::minstd_rand generator(key % std::minstd_rand::modulus);
    for (std::size_t probe = 0; probe < kProbeCount; ++probe) {
      const std::size_t bit = generator() % (bits.size() * 8);
      bits[bit / 8] |= 1U << (bit % 8);
    }
  }
};

std::vector<std::byte> encode_frame(std::uint32_t magic, ByteSpan first, ByteSpan second) {
  const auto size = static_cast<std::uint32_t>(first.size() + second.size());
  std::vector<std::byte> bytes(sizeof(FrameHeader) + size);
  ByteWriter writer(bytes);
  writer.write_fixed(FrameHeader{magic, size, extend_crc32c(extend_crc32c(magic, first), second)});
  writer.write_bytes(first);
  writer.write_bytes(second);
  return bytes;
}

/// Returns the content of the frame at the start of `bytes`, if it is intact.
std::optional<ByteSpan> parse_frame(std::uint32_t magic, ByteSpan bytes, std::size_t max_size) {
  ByteReader reader(bytes);
  const auto header = reader.read_fixed<FrameHeader>();
  const ByteSpan content = reader.read_bytes(header.size);
  if (!reader.is_valid() || header.magic != magic || header.size > max_size ||
      extend_crc32c(magic, content) != header.checksum) {
    return std::nullopt;
  }
  return content;
}

AuditRecord read_record(ByteReader& reader) {
  return {.sender_name = reader.read_string(kMaxNameSize),
          .connection_name = reader.read_string(kMaxNameSize),
          .id = {reader.read_fixed<StreamId>(), reader.read_varint()},
          .tag = reader.read_varint(),
          .size = reader.read_varint(),
          .outcome = static_cast<Outcome>(
              reader.read_varint(static_cast<std::uint64_t>(Outcome::unknown))),
          .rejection_code = static_cast<std::uint32_t>(reader.read_varint(UINT32_MAX)),
          .delivery_count = static_cast<std::uint32_t>(reader.read_varint(UINT32_MAX)),
          .start_time = SystemTime(Duration(reader.read_fixed<std::int64_t>())),
          .end_time = SystemTime(Duration(reader.read_fixed<std::int64_t>()))};
}

AuditSpan read_span(ByteReader& reader) {
  return std::bit_cast<AuditSpan>(reader.read_fixed<std::array<std::byte, sizeof(AuditSpan)>>());
}

}  // namespace

bool AuditBlock::is_full() const {
  return sizeof(FrameHeader) + sizeof span + body.size() + kMaxRecordSize > kMaxAuditBlockSize;
}

void AuditBlock::add_record(const AuditRecord& record) {
  std::array<std::byte, kMaxRecordSize> buffer;
  ByteWriter writer(buffer);
  writer.write_string(record.sender_name.substr(0, kMaxNameSize));
  writer.write_string(record.connection_name.substr(0, kMaxNameSize));
  writer.write_fixed(record.id.stream_id);
  for (const std::uint64_t value : std::initializer_list<std::uint64_t>{
           record.id.sequence, record.tag, record.size, static_cast<std::uint64_t>(record.outcome),
           record.rejection_code, record.delivery_count}) {
    writer.write_varint(value);
  }
  writer.write_fixed(record.start_time);
  writer.write_fixed(record.end_time);
  body.insert(body.end(), buffer.begin(), buffer.begin() + writer.get_size());
  keys.push_back(hash_audit_key(record.sender_name, record.tag));
}

std::vector<std::byte> AuditBlock::encode_block() const {
  return encode_frame(kBlockMagic, std::as_bytes(std::span(&span, 1)), body);
}

std::uint64_t hash_audit_key(std::string_view sender_name, std::uint64_t tag) {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  std::uint64_t hash = tag * kMultiplier;
  hash ^= (hash >> 32U) ^ extend_crc32c(0, std::as_bytes(std::span(sender_name)));
  hash *= kMultiplier;
  return hash ^ (hash >> 32U);
}

void append_audit_span(std::vector<AuditSpan>& spans, const AuditSpan& span) {
  if (spans.empty() || spans.back().end_number != span.begin_number ||
      (spans.back().flags | span.flags) != 0) {
    spans.push_back(span);
  } else {
    spans.back().end_number = span.end_number;
    spans.back().end_time = span.end_time;
  }
}

std::vector<AuditSpan> parse_audit_segment(ByteSpan bytes, const AuditVisitor& visit) {
  std::vector<AuditSpan> spans;
  while (!bytes.empty()) {
    const auto content = parse_frame(kBlockMagic, bytes, kMaxAuditBlockSize);
    bytes = bytes.subspan(content ? sizeof(FrameHeader) + content->size() : 1);
    ByteReader reader(content.value_or(ByteSpan()));
    const AuditSpan span = read_span(reader);
    while (reader.get_remaining() != 0) {
      if (const AuditRecord record = read_record(reader); reader.is_valid()) {
        visit(record);
      }
    }
    if (reader.is_valid()) {
      append_audit_span(spans, span);
    }
  }
  return spans;
}

std::vector<std::byte> encode_audit_index(const AuditSummary& summary) {
  std::vector<FilterPage> pages(summary.keys.size() / kKeysPerPage + 1);
  for (const std::uint64_t key : summary.keys) {
    pages[key % pages.size()].add_key(key);
  }
  for (std::size_t index = 0; index < pages.size(); ++index) {
    pages[index].checksum = pages[index].compute_checksum(index, pages.size());
  }
  auto bytes = encode_frame(kIndexMagic, std::as_bytes(std::span(summary.spans)), {});
  const ByteSpan page_bytes = std::as_bytes(std::span(pages));
  bytes.insert(bytes.end(), page_bytes.begin(), page_bytes.end());
  return bytes;
}

std::optional<std::vector<AuditSpan>> read_spans_unless_indexed(File& index, std::uint64_t key) {
  // A segment with more spans than this holds is read instead.
  constexpr std::uint64_t kMaxFrameSize = 4096;
  const auto size = index.get_size();
  std::vector<std::byte> start(size ? std::min(*size, kMaxFrameSize) : 0);
  const auto content =
      index.read_bytes(0, start) ? parse_frame(kIndexMagic, start, kMaxFrameSize) : std::nullopt;
  if (!content) {
    return std::nullopt;
  }
  const std::uint64_t offset = sizeof(FrameHeader) + content->size();
  const std::uint64_t page_count = (*size - offset) / sizeof(FilterPage);
  FilterPage page;
  if (page_count == 0 ||
      !index.read_bytes(offset + key % page_count * sizeof page,
                        std::as_writable_bytes(std::span(&page, 1))) ||
      page.checksum != page.compute_checksum(key % page_count, page_count)) {
    return std::nullopt;
  }
  FilterPage page_with_key = page;
  page_with_key.add_key(key);
  if (page_with_key.bits == page.bits) {
    return std::nullopt;
  }
  std::vector<AuditSpan> spans;
  for (ByteReader reader(*content); reader.get_remaining() >= sizeof(AuditSpan);) {
    spans.push_back(read_span(reader));
  }
  return spans;
}

}  // namespace pullwire
