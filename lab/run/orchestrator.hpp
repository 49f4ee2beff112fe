// Starts, watches and stops the processes of one run.
#pragma once

#include "lab/load/run_control.hpp"
#include "lab/run/competing_flow.hpp"
#include "lab/run/database_events.hpp"
#include "lab/run/node_set.hpp"

namespace pullwire::lab {

/// Makes SIGINT, SIGTERM and SIGHUP wait until an Orchestrator handles them.
void block_termination_signals();

class Orchestrator {
 public:
  /// `scenario` is dilated and `options.launch` is complete. Children log to `log_descriptor`.
  Orchestrator(const Scenario& scenario, RunOptions options, RunControl control, int log_descriptor,
               RunMetadata& metadata);

  /// Starts the network and every process, and waits until they are ready.
  Status start_processes();
  /// Runs from t=0 until every message has an outcome or the drain timeout has passed, then stops
  /// every process. A failure or an interrupt becomes one of the metadata's `invalid_reasons`.
  void run_load();

 private:
  Status start_nodes(std::vector<Node>& nodes, const std::function<bool()>& are_ready);
  Status start_competing_flows(Instant origin);
  Status watch_load(Instant origin, DatabaseEvents& database_events);
  void print_progress(Duration time) const;
  void record_failure(const Status& status);

  const Scenario& scenario_;
  RunOptions options_;
  RunControl control_;
  int log_descriptor_;
  RunMetadata& metadata_;
  std::optional<EmulatedNetwork> network_;
  /// Null unless the store is PostgreSQL.
  std::unique_ptr<PostgresCluster> database_;
  NodeSet nodes_;
  std::vector<CompetingFlow> competing_flows_;
};

}  // namespace pullwire::lab
