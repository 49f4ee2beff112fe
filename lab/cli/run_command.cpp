#include "lab/cli/run_command.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "lab/run/run.hpp"

namespace pullwire::lab {
namespace {

constexpr int kErrorStatus = 2;

void add_scenario_options(CLI::App& command, RunOptions& options) {
  command.add_option("file", options.launch.scenario_path, "The scenario")->required();
  command.add_option("--output", options.output_directory, "Directory for the results")->required();
  command
      .add_option_function<std::string>(
          "--transport",
          [&options](const std::string& name) {
            options.launch.transport = *parse_transport(name);
          },
          "The transport under test; default pullwire")
      ->check(
          CLI::IsMember(std::vector<std::string>(kTransportNames.begin(), kTransportNames.end())));
  command.add_option("--set", options.launch.overrides, "Override a key, as in load.ordered=false")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command
      .add_option("--time-dilation", options.launch.time_dilation,
                  "Run this many times slower; the results are converted back")
      ->check(CLI::Range(1.0, 1000.0));
  command.add_flag("--scale-to-cores", options.scale_to_cores,
                   "Lower the message rate to what this machine's CPUs hold");
}

void add_deployment_options(CLI::App& command, RunOptions& options) {
  CLI::Option* direct =
      command.add_flag("--direct", options.is_direct, "Use loopback and no emulated links");
  command.add_option("--gateways-per-process", options.gateways_per_process, "Default 1")
      ->check(CLI::Range(1, 100'000));
  command
      .add_option("--emulator-shards", options.emulator_shards,
                  "Busy-poll on 2N+1 CPUs; default: from the load and the CPU count")
      ->check(CLI::Range(1, 64))
      ->excludes(direct);
  command.add_option("--io-threads", options.io_threads, "I/O threads of each aggregator");
  command.add_option("--standing-credit", options.standing_credit,
                     "pullwire's total standing credit, in bytes");
  command.add_option("--state-directory", options.launch.state_directory,
                     "Where durable state lives during the run; default: the output directory");
  command
      .add_option("--competing-flow", options.competing_gateways,
                  "Run a bulk TCP flow through path 0 of this gateway; repeatable")
      ->type_name("GATEWAY")
      ->allow_extra_args(false)
      ->excludes(direct);
  command
      .add_option("--competing-algorithm", options.competing_congestion_control,
                  "Congestion control of those flows; default cubic")
      ->check(CLI::IsMember({"cubic", "bbr", "reno"}));
  command.add_flag("--verbose", options.launch.verbose, "Log pullwire's events to processes.log");
}

}  // namespace

void add_run_command(CLI::App& app, int& exit_status) {
  CLI::App* command = app.add_subcommand("run", "Run a scenario on real sockets and check it");
  const auto options = std::make_shared<RunOptions>();
  add_scenario_options(*command, *options);
  add_deployment_options(*command, *options);
  command->callback([options, &exit_status] {
    const Result<Verdict> verdict = run_scenario(*options);
    if (verdict) {
      fmt::print("{}", verdict->text);
      exit_status = verdict->get_exit_status();
    } else {
      fmt::print(stderr, "pullwire-lab: {}\n", verdict.error().message);
      exit_status = kErrorStatus;
    }
  });
}

}  // namespace pullwire::lab
