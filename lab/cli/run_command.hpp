// The `run` subcommand.
#pragma once

#include <CLI/App.hpp>

namespace pullwire::lab {

/// The command stores its result in `exit_status` when `app` has parsed it.
void add_run_command(CLI::App& app, int& exit_status);

}  // namespace pullwire::lab
