// The subcommands `gateway`, `aggregator` and `credentials` of `pullwire-lab`.
#pragma once

#include <CLI/CLI.hpp>

namespace pullwire::lab {

/// A subcommand runs during parsing and stores its result in `exit_status`.
void add_load_commands(CLI::App& app, int& exit_status);

}  // namespace pullwire::lab
