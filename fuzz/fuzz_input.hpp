// Turns a fuzzer's bytes into values. An exhausted input yields zeros.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "base/time.hpp"

/// Each fuzzer defines it. A violated property aborts.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size);

namespace pullwire {

class FuzzInput {
 public:
  FuzzInput(const std::uint8_t* data, std::size_t size)
      : bytes_(reinterpret_cast<const std::byte*>(data), size) {}

  bool empty() const { return bytes_.empty(); }

  /// Returns at most `size` bytes.
  std::span<const std::byte> take_bytes(std::size_t size = SIZE_MAX) {
    const auto result = bytes_.first(std::min(size, bytes_.size()));
    bytes_ = bytes_.subspan(result.size());
    return result;
  }

  template <typename T>
  T take_value() {
    T value{};
    std::ranges::copy(take_bytes(sizeof(T)), reinterpret_cast<std::byte*>(&value));
    return value;
  }

  std::uint8_t take_byte() { return take_value<std::uint8_t>(); }
  bool take_flag() { return (take_byte() & 1U) != 0; }

  /// Returns `plausible`, a value near it, a value near a power of two, or any value.
  std::uint64_t take_number(std::uint64_t plausible = 0) {
    const std::uint8_t selector = take_byte();
    const auto offset = static_cast<std::uint64_t>(selector % 8 - 4);
    if (selector < 128) {
      return plausible;
    }
    if (selector < 192) {
      return plausible + offset;
    }
    if (selector < 216) {
      return plausible + take_value<std::uint16_t>();
    }
    if (selector < 248) {
      return (std::uint64_t{1} << (take_byte() % 64U)) + offset;
    }
    return take_value<std::uint64_t>();
  }

  /// Returns up to about 40 seconds, and mostly much less.
  Duration take_duration() {
    const std::int64_t root = take_byte();
    return root * root * root * root * 10ns;
  }

 private:
  std::span<const std::byte> bytes_;
};

}  // namespace pullwire
