#include "lab/sim/commands.hpp"

#include <fmt/core.h>

#include "lab/report/report.hpp"
#include "lab/sim/fault_simulation.hpp"
#include "lab/sim/scenario_simulation.hpp"
#include "lab/sim/seed_runner.hpp"

namespace pullwire::sim {
namespace {

struct SimulateArguments {
  std::string scenario_path;
  std::string output_directory;
  std::vector<std::string> overrides;
  std::string transport;
  double time_dilation = 1;
  SimulationOptions options;
};

Result<lab::Verdict> simulate_file(const SimulateArguments& arguments) {
  const auto scenario = lab::load_scenario(arguments.scenario_path, arguments.overrides);
  if (!scenario) {
    return scenario.error();
  }
  SimulationResult result =
      simulate_scenario(lab::dilate_time(*scenario, arguments.time_dilation), arguments.options);
  result.metadata.notes = arguments.overrides;
  return lab::write_report(*scenario, result.metadata, std::move(result.records),
                           arguments.output_directory);
}

void add_trace_option(CLI::App& command, TraceLevel& level) {
  command.add_flag_callback(
      "--trace", [&level] { level = TraceLevel::applications; }, "Print what the applications see");
  command.add_flag_callback(
      "--trace-packets", [&level] { level = TraceLevel::packets; },
      "Print every packet's frames, too");
}

void add_hostile_options(CLI::App& command, std::optional<HostileOptions>& options) {
  CLI::Option* abuse =
      command
          .add_option_function<std::string>(
              "--hostile",
              [&options](const std::string& name) { options = {get_abuses_by_name().at(name)}; },
              "Add an authenticated sender that abuses the protocol in this way")
          ->check(CLI::IsMember(get_abuses_by_name()));
  command
      .add_option_function<std::uint32_t>(
          "--hostile-sessions",
          [&options](std::uint32_t count) {
            if (options) {
              options->session_count = count;
            }
          },
          "Its number of sessions; the default is 1")
      ->check(CLI::Range(1, 1024))
      ->needs(abuse);
}

void add_simulate_command(CLI::App& app, int& exit_status) {
  const auto arguments = std::make_shared<SimulateArguments>();
  DeploymentOptions& deployment = arguments->options.deployment;
  CLI::App* command =
      app.add_subcommand("simulate", "Run a scenario on the protocol core in virtual time");
  command->add_option("FILE", arguments->scenario_path, "The scenario")->required();
  command->add_option("--output", arguments->output_directory, "Receives the four output files")
      ->required();
  command->add_option("--set", arguments->overrides, "KEY=VALUE overrides a scenario key")
      ->allow_extra_args(false);
  command->add_option("--transport", arguments->transport, "The TCP peers need `run`")
      ->check(CLI::IsMember({"pullwire"}));
  command
      ->add_option_function<double>(
          "--sync-ms",
          [arguments](double milliseconds) {
            // A commit has one delay before it and one after it.
            const Duration delay = from_seconds(milliseconds / 1000) / 2;
            arguments->options.host_model.disk_delay = {delay, delay};
          },
          "The duration of each commit to an outbox; the default is 0.4 to 1.2")
      ->check(CLI::Range(0.01, 10'000.0));
  command->add_option("--time-dilation", arguments->time_dilation, "Run this many times slower")
      ->check(CLI::Range(1.0, 100.0));
  command->add_option("--io-threads", deployment.shard_count, "Shards of each receiver")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  command->add_option("--socket-buffer", deployment.socket_buffer, "Bytes, over all shards")
      ->capture_default_str();
  command->add_option("--standing-credit", deployment.standing_credit,
                      "Bytes; ReceiverOptions::standing_credit");
  command
      ->add_option_function<std::uint32_t>(
          "--packet-cost",
          [&model = arguments->options.host_model](std::uint32_t nanoseconds) {
            model.packet_cost = Duration(nanoseconds);
          },
          "Nanoseconds that an I/O thread needs per received packet; default 0")
      ->check(CLI::Range(0, 10'000'000));
  command->add_flag("--ipv6", deployment.uses_ipv6, "Use IPv6 addresses");
  add_hostile_options(*command, arguments->options.hostile_sender);
  add_trace_option(*command, arguments->options.trace_level);
  command->callback([arguments, &exit_status] {
    const Result<lab::Verdict> verdict = simulate_file(*arguments);
    if (verdict) {
      fmt::print("{}", verdict->text);
    } else {
      fmt::print(stderr, "error: {}\n", verdict.error().message);
    }
    exit_status = verdict ? verdict->get_exit_status() : 2;
  });
}

struct FaultArguments {
  SeedRange range;
  std::optional<std::uint64_t> seed;
  TraceLevel trace_level = TraceLevel::none;
};

void add_faults_command(CLI::App& app, int& exit_status) {
  const auto arguments = std::make_shared<FaultArguments>();
  SeedRange& range = arguments->range;
  CLI::App* command = app.add_subcommand(
      "faults", "Check the guarantees in small simulated worlds with random faults");
  command->option_defaults()->always_capture_default();
  command->add_option("--first-seed", range.first_seed, "The first seed of the range");
  command->add_option("--count", range.seed_count, "The number of seeds");
  command->add_option("--jobs", range.job_count, "Seeds that run at once")
      ->check(CLI::Range(1, 512));
  command->add_option("--max-failures", range.max_failure_count, "Stop after this many")
      ->check(CLI::PositiveNumber);
  CLI::Option* seed =
      command->add_option("--seed", arguments->seed, "Replay one seed in this process");
  add_trace_option(*command, arguments->trace_level);
  command->get_option("--trace")->needs(seed);
  command->get_option("--trace-packets")->needs(seed);
  command->callback([arguments, &exit_status] {
    if (!arguments->seed) {
      exit_status = run_seeds(arguments->range) == 0 ? 0 : 1;
      return;
    }
    const FaultResult result = simulate_faults(*arguments->seed, arguments->trace_level);
    fmt::print("seed {}: {}\n", *arguments->seed, result.violation.value_or("no violation"));
    exit_status = result.violation ? 1 : 0;
  });
}

}  // namespace

void add_simulator_commands(CLI::App& app, int& exit_status) {
  add_simulate_command(app, exit_status);
  add_faults_command(app, exit_status);
}

}  // namespace pullwire::sim
