#include "lab/sim/seed_runner.hpp"

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/check.hpp"
#include "lab/sim/fault_simulation.hpp"

namespace pullwire::sim {
namespace {

constexpr Duration kReportedStall = 20s;
constexpr rlim_t kCpuLimitSeconds = 60;
/// A result is smaller than this, and than a pipe's buffer, so a child never waits for its parent.
constexpr std::size_t kMaxResultSize = 16'384;

struct Job {
  std::uint64_t seed = 0;
  int result_descriptor = -1;
};

[[noreturn]] void run_child(std::uint64_t seed, int result_descriptor) {
  const rlimit limit{kCpuLimitSeconds, kCpuLimitSeconds + 1};
  setrlimit(RLIMIT_CPU, &limit);
  const FaultResult result = simulate_faults(seed);
  if (result.max_stall >= kReportedStall) {
    fmt::print("seed {} stalls for {:.1f} s\n", seed, to_seconds(result.max_stall));
    std::fflush(stdout);
  }
  const std::string text = nlohmann::json{
      {"violation", result.violation.value_or("")},
      {"counts",
       result.counts}}.dump();
  _exit(write(result_descriptor, text.data(), text.size()) < 0 ? 1 : 0);
}

std::pair<pid_t, Job> start_job(std::uint64_t seed) {
  std::array<int, 2> descriptors{};
  PW_CHECK(pipe(descriptors.data()) == 0);
  const pid_t pid = fork();
  PW_CHECK(pid >= 0);
  if (pid == 0) {
    run_child(seed, descriptors[1]);
  }
  close(descriptors[1]);
  return {pid, {seed, descriptors[0]}};
}

/// Adds the job's counts to `totals`, and returns its violation or an empty string.
std::string finish_job(const Job& job, int wait_status,
                       std::map<std::string, std::uint64_t>& totals) {
  std::array<char, kMaxResultSize> text{};
  const ssize_t size = read(job.result_descriptor, text.data(), text.size());
  close(job.result_descriptor);
  if (WIFSIGNALED(wait_status)) {
    return fmt::format("ended by SIG{}", sigabbrev_np(WTERMSIG(wait_status)));
  }
  if (size <= 0) {
    return fmt::format("exited with status {}", WEXITSTATUS(wait_status));
  }
  const nlohmann::json result = nlohmann::json::parse(text.begin(), text.begin() + size);
  for (const auto& [name, count] : result["counts"].items()) {
    totals[name] += count.get<std::uint64_t>();
  }
  return result["violation"];
}

}  // namespace

std::uint64_t run_seeds(const SeedRange& range) {
  std::map<pid_t, Job> jobs;
  std::map<std::string, std::uint64_t> totals;
  std::uint64_t started_count = 0;
  std::uint64_t failure_count = 0;
  while (true) {
    while (jobs.size() < range.job_count && started_count < range.seed_count &&
           failure_count < range.max_failure_count) {
      jobs.insert(start_job(range.first_seed + started_count++));
    }
    if (jobs.empty()) {
      break;
    }
    int wait_status = 0;
    const auto job = jobs.extract(wait(&wait_status));
    PW_CHECK(!job.empty());
    const std::string violation = finish_job(job.mapped(), wait_status, totals);
    if (!violation.empty()) {
      ++failure_count;
      fmt::print("seed {}: {}\n", job.mapped().seed, violation);
      std::fflush(stdout);
    }
  }
  for (const auto& [name, count] : totals) {
    fmt::print("{:>12} {}\n", count, name);
  }
  fmt::print("{} of {} seeds failed\n", failure_count, started_count);
  return failure_count;
}

}  // namespace pullwire::sim
