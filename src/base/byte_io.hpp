// Little-endian integers, LEB128 varints and byte strings.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <type_traits>

#include "base/check.hpp"

namespace pullwire {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::size_t kMaxVarintSize = 10;

constexpr std::size_t get_varint_size(std::uint64_t value) {
  return (static_cast<std::size_t>(std::bit_width(value | 1U)) + 6) / 7;
}

/// Writes into a fixed buffer. Overflow is a bug in the caller.
class ByteWriter {
 public:
  explicit ByteWriter(std::span<std::byte> buffer) : buffer_(buffer) {}

  void write_bytes(std::span<const std::byte> bytes) {
    PW_CHECK(bytes.size() <= get_remaining());
    if (!bytes.empty()) {
      std::memcpy(buffer_.data() + size_, bytes.data(), bytes.size());
    }
    size_ += bytes.size();
  }

  template <typename T>
  void write_fixed(const T& value) {
    static_assert(std::is_trivially_copyable_v<T>);
    write_bytes(std::as_bytes(std::span(&value, 1)));
  }

  void write_varint(std::uint64_t value) {
    PW_CHECK(get_remaining() >= kMaxVarintSize || get_remaining() >= get_varint_size(value));
    std::byte* const begin = buffer_.data();
    std::size_t size = size_;
    for (; value >= 0x80; value >>= 7U) {
      begin[size++] = static_cast<std::byte>(value | 0x80U);
    }
    begin[size] = static_cast<std::byte>(value);
    size_ = size + 1;
  }

  /// Writes a varint length and the bytes.
  void write_string(std::string_view text) {
    write_varint(text.size());
    write_bytes(std::as_bytes(std::span(text)));
  }

  /// Returns the next `size` bytes for the caller to fill.
  std::span<std::byte> claim_bytes(std::size_t size) {
    PW_CHECK(size <= get_remaining());
    size_ += size;
    return buffer_.subspan(size_ - size, size);
  }

  std::size_t get_size() const { return size_; }
  std::size_t get_remaining() const { return buffer_.size() - size_; }

 private:
  std::span<std::byte> buffer_;
  std::size_t size_ = 0;
};

/// Reads untrusted bytes. After a failed read `is_valid` is false and all reads return zeros.
class ByteReader {
 public:
  explicit ByteReader(std::span<const std::byte> bytes) : bytes_(bytes) {}

  std::span<const std::byte> read_bytes(std::uint64_t size) {
    if (size > bytes_.size()) {
      mark_invalid();
      return {};
    }
    const auto result = bytes_.first(size);
    bytes_ = bytes_.subspan(size);
    return result;
  }

  template <typename T>
  T read_fixed() {
    static_assert(std::is_trivially_copyable_v<T>);
    T value{};
    if (const auto source = read_bytes(sizeof(T)); !source.empty()) {
      std::memcpy(&value, source.data(), sizeof(T));
    }
    return value;
  }

  /// A value above `maximum` is a failed read.
  std::uint64_t read_varint(std::uint64_t maximum = UINT64_MAX) {
    std::uint64_t value = 0;
    const std::size_t max_size = std::min(bytes_.size(), kMaxVarintSize);
    for (std::size_t index = 0; index < max_size; ++index) {
      const auto byte = static_cast<std::uint64_t>(bytes_[index]);
      value |= (byte & 0x7fU) << (7 * index);
      if (byte < 0x80) {
        if (value <= maximum) {
          bytes_ = bytes_.subspan(index + 1);
          return value;
        }
        break;
      }
    }
    mark_invalid();
    return 0;
  }

  std::string_view read_string(std::size_t max_size) {
    const auto bytes = read_bytes(read_varint(max_size));
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }

  void mark_invalid() {
    is_valid_ = false;
    bytes_ = {};
  }
  bool is_valid() const { return is_valid_; }
  std::size_t get_remaining() const { return bytes_.size(); }

 private:
  std::span<const std::byte> bytes_;
  bool is_valid_ = true;
};

}  // namespace pullwire
