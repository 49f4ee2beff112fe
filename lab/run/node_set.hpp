// The gateway and aggregator processes of a run.
#pragma once

#include "lab/run/child_process.hpp"
#include "lab/run/run.hpp"

namespace pullwire::lab {

/// One gateway or aggregator process, over all its restarts.
struct Node {
  std::string name;
  std::vector<std::string> arguments;
  ProcessEnvironment environment;
  /// The transport's state, which a kill event keeps, restores or deletes.
  std::filesystem::path state_directory;
  ChildProcess process;
  /// The number of kill and stop events in effect. A member that is not added yet has one.
  std::uint32_t kill_count = 0;
  std::uint32_t pause_count = 0;
  /// A stop event has sent SIGTERM, and the process has not been reaped.
  bool is_closing = false;

  Status start_process();
  /// Starts the process unless an event is in effect or the previous process is still closing.
  Status restart_if_due();
};

struct NodeSet {
  /// Every primary in index order, then every standby.
  std::vector<Node> aggregators;
  /// Indexed by gateway only if each process has one.
  std::vector<Node> gateways;
};

/// Returns nodes that are not started yet. `options.launch` is complete. `shard_count` is the
/// emulator's.
NodeSet make_nodes(const Scenario& scenario, const RunOptions& options, std::uint32_t shard_count,
                   const ProcessEnvironment& aggregator_environment,
                   const ProcessEnvironment& gateway_environment);

/// Restarts each process that has closed after the end of its stop event. Fails if a close fails,
/// or if a process has ended that no event has killed or stopped.
Status check_nodes_running(std::vector<Node>& nodes);

/// Sends SIGTERM and waits. Fails if a process does not exit with status 0.
Status stop_nodes(std::vector<Node>& nodes);

}  // namespace pullwire::lab
