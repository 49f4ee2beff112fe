// Splits a backlog over paths so that its last byte arrives earliest.
#pragma once

#include <array>
#include <span>

#include "base/time.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {

class SenderPath;

struct PathShare {
  SenderPath* path = nullptr;
  /// When a byte sent now would arrive, relative to any fixed time.
  Duration arrival_delay{};
  /// Bytes per second.
  double rate = 0;
  /// The result: how much of the backlog this path should carry.
  std::uint64_t bytes = 0;
};

/// Sorts `shares` by `arrival_delay`, and returns those whose `bytes` it has set. `shares` is not
/// empty. A path is not used if the earlier ones already reach `max_rate`.
std::span<PathShare> split_backlog(std::span<PathShare> shares, std::uint64_t backlog,
                                   double max_rate);

}  // namespace pullwire
