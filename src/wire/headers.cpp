#include "wire/headers.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/byte_io.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxNameSize = 64;
constexpr std::uint64_t kMustUnderstandFlag = 1;
constexpr std::string_view kReservedPrefix = "pullwire-";
using BlockSize = std::uint16_t;

std::size_t get_encoded_size(const Header& header) {
  return 2 + header.name.size() + get_varint_size(header.value.size()) + header.value.size();
}

bool is_reserved(const Header& header) {
  return header.name.starts_with(kReservedPrefix);
}

}  // namespace

Status validate_headers(std::span<const Header> headers) {
  const auto make_error = [](std::string text) {
    return Error{ErrorCode::invalid_argument, std::move(text)};
  };
  if (headers.size() > kMaxHeaderCount) {
    return make_error(fmt::format("headers has {} entries; expected at most {}", headers.size(),
                                  kMaxHeaderCount));
  }
  std::size_t size = 0;
  for (const Header& header : headers) {
    if (Status status = validate_header_name("headers", header.name); !status) {
      return status;
    }
    if (std::ranges::count(headers, header.name, &Header::name) > 1) {
      return make_error(fmt::format("headers has the name '{}' more than once", header.name));
    }
    if (!std::ranges::all_of(header.value,
                             [](char value) { return value >= ' ' && value <= '~'; })) {
      return make_error(
          fmt::format("the value of header '{}' is not printable ASCII", header.name));
    }
    size += header.name.size() + header.value.size();
  }
  if (size > kMaxHeadersSize) {
    return make_error(
        fmt::format("the names and values of headers have {} bytes; expected at most {}", size,
                    kMaxHeadersSize));
  }
  return {};
}

Status validate_header_name(std::string_view parameter, std::string_view name) {
  const auto is_allowed = [](char value) {
    return (value >= 'a' && value <= 'z') || (value >= '0' && value <= '9') || value == '-';
  };
  if (name.empty() || name.size() > kMaxNameSize || !std::ranges::all_of(name, is_allowed)) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("{} has the name {:?}; expected 1 to {} of a-z, 0-9 and '-'",
                             parameter, name, kMaxNameSize)};
  }
  return {};
}

std::size_t get_block_size(std::span<const Header> headers) {
  std::size_t block_size = headers.empty() ? 0 : sizeof(BlockSize);
  for (const Header& header : headers) {
    block_size += get_encoded_size(header);
  }
  return block_size;
}

SharedPayload append_headers(std::span<const std::byte> payload, std::span<const Header> headers) {
  const std::size_t block_size = std::max(get_block_size(headers), sizeof(BlockSize));
  const auto buffer = std::make_shared_for_overwrite<std::byte[]>(payload.size() + block_size);
  const std::span bytes(buffer.get(), payload.size() + block_size);
  ByteWriter writer(bytes);
  writer.write_bytes(payload);
  for (const Header& header : headers) {
    writer.write_varint(header.must_understand ? kMustUnderstandFlag : 0);
    writer.write_string(header.name);
    writer.write_string(header.value);
  }
  writer.write_fixed(static_cast<BlockSize>(block_size));
  return SharedPayload{bytes, {buffer, bytes.data()}};
}

std::uint64_t get_counted_size(std::uint64_t size, std::span<const Header> headers) {
  std::uint64_t reserved_size =
      !headers.empty() && std::ranges::all_of(headers, is_reserved) ? sizeof(BlockSize) : 0;
  for (const Header& header : headers) {
    reserved_size += is_reserved(header) ? get_encoded_size(header) : 0;
  }
  return size - std::min({size, reserved_size, kMaxUncountedSize});
}

std::span<const std::byte> strip_headers(std::span<const std::byte> message) {
  const std::size_t block_size =
      ByteReader(message.last(std::min(message.size(), sizeof(BlockSize)))).read_fixed<BlockSize>();
  return message.first(message.size() - (block_size <= message.size() ? block_size : 0));
}

std::optional<std::vector<Header>> parse_headers(std::span<const std::byte> message) {
  ByteReader reader(message.subspan(strip_headers(message).size()));
  std::vector<Header> headers;
  while (reader.get_remaining() > sizeof(BlockSize) && headers.size() <= kMaxHeaderCount) {
    Header& header = headers.emplace_back();
    header.must_understand = (reader.read_varint() & kMustUnderstandFlag) != 0;
    header.name = reader.read_string(kMaxNameSize);
    header.value = reader.read_string(kMaxHeadersSize);
  }
  if (reader.get_remaining() != sizeof(BlockSize) || !validate_headers(headers)) {
    return std::nullopt;
  }
  return headers;
}

}  // namespace pullwire
