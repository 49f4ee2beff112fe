// `pullwire-lab run`: a scenario on real sockets.
#pragma once

#include "lab/load/launch.hpp"
#include "lab/report/report.hpp"

namespace pullwire::lab {

struct RunOptions {
  /// `run_directory` is ignored. `state_directory` defaults to `output_directory`; the run works in
  /// a new subdirectory of it and removes that.
  CommonLaunch launch;
  std::filesystem::path output_directory;
  /// Uses the loopback interface and no emulated links.
  bool is_direct = false;
  /// Replaces `launch.load_scale` with what the machine's CPUs can hold.
  bool scale_to_cores = false;
  std::uint32_t gateways_per_process = 1;
  /// 0 derives it from the load and the CPUs.
  std::uint32_t emulator_shards = 0;
  std::uint32_t io_threads = 0;
  std::optional<std::uint64_t> standing_credit;
  /// Gateways that also run a bulk TCP flow through their path 0.
  std::vector<std::uint32_t> competing_gateways;
  std::string competing_congestion_control = "cubic";
};

/// Runs the scenario, showing progress on standard error, and writes the output files. The calling
/// process has one thread, is the `pullwire-lab` program, and ends up in another namespace.
/// SIGINT, SIGTERM and SIGHUP end the run early.
Result<Verdict> run_scenario(const RunOptions& options);

}  // namespace pullwire::lab
