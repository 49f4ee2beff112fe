#include "lab/sim/seed_runner.hpp"

#include <nlohmann/json.hpp>

#include "lab/sim/fault_simulation.hpp"
#include "lab/sim/process_pool.hpp"

namespace pullwire::sim {
namespace {

constexpr Duration kReportedStall = 20s;

std::string run_seed(std::uint64_t seed) {
  const FaultResult result = simulate_faults(seed);
  if (result.max_stall >= kReportedStall) {
    fmt::print("seed {} stalls for {:.1f} s\n", seed, to_seconds(result.max_stall));
  }
  return nlohmann::json{{"violation", result.violation.value_or("")}, {"counts", result.counts}}
      .dump();
}

/// Adds the seed's counts to `totals`, and returns its violation or an empty string.
std::string read_result(const std::string& text, std::map<std::string, std::uint64_t>& totals) {
  const nlohmann::json result = nlohmann::json::parse(text);
  for (const auto& [name, count] : result["counts"].items()) {
    totals[name] += count.get<std::uint64_t>();
  }
  return result["violation"];
}

}  // namespace

std::uint64_t run_seeds(const SeedRange& range) {
  std::map<std::string, std::uint64_t> totals;
  std::uint64_t failure_count = 0;
  const auto handle_result = [&](std::uint64_t seed, const Result<std::string>& text) {
    const std::string violation = text ? read_result(*text, totals) : text.error().message;
    if (!violation.empty()) {
      ++failure_count;
      fmt::print("seed {}: {}\n", seed, violation);
      std::fflush(stdout);
    }
    return failure_count < range.max_failure_count;
  };
  const std::uint64_t started_count =
      ProcessPool{
          .job_count = range.job_count, .run_task = run_seed, .handle_result = handle_result}
          .run_tasks(range.first_seed, range.seed_count);
  for (const auto& [name, count] : totals) {
    fmt::print("{:>12} {}\n", count, name);
  }
  fmt::print("{} of {} seeds failed\n", failure_count, started_count);
  return failure_count;
}

}  // namespace pullwire::sim
