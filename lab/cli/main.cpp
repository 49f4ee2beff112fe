#include <CLI/CLI.hpp>

#include "lab/cli/calibrate_command.hpp"
#include "lab/cli/run_command.hpp"
#include "lab/load/commands.hpp"
#include "lab/networks/networks_command.hpp"
#include "lab/report/check_command.hpp"
#include "lab/sim/commands.hpp"

int main(int argc, char** argv) {
  CLI::App app("Runs pullwire and its peers through scenarios and checks every message.",
               "pullwire-lab");
  app.require_subcommand(1);
  int exit_status = 0;
  pullwire::lab::add_run_command(app, exit_status);
  pullwire::sim::add_simulator_commands(app, exit_status);
  pullwire::networks::add_networks_command(app, exit_status);
  pullwire::lab::add_check_command(app, exit_status);
  pullwire::lab::add_calibrate_command(app, exit_status);
  pullwire::lab::add_load_commands(app, exit_status);
  CLI11_PARSE(app, argc, argv);
  return exit_status;
}
