// Draws small worlds with their network faults.
#pragma once

#include "lab/sim/world.hpp"

namespace pullwire::sim {

/// Faults are injected during `[0, scenario.duration)`. Afterwards each gateway has at least one
/// working path, and the others may stay cut.
/// Every seed from this one up to kFirstRevertSeed has lanes.
inline constexpr std::uint64_t kFirstLaneSeed = 500'000'000'000;
/// Returns whether the gateways of the world use one group with lanes.
bool has_lanes(std::uint64_t seed);
bool has_priorities(std::uint64_t seed);

WorldConfig draw_world_config(std::uint64_t seed);

/// Loads that cost too much time for every seed. Of each 1,000 seeds, ten have either.
enum class WorldVariant : std::uint8_t {
  none,
  /// When the faults end, a gateway with the default send buffer sends a burst that gets replies.
  reply_backlog,
  /// Until the faults end, a call of a disk takes up to 1 s, and a burst waits for it.
  slow_syncs,
};
WorldVariant get_world_variant(std::uint64_t seed);

/// Returns a time for which a fault lasts: from much less to more than every protocol timeout.
Duration draw_fault_length(SeededSource& random, const lab::Scenario& scenario);

}  // namespace pullwire::sim
