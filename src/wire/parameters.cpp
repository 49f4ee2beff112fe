#include "wire/parameters.hpp"

#include "wire/protocol_limits.hpp"

namespace pullwire {

void ValueWriter::write_varint(std::uint64_t value) {
  const std::size_t size = get_varint_size(value);
  bytes_.resize(bytes_.size() + size);
  ByteWriter(std::span(bytes_).last(size)).write_varint(value);
}

void ValueWriter::write_range(SequenceRange range, std::uint64_t base) {
  write_varint(range.begin - base);
  write_varint(range.end - range.begin);
}

SequenceRange read_range(ByteReader& reader, std::uint64_t base) {
  const std::uint64_t begin = base + reader.read_varint(kMaxCounter - base);
  return {begin, begin + reader.read_varint(kMaxCounter - begin)};
}

IntervalSet read_interval_set(ByteReader& reader) {
  IntervalSet set;
  for (SequenceRange range; reader.get_remaining() != 0;) {
    range = read_range(reader, range.end);
    set.insert(range);
  }
  return set;
}

std::vector<std::byte> read_remaining_bytes(ByteReader& reader) {
  const std::span<const std::byte> bytes = reader.read_bytes(reader.get_remaining());
  return {bytes.begin(), bytes.end()};
}

std::string read_remaining_text(ByteReader& reader, std::size_t max_size) {
  if (reader.get_remaining() > max_size) {
    reader.mark_invalid();
  }
  const std::span<const std::byte> bytes = reader.read_bytes(reader.get_remaining());
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace pullwire
