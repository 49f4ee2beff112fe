// The subcommands `simulate` and `faults` of `pullwire-lab`.
#pragma once

#include <CLI/CLI.hpp>

namespace pullwire::sim {

/// A subcommand runs during parsing and stores its result in `exit_status`.
void add_simulator_commands(CLI::App& app, int& exit_status);

}  // namespace pullwire::sim
