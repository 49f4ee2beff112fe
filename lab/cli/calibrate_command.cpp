#include "lab/cli/calibrate_command.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "lab/run/calibration.hpp"

namespace pullwire::lab {
namespace {

struct CalibrateOptions {
  std::filesystem::path scenario_path;
  std::vector<std::string> overrides;
};

int run_calibration(const CalibrateOptions& options) {
  const Result<Scenario> scenario = load_scenario(options.scenario_path, options.overrides);
  const Result<Calibration> measured = scenario ? calibrate_path(*scenario) : scenario.error();
  if (!measured) {
    fmt::print(stderr, "pullwire-lab: {}\n", measured.error().message);
    return 2;
  }
  const PathSpec& path = scenario->gateways[0].paths[0];
  const auto print_row = [](std::string_view key, double configured, double value) {
    fmt::print("{:<14}{:>12.4g}{:>12.4g}\n", key, configured, value);
  };
  fmt::print("{:<14}{:>12}{:>12}\n", "key", "configured", "measured");
  print_row("min_rtt_ms", to_seconds(path.rtt) * 1e3, to_seconds(measured->min_rtt) * 1e3);
  print_row("median_rtt_ms", to_seconds(path.rtt) * 1e3, to_seconds(measured->median_rtt) * 1e3);
  print_row("loss", path.loss, measured->loss);
  print_row("loss_burst", path.loss_burst, measured->loss_burst);
  print_row("mbit", path.up_bits_per_second / 1e6, measured->bits_per_second / 1e6);
  return 0;
}

}  // namespace

void add_calibrate_command(CLI::App& app, int& exit_status) {
  CLI::App* command =
      app.add_subcommand("calibrate", "Measure gateway 0's path 0 through the emulator with UDP");
  const auto options = std::make_shared<CalibrateOptions>();
  command->add_option("file", options->scenario_path, "The scenario")->required();
  command->add_option("--set", options->overrides, "Override a key")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command->callback([options, &exit_status] { exit_status = run_calibration(*options); });
}

}  // namespace pullwire::lab
