// `pullwire-lab networks`.
#pragma once

#include <CLI/CLI.hpp>

namespace pullwire::networks {

void add_networks_command(CLI::App& app, int& exit_status);

}  // namespace pullwire::networks
