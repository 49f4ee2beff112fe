// The lab's reproducible random numbers.
#pragma once

#include <cstdint>
#include <initializer_list>

namespace pullwire::lab {

/// SplitMix64. The sequence is the same on every platform and standard library.
class SeededRandom {
 public:
  /// Different `keys` give independent sequences for one `seed`.
  SeededRandom(std::uint64_t seed, std::initializer_list<std::uint64_t> keys) : state_(seed) {
    for (const std::uint64_t key : keys) {
      state_ = draw_bits() ^ key;
    }
    state_ = draw_bits();
  }

  std::uint64_t draw_bits() {
    state_ += 0x9e3779b97f4a7c15U;
    std::uint64_t bits = state_;
    bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9U;
    bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111ebU;
    return bits ^ (bits >> 31U);
  }

  /// Returns a value that is uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11U) * 0x1p-53; }

  /// Returns a value in [0, bound); `bound` is positive.
  std::uint64_t draw_below(std::uint64_t bound) { return draw_bits() % bound; }

  /// Returns true with `probability`. A probability of 0 consumes nothing from the sequence.
  bool draw_chance(double probability) { return probability > 0 && draw_fraction() < probability; }

 private:
  std::uint64_t state_;
};

}  // namespace pullwire::lab
