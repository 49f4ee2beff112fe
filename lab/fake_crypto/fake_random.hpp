// A reproducible RandomSource. It provides no security.
#pragma once

#include <algorithm>

#include "base/random.hpp"
#include "lab/scenario/seeded_random.hpp"

namespace pullwire {

/// Not thread-safe.
class FakeRandom final : public RandomSource {
 public:
  explicit FakeRandom(std::uint64_t seed) : generator_(seed, {}) {}

  void fill_bytes(std::span<std::byte> output) override {
    while (!output.empty()) {
      const std::uint64_t bits = generator_.draw_bits();
      const std::size_t size = std::min(output.size(), sizeof(bits));
      std::memcpy(output.data(), &bits, size);
      output = output.subspan(size);
    }
  }

  std::vector<std::byte> draw_bytes(std::size_t size) {
    std::vector<std::byte> bytes(size);
    fill_bytes(bytes);
    return bytes;
  }

 private:
  lab::SeededRandom generator_;
};

}  // namespace pullwire
