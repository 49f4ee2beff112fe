#include "lab/report/check_command.hpp"

#include <fmt/format.h>

#include <set>

#include "lab/load/workload.hpp"
#include "lab/record/record_file.hpp"
#include "lab/report/report.hpp"

namespace pullwire::lab {
namespace {

struct CheckOptions {
  std::string scenario_path;
  std::string record_directory;
  std::string output_directory;
  std::vector<std::string> overrides;
  std::string transport = "pullwire";
  double time_dilation = 1;
  double clock_uncertainty_ms = 0;
  std::vector<std::tuple<std::uint32_t, double, double>> copy_losses;
  std::set<std::uint32_t> excluded_gateways;
};

RunMetadata make_metadata(const CheckOptions& options) {
  RunMetadata metadata{
      .transport = options.transport,
      .direct = true,
      .time_dilation = options.time_dilation,
      .clock_uncertainty_ns = from_seconds(options.clock_uncertainty_ms / 1e3).count(),
      .notes = options.overrides};
  for (const auto& [gateway, accepted_from_s, killed_s] : options.copy_losses) {
    metadata.copy_losses.push_back(
        {gateway, from_seconds(accepted_from_s).count(), from_seconds(killed_s).count()});
  }
  if (!options.excluded_gateways.empty()) {
    metadata.notes.push_back(
        fmt::format("{} gateways are excluded from the check", options.excluded_gateways.size()));
  }
  if (options.clock_uncertainty_ms > 0) {
    metadata.notes.push_back(
        fmt::format("the clocks may differ by {:g} ms", options.clock_uncertainty_ms));
  }
  return metadata;
}

/// Returns the gateways whose send records do not end where the scenario's workload does. The
/// checker cannot tell a gateway whose files are missing from one that had nothing to send.
std::set<std::uint32_t> find_incomplete_gateways(const Scenario& scenario, const Records& records) {
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::size_t> recorded_counts;
  for (const SendRecord& send : records.sends) {
    std::size_t& count = recorded_counts[{send.key.gateway, send.key.aggregator}];
    count = std::max(count, std::size_t{send.key.index} + 1);
  }
  const Workload workload(scenario);
  std::set<std::uint32_t> gateways;
  for (std::uint32_t gateway = 0; gateway < scenario.gateways.size(); ++gateway) {
    for (std::uint32_t aggregator = 0; aggregator < scenario.count_flows(); ++aggregator) {
      if (recorded_counts[{gateway, aggregator}] !=
          workload.generate_messages(gateway, aggregator).size()) {
        gateways.insert(gateway);
      }
    }
  }
  return gateways;
}

Result<Verdict> check_directory(const CheckOptions& options) {
  const auto scenario = load_scenario(options.scenario_path, options.overrides);
  if (!scenario) {
    return scenario.error();
  }
  auto records = read_records(options.record_directory);
  if (!records) {
    return records.error();
  }
  const auto is_excluded = [&](const auto& record) {
    return options.excluded_gateways.contains(record.key.gateway);
  };
  std::erase_if(records->sends, is_excluded);
  std::erase_if(records->receives, is_excluded);
  std::erase_if(records->ledger_counts, [&](const LedgerCount& count) {
    return count.row_count > 0 && is_excluded(count);
  });
  RunMetadata metadata = make_metadata(options);
  auto incomplete = find_incomplete_gateways(*scenario, *records);
  std::erase_if(incomplete,
                [&](std::uint32_t gateway) { return options.excluded_gateways.contains(gateway); });
  if (!incomplete.empty()) {
    metadata.invalid_reasons.push_back(fmt::format(
        "the records of {} gateways, the first being {}, do not match the scenario's load",
        incomplete.size(), *incomplete.begin()));
  }
  return write_report(*scenario, metadata, *std::move(records), options.output_directory);
}

}  // namespace

void add_check_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<CheckOptions>();
  CLI::App* command =
      app.add_subcommand("check", "Check record files gathered from one or several machines");
  command->add_option("FILE", options->scenario_path, "The scenario of the run")->required();
  command->add_option("--records", options->record_directory, "Holds the *.records files")
      ->required();
  command->add_option("--output", options->output_directory, "Receives the four output files")
      ->required();
  command->add_option("--set", options->overrides, "KEY=VALUE, as given to the run")
      ->allow_extra_args(false);
  command->add_option("--transport", options->transport, "The transport's name in the report");
  command->add_option("--time-dilation", options->time_dilation, "As given to the run")
      ->check(CLI::PositiveNumber);
  command
      ->add_option("--clock-uncertainty-ms", options->clock_uncertainty_ms,
                   "The largest difference between two machines' clocks")
      ->check(CLI::NonNegativeNumber);
  command->add_option("--copy-loss", options->copy_losses,
                      "GATEWAY FROM_S UNTIL_S: a fault destroyed what it accepted in that time");
  command->add_option("--exclude-gateway", options->excluded_gateways,
                      "Gateways whose records were lost with their machine");
  command->callback([options, &exit_status] {
    const auto verdict = check_directory(*options);
    if (verdict) {
      fmt::print("{}", verdict->text);
    } else {
      fmt::print(stderr, "error: {}\n", verdict.error().message);
    }
    exit_status = verdict ? verdict->get_exit_status() : 2;
  });
}

}  // namespace pullwire::lab
