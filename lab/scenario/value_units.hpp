// The bounds and units of the file format's numbers.
#pragma once

#include <cmath>

#include "base/time.hpp"
#include "lab/scenario/table_reader.hpp"

namespace pullwire::lab {

inline constexpr Bounds kProbability{0, 1};
inline constexpr Bounds kSeconds{0, 86'400};
inline constexpr Bounds kMilliseconds{0, 600'000};
inline constexpr Bounds kMegabits{0.001, 1e6};
inline constexpr Bounds kMessageRate{0, 1e8};
inline constexpr Bounds kMessageKibibytes{0, 1 << 20};
inline constexpr Bounds kMebibytes{0.001, 1 << 20};

inline constexpr double kKibibyte = 1024;
inline constexpr double kMebibyte = 1024 * 1024;
inline constexpr double kMegabit = 1e6;
inline constexpr double kSecond = 1e9;
inline constexpr double kMillisecond = 1e6;

/// Returns `value * unit` as a `T`, rounded if that is an integer or a Duration.
template <typename T>
std::optional<T> convert_unit(std::optional<double> value, double unit) {
  if (!value) {
    return std::nullopt;
  }
  if constexpr (std::is_floating_point_v<T>) {
    return *value * unit;
  } else {
    return static_cast<T>(std::llround(*value * unit));
  }
}

/// Sets `target` to the key's value times `unit`. An absent key leaves the default in `target`.
template <typename T>
void read_number(TableReader& table, std::string_view key, Bounds bounds, double unit, T& target) {
  target = convert_unit<T>(table.get_number(key, bounds), unit).value_or(target);
}

template <typename T>
void read_number(TableReader& table, std::string_view key, Bounds bounds, double unit,
                 std::optional<T>& target) {
  target = convert_unit<T>(table.get_number(key, bounds), unit);
}

template <typename T>
void read_integer(TableReader& table, std::string_view key, Bounds bounds, T& target) {
  target = static_cast<T>(table.get_integer(key, bounds).value_or(target));
}

inline void read_boolean(TableReader& table, std::string_view key, bool& target) {
  target = table.get_boolean(key).value_or(target);
}

}  // namespace pullwire::lab
