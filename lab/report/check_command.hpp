// `pullwire-lab check`: judges record files that were gathered from one or several machines.
#pragma once

#include <CLI/CLI.hpp>

namespace pullwire::lab {

/// Adds the subcommand to `app`. When it runs, it sets `exit_status`.
void add_check_command(CLI::App& app, int& exit_status);

}  // namespace pullwire::lab
