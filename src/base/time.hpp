// Time as the protocol core sees it. The core never reads a clock.
#pragma once

#include <chrono>

#include "pullwire/types.hpp"

namespace pullwire {

using namespace std::chrono_literals;

using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr Instant kNever = Instant::max();
/// A reading of the system clock, which may be wrong or step.
using WallTime = std::chrono::system_clock::time_point;

constexpr double to_seconds(Duration duration) {
  return static_cast<double>(duration.count()) * 1e-9;
}

constexpr Duration from_seconds(double seconds) {
  return Duration(static_cast<std::int64_t>(seconds * 1e9));
}

constexpr std::uint64_t to_microseconds(Duration duration) {
  return duration.count() < 0 ? 0 : static_cast<std::uint64_t>(duration.count()) / 1000;
}

}  // namespace pullwire
