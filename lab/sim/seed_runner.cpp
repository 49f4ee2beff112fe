#include "lab/sim/seed_runner.hpp"

#include <nlohmann/json.hpp>

#include "lab/sim/fault_simulation.hpp"
#include "lab/sim/process_pool.hpp"

namespace pullwire::sim {
namespace {

constexpr Duration kReportedStall = 20s;
/// Starting a process for each seed takes half as long as the seeds.
constexpr std::uint64_t kBatchSize = 25;
/// The violations of a batch must fit a result of ProcessPool.
constexpr std::size_t kMaxViolationSize = 400;

using Counts = std::map<std::string, std::uint64_t>;

std::string run_batch(std::uint64_t first_seed, std::uint64_t end_seed) {
  Counts counts;
  std::map<std::uint64_t, std::string> violations;
  for (std::uint64_t seed = first_seed; seed < end_seed; ++seed) {
    const FaultResult result = simulate_faults(seed);
    if (result.max_stall >= kReportedStall) {
      fmt::print("seed {} stalls for {:.1f} s\n", seed, to_seconds(result.max_stall));
    }
    if (result.violation) {
      violations[seed] = result.violation->substr(0, kMaxViolationSize);
    }
    for (const auto& [name, count] : result.counts) {
      counts[name] += count;
    }
  }
  return nlohmann::json{{"violations", violations}, {"counts", counts}}.dump();
}

class SeedRunner {
 public:
  explicit SeedRunner(const SeedRange& range) : range_(range) {}

  /// Runs `[first_seed, end_seed)` in processes of `batch_size` seeds.
  void run_batches(std::uint64_t first_seed, std::uint64_t end_seed, std::uint64_t batch_size) {
    const auto get_first_seed = [=](std::uint64_t index) {
      return std::min(first_seed + index * batch_size, end_seed);
    };
    std::vector<std::uint64_t> crashed_indexes;
    const auto handle_result = [&](std::uint64_t index, const Result<std::string>& text) {
      if (!text && batch_size > 1) {
        crashed_indexes.push_back(index);
      } else {
        seed_count_ += get_first_seed(index + 1) - get_first_seed(index);
        read_result(get_first_seed(index), text);
      }
      return failure_count_ + crashed_indexes.size() < range_.max_failure_count;
    };
    const auto run_task = [&](std::uint64_t index) {
      return run_batch(get_first_seed(index), get_first_seed(index + 1));
    };
    ProcessPool{.job_count = range_.job_count, .run_task = run_task, .handle_result = handle_result}
        .run_tasks(0, (end_seed - first_seed + batch_size - 1) / batch_size);
    // A process for each seed shows which one crashed.
    for (const std::uint64_t index : crashed_indexes) {
      run_batches(get_first_seed(index), get_first_seed(index + 1), 1);
    }
  }

  std::uint64_t print_totals() const {
    for (const auto& [name, count] : totals_) {
      fmt::print("{:>12} {}\n", count, name);
    }
    fmt::print("{} of {} seeds failed\n", failure_count_, seed_count_);
    return failure_count_;
  }

 private:
  void read_result(std::uint64_t first_seed, const Result<std::string>& text) {
    if (!text) {
      report_failure(first_seed, text.error().message);
      return;
    }
    const nlohmann::json result = nlohmann::json::parse(*text);
    for (const auto& [name, count] : result["counts"].get<Counts>()) {
      totals_[name] += count;
    }
    for (const auto& [seed, violation] :
         result["violations"].get<std::map<std::uint64_t, std::string>>()) {
      report_failure(seed, violation);
    }
  }

  void report_failure(std::uint64_t seed, std::string_view violation) {
    ++failure_count_;
    fmt::print("seed {}: {}\n", seed, violation);
    std::fflush(stdout);
  }

  SeedRange range_;
  Counts totals_;
  std::uint64_t seed_count_ = 0;
  std::uint64_t failure_count_ = 0;
};

}  // namespace

std::uint64_t run_seeds(const SeedRange& range) {
  SeedRunner runner(range);
  runner.run_batches(range.first_seed, range.first_seed + range.seed_count, kBatchSize);
  return runner.print_totals();
}

}  // namespace pullwire::sim
