// Runs a scenario on the protocol core in virtual time.
#pragma once

#include "lab/record/records.hpp"
#include "lab/record/run_metadata.hpp"
#include "lab/sim/host_configs.hpp"

namespace pullwire::sim {

struct SimulationOptions {
  DeploymentOptions deployment;
  HostModel host_model;
  /// Any tracing prints each receiver's statistics once per timeline interval.
  TraceLevel trace_level = TraceLevel::none;
};

struct SimulationResult {
  lab::Records records;
  /// A broken invariant of the budget is one of `invalid_reasons`.
  lab::RunMetadata metadata;
};

/// The result depends only on the arguments.
SimulationResult simulate_scenario(const lab::Scenario& scenario,
                                   const SimulationOptions& options = {});

}  // namespace pullwire::sim
