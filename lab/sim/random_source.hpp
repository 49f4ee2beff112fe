// Seeded randomness for the protocol core and for fault schedules.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstring>
#include <initializer_list>

#include "base/random.hpp"
#include "base/time.hpp"
#include "lab/scenario/seeded_random.hpp"

namespace pullwire::sim {

class SeededSource final : public RandomSource {
 public:
  /// Different `keys` give independent sequences for one `seed`.
  SeededSource(std::uint64_t seed, std::initializer_list<std::uint64_t> keys)
      : generator_(seed, keys) {}

  void fill_bytes(std::span<std::byte> output) override {
    while (!output.empty()) {
      const std::uint64_t bits = generator_.draw_bits();
      const std::size_t count = std::min(output.size(), sizeof(bits));
      std::memcpy(output.data(), &bits, count);
      output = output.subspan(count);
    }
  }

  bool draw_chance(double probability) { return generator_.draw_chance(probability); }
  /// Returns a value in `[low, high]`.
  std::uint32_t draw_between(std::uint32_t low, std::uint32_t high) {
    return low + static_cast<std::uint32_t>(generator_.draw_below(std::uint64_t{high} - low + 1));
  }
  /// Returns a value in `[0, count)`.
  std::uint32_t draw_index(std::size_t count) {
    return static_cast<std::uint32_t>(generator_.draw_below(count));
  }
  /// Returns a value in `[low, high]`.
  Duration draw_duration(Duration low, Duration high) {
    return low + Duration(generator_.draw_below((high - low).count() + 1));
  }
  double draw_log_uniform(double low, double high) {
    return low * std::pow(high / low, generator_.draw_fraction());
  }
  Duration draw_log_duration(Duration low, Duration high) {
    return from_seconds(draw_log_uniform(to_seconds(low), to_seconds(high)));
  }
  template <typename T>
  T draw_choice(std::initializer_list<T> choices) {
    return choices.begin()[draw_index(choices.size())];
  }

 private:
  lab::SeededRandom generator_;
};

}  // namespace pullwire::sim
