// One seed of the random fault simulator.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "lab/sim/environment.hpp"

namespace pullwire::sim {

struct FaultResult {
  std::optional<std::string> violation;
  /// How often each fault, outcome and event occurred.
  std::map<std::string, std::uint64_t> counts;
  /// The longest time for which a sender heard no outcome after the world had healed.
  Duration max_stall{};
};

/// In the seeds from this one on, gateway 0 is reverted with its memory. So it is in 8 of each 100
/// lower seeds.
inline constexpr std::uint64_t kFirstRevertSeed = 1'000'000'000'000;
/// In each million seeds, those from this one on have messages with Priority::high. So do 8 of each
/// 100 others.
inline constexpr std::uint64_t kFirstPrioritySeed = 800'000;

/// Draws a world, injects faults, heals it and requires all work to finish. The result depends
/// only on `seed`.
FaultResult simulate_faults(std::uint64_t seed, TraceLevel trace_level = TraceLevel::none);

}  // namespace pullwire::sim
