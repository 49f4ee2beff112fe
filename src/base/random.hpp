// The protocol core's only source of randomness.
#pragma once

#include <cstring>
#include <span>

#include "pullwire/types.hpp"

namespace pullwire {

class RandomSource {
 public:
  virtual ~RandomSource() = default;
  virtual void fill_bytes(std::span<std::byte> output) = 0;

  template <typename T>
  T draw_value() {
    T value{};
    fill_bytes(std::as_writable_bytes(std::span(&value, 1)));
    return value;
  }

  /// Returns a value that is uniform in [0, 1).
  double draw_fraction() { return draw_value<std::uint32_t>() / 4294967296.0; }
};

}  // namespace pullwire
