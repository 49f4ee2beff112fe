// Runs a scenario on the protocol core in virtual time.
#pragma once

#include "lab/record/records.hpp"
#include "lab/record/run_metadata.hpp"
#include "lab/sim/hostile_host.hpp"

namespace pullwire::sim {

struct SimulationOptions {
  DeploymentOptions deployment;
  HostModel host_model;
  /// Adds a gateway that abuses the protocol. It completes no message, so no record is its own.
  std::optional<HostileOptions> hostile_sender;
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
