// One seed in which a gateway's configuration changes at random between its starts.
#pragma once

#include "lab/sim/fault_simulation.hpp"

namespace pullwire::sim {

/// The seeds from this one on change the configuration. So do 5 of each 100 from 10^8 on.
inline constexpr std::uint64_t kFirstConfigurationSeed = 2'000'000'000'000;

bool has_configuration_changes(std::uint64_t seed);

/// Each start draws its groups, their members and lanes, its direct connections and their order.
/// Between starts the outbox may get a name, be restored or wiped, or be copied to a second
/// gateway. Members are killed and stalled, so that most changes meet pending messages.
FaultResult simulate_configurations(std::uint64_t seed, TraceLevel trace_level);

}  // namespace pullwire::sim
