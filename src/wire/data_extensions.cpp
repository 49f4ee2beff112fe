#include "wire/data_extensions.hpp"

namespace pullwire {
namespace {

constexpr std::uint64_t kLifetimeType = 1;
/// About 35 years. A longer lifetime counts as none, so that the expiry cannot overflow.
constexpr std::uint64_t kMaxLifetimeMilliseconds = std::uint64_t{1} << 40U;

}  // namespace

std::span<const std::byte> encode_lifetime(std::uint64_t lifetime_us, ExtensionBuffer& buffer) {
  const std::uint64_t milliseconds = lifetime_us / 1000;
  ByteWriter writer(buffer);
  writer.write_varint(kLifetimeType);
  writer.write_varint(get_varint_size(milliseconds));
  writer.write_varint(milliseconds);
  return std::span(buffer).first(writer.get_size());
}

std::optional<Duration> parse_lifetime(std::span<const std::byte> extensions) {
  ByteReader reader(extensions);
  while (reader.is_valid() && reader.get_remaining() != 0) {
    const std::uint64_t type = reader.read_varint();
    ByteReader value(reader.read_bytes(reader.read_varint()));
    const std::uint64_t milliseconds = value.read_varint(kMaxLifetimeMilliseconds);
    if (type == kLifetimeType && value.is_valid()) {
      return std::chrono::milliseconds(milliseconds);
    }
  }
  return std::nullopt;
}

}  // namespace pullwire
