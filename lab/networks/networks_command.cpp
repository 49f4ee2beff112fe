#include "lab/networks/networks_command.hpp"

#include <fmt/core.h>

#include <cstring>
#include <fstream>

#include "lab/networks/judge.hpp"
#include "lab/networks/random_network.hpp"
#include "lab/networks/shrink.hpp"
#include "lab/sim/process_pool.hpp"

namespace pullwire::networks {
namespace {

struct Arguments {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 100;
  std::uint32_t job_count = 1;
  double max_packet_count = 60'000;
  std::filesystem::path output_directory;
  bool shrinks = false;
  bool prints_all = false;
  std::string scenario_path;
  std::vector<std::string> overrides;
};

/// Counts, for each criterion, the networks that failed it and those that an exclusion excused.
class Totals {
 public:
  void add_judgement(const Judgement& judgement) {
    for (std::size_t index = 0; index < kCriterionNames.size(); ++index) {
      const Score& score = judgement.scores[index];
      if (score.exceeds_limit()) {
        ++(score.is_excluded ? excluded_counts_ : failure_counts_)[index];
      }
    }
    failed_network_count_ += judgement.find_failure() ? 1 : 0;
  }

  /// Returns the exit status.
  int print_totals(std::uint64_t network_count) const {
    fmt::print("{:<12}{:>8}{:>10}\n", "criterion", "failed", "excluded");
    for (std::size_t index = 0; index < kCriterionNames.size(); ++index) {
      fmt::print("{:<12}{:>8}{:>10}\n", kCriterionNames[index], failure_counts_[index],
                 excluded_counts_[index]);
    }
    fmt::print("{} of {} simulated networks failed\n", failed_network_count_, network_count);
    return failed_network_count_ == 0 ? 0 : 1;
  }

 private:
  std::array<std::uint64_t, kCriterionNames.size()> failure_counts_{};
  std::array<std::uint64_t, kCriterionNames.size()> excluded_counts_{};
  std::uint64_t failed_network_count_ = 0;
};

void write_network(const Arguments& arguments, const toml::table& network, std::string_view suffix,
                   const std::string& comment) {
  if (arguments.output_directory.empty()) {
    return;
  }
  const auto path =
      arguments.output_directory / fmt::format("{}{}.toml", network["name"].value_or(""), suffix);
  if (!(std::ofstream(path) << "# " << comment << '\n' << format_network(network) << std::flush)) {
    fmt::print(stderr, "error: cannot write {}\n", path.string());
  }
}

/// Returns the bytes of the judgement.
std::string run_network(const Arguments& arguments, std::uint64_t seed) {
  const toml::table network = draw_network(seed, arguments.max_packet_count);
  const Judgement judgement = simulate_and_judge(*parse_network(network));
  if (const auto failure = judgement.find_failure(); failure && arguments.shrinks) {
    Judgement last = judgement;
    const toml::table small = shrink_network(network, [&](const lab::Scenario& scenario) {
      const Judgement candidate = simulate_and_judge(scenario);
      last = candidate[*failure].has_failed() ? candidate : last;
      return candidate[*failure].has_failed();
    });
    write_network(arguments, small, "-small", last.format_scores(false));
  }
  const auto bytes = std::bit_cast<std::array<char, sizeof(Judgement)>>(judgement);
  return {bytes.begin(), bytes.end()};
}

int run_networks(const Arguments& arguments) {
  std::error_code error;
  if (!arguments.output_directory.empty() &&
      (std::filesystem::create_directories(arguments.output_directory, error), error)) {
    fmt::print(stderr, "error: cannot create {}: {}\n", arguments.output_directory.string(),
               error.message());
    return 2;
  }
  Totals totals;
  const auto handle_result = [&](std::uint64_t seed, const Result<std::string>& bytes) {
    Judgement judgement;
    if (bytes) {
      std::memcpy(&judgement, bytes->data(), sizeof(judgement));
    } else {
      judgement[Criterion::collapse] = {1, 0};
    }
    totals.add_judgement(judgement);
    if (judgement.find_failure() || arguments.prints_all) {
      const std::string text =
          bytes ? judgement.format_scores(arguments.prints_all) : bytes.error().message;
      fmt::print("seed {}: {}\n", seed, text);
      write_network(arguments, draw_network(seed, arguments.max_packet_count), "", text);
    }
    return true;
  };
  const sim::ProcessPool pool{
      .job_count = arguments.job_count,
      .cpu_limit_seconds = arguments.shrinks ? 3600U : 120U,
      .run_task = [&](std::uint64_t seed) { return run_network(arguments, seed); },
      .handle_result = handle_result};
  return totals.print_totals(pool.run_tasks(arguments.first_seed, arguments.seed_count));
}

int judge_file(const Arguments& arguments) {
  const auto scenario = lab::load_scenario(arguments.scenario_path, arguments.overrides);
  if (!scenario) {
    fmt::print(stderr, "error: {}\n", scenario.error().message);
    return 2;
  }
  const Judgement judgement = simulate_and_judge(*scenario);
  fmt::print("{}\n", judgement.format_scores(true));
  return judgement.find_failure() ? 1 : 0;
}

}  // namespace

void add_networks_command(CLI::App& app, int& exit_status) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand(
      "networks", "Judge congestion control on simulated random networks whose load fits");
  command->option_defaults()->always_capture_default();
  command->add_option("--first-seed", arguments->first_seed, "The first seed of the range")
      ->check(CLI::Range(std::uint64_t{0}, std::uint64_t{1} << 60U));
  command->add_option("--count", arguments->seed_count, "The number of networks");
  command->add_option("--jobs", arguments->job_count, "Networks that run at once")
      ->check(CLI::Range(1, 512));
  command
      ->add_option("--max-packets", arguments->max_packet_count,
                   "Bounds the load of a network, and with it the cost of a run")
      ->check(CLI::Range(1e4, 1e8));
  CLI::Option* output = command->add_option("--output", arguments->output_directory,
                                            "Receives a scenario file for each printed network");
  command->add_flag("--shrink", arguments->shrinks, "Also write a small version of each failure")
      ->needs(output);
  command->add_flag("--all", arguments->prints_all, "Print every score of every network");
  CLI::Option* file =
      command->add_option("FILE", arguments->scenario_path, "Judge this scenario instead");
  command->add_option("--set", arguments->overrides, "KEY=VALUE overrides a scenario key")
      ->allow_extra_args(false)
      ->needs(file);
  command->callback([arguments, &exit_status] {
    exit_status =
        arguments->scenario_path.empty() ? run_networks(*arguments) : judge_file(*arguments);
  });
}

}  // namespace pullwire::networks
