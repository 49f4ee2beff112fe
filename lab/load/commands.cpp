#include "lab/load/commands.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <csignal>

#include "lab/load/identities.hpp"
#include "lab/load/programs.hpp"

namespace pullwire::lab {
namespace {

int report_status(const Status& status) {
  if (!status) {
    fmt::print(stderr, "error: {}\n", status.error().message);
  }
  return status ? 0 : 1;
}

/// Raises the descriptor limit and blocks SIGINT and SIGTERM, which the result then waits for.
/// Call it before any thread starts.
StopWaiter prepare_process() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return [signals](Duration timeout) {
    const timespec interval{timeout / 1s, (timeout % 1s).count()};
    return sigtimedwait(&signals, nullptr, &interval) > 0;
  };
}

void add_scenario_options(CLI::App& command, CommonLaunch& launch) {
  command.add_option("scenario", launch.scenario_path, "Scenario file")->required();
  command.add_option("--set", launch.overrides, "Override a key, as KEY=VALUE")
      ->allow_extra_args(false);
  command
      .add_option("--run-directory", launch.run_directory,
                  "Directory of the credentials and the records")
      ->required();
}

void add_process_options(CLI::App& command, CommonLaunch& launch) {
  add_scenario_options(command, launch);
  command
      .add_option_function<std::string>(
          "--transport",
          [&launch](const std::string& name) { launch.transport = *parse_transport(name); },
          "Transport (default: pullwire)")
      ->check(
          CLI::IsMember(std::vector<std::string>(kTransportNames.begin(), kTransportNames.end())));
  command.add_option("--time-dilation", launch.time_dilation, "Run this many times slower")
      ->check(CLI::PositiveNumber);
  command.add_option("--load-scale", launch.load_scale, "Multiply the Poisson rates")
      ->check(CLI::PositiveNumber);
  command.add_option("--database", launch.database,
                     "The libpq connection string for store = \"postgres\"");
  command.add_option("--state-directory", launch.state_directory,
                     "Directory of the outboxes and receipt stores");
  command
      .add_option("--start-time", launch.start_time,
                  "t=0 in Unix seconds; required unless `run` starts the process")
      ->check(CLI::Range(0.0, 9e9));
  command.add_flag("--verbose", launch.verbose, "Log pullwire's informational messages too");
}

void add_gateway_command(CLI::App& app, int& exit_status) {
  auto launch = std::make_shared<GatewayLaunch>();
  launch->emulated = false;
  CLI::App& command = *app.add_subcommand("gateway", "Run gateways of a scenario in this process");
  add_process_options(command, launch->common);
  command.add_option("--index", launch->first_gateway, "Index of the first gateway");
  command.add_option("--count", launch->gateway_count, "Number of gateways (default: 1)");
  command.add_option("--uplink", launch->uplinks, "Local address of each path")
      ->allow_extra_args(false);
  command.add_option("--aggregator", launch->aggregators, "ADDRESS:PORT of each aggregator")
      ->allow_extra_args(false)
      ->required();
  command.add_option("--standby", launch->standbys, "ADDRESS:PORT of each standby")
      ->allow_extra_args(false);
  command.add_flag("--emulated", launch->emulated,
                   "Tell the TCP peers the rate and MTU of the scenario's paths");
  command.callback([launch, &exit_status] {
    exit_status = report_status(run_gateways(*launch, prepare_process()));
  });
}

void add_aggregator_command(CLI::App& app, int& exit_status) {
  auto launch = std::make_shared<AggregatorLaunch>();
  CLI::App& command =
      *app.add_subcommand("aggregator", "Run one aggregator of a scenario in this process");
  add_process_options(command, launch->common);
  command.add_option("--index", launch->aggregator, "Index of the aggregator");
  command.add_flag("--standby", launch->is_standby, "Run the aggregator's standby");
  command.add_option("--listen", launch->listen, "ADDRESS:PORT to listen on")->required();
  command.add_option("--io-threads", launch->io_threads, "I/O threads; 0 is the default")
      ->check(CLI::Range(0, 64));
  command.add_option("--standing-credit", launch->standing_credit,
                     "pullwire's standing credit in bytes");
  command.callback([launch, &exit_status] {
    exit_status = report_status(run_aggregator(*launch, prepare_process()));
  });
}

void add_credentials_command(CLI::App& app, int& exit_status) {
  auto launch = std::make_shared<CommonLaunch>();
  CLI::App& command = *app.add_subcommand(
      "credentials", "Write the certificates that `gateway` and `aggregator` need");
  add_scenario_options(command, *launch);
  command.callback([launch, &exit_status] {
    const auto scenario = load_launch_scenario(*launch);
    exit_status = report_status(scenario ? write_credentials(launch->run_directory, *scenario)
                                         : scenario.error());
  });
}

}  // namespace

void add_load_commands(CLI::App& app, int& exit_status) {
  add_gateway_command(app, exit_status);
  add_aggregator_command(app, exit_status);
  add_credentials_command(app, exit_status);
}

}  // namespace pullwire::lab
