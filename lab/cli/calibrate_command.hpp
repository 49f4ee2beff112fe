// The `calibrate` subcommand.
#pragma once

#include <CLI/App.hpp>

namespace pullwire::lab {

/// The command stores its result in `exit_status` when `app` has parsed it.
void add_calibrate_command(CLI::App& app, int& exit_status);

}  // namespace pullwire::lab
