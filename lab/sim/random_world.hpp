// Draws small worlds with their network faults.
#pragma once

#include "lab/sim/world.hpp"

namespace pullwire::sim {

/// Faults are injected during `[0, scenario.duration)`. Afterwards each gateway has at least one
/// working path, and the others may stay cut.
WorldConfig draw_world_config(std::uint64_t seed);

/// Returns a time for which a fault lasts: from much less to more than every protocol timeout.
Duration draw_fault_length(SeededSource& random, const lab::Scenario& scenario);

}  // namespace pullwire::sim
