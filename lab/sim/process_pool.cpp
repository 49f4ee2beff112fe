#include "lab/sim/process_pool.hpp"

#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <map>

#include "base/check.hpp"

namespace pullwire::sim {
namespace {

/// Smaller than a pipe's buffer, so a child never waits for its parent.
constexpr std::size_t kMaxResultSize = 16'384;

struct Job {
  std::uint64_t seed = 0;
  int result_descriptor = -1;
};

std::pair<pid_t, Job> start_job(const ProcessPool& pool, std::uint64_t seed) {
  std::array<int, 2> descriptors{};
  PW_CHECK(pipe(descriptors.data()) == 0);
  std::fflush(stdout);
  const pid_t pid = fork();
  PW_CHECK(pid >= 0);
  if (pid == 0) {
    const rlimit limit{pool.cpu_limit_seconds, pool.cpu_limit_seconds + 1};
    setrlimit(RLIMIT_CPU, &limit);
    const std::string text = pool.run_task(seed);
    std::fflush(stdout);
    _exit(write(descriptors[1], text.data(), text.size()) < 0 ? 1 : 0);
  }
  close(descriptors[1]);
  return {pid, {seed, descriptors[0]}};
}

Result<std::string> finish_job(const Job& job, int wait_status) {
  std::array<char, kMaxResultSize> text{};
  const ssize_t size = read(job.result_descriptor, text.data(), text.size());
  close(job.result_descriptor);
  if (WIFSIGNALED(wait_status)) {
    return Error{ErrorCode::closed,
                 fmt::format("ended by SIG{}", sigabbrev_np(WTERMSIG(wait_status)))};
  }
  if (size <= 0) {
    return Error{ErrorCode::closed, fmt::format("exited with status {}", WEXITSTATUS(wait_status))};
  }
  return std::string(text.data(), static_cast<std::size_t>(size));
}

}  // namespace

std::uint64_t ProcessPool::run_tasks(std::uint64_t first_seed, std::uint64_t seed_count) const {
  std::map<pid_t, Job> jobs;
  std::uint64_t started_count = 0;
  bool may_start = true;
  while (true) {
    while (may_start && jobs.size() < job_count && started_count < seed_count) {
      jobs.insert(start_job(*this, first_seed + started_count++));
    }
    if (jobs.empty()) {
      return started_count;
    }
    int wait_status = 0;
    const auto job = jobs.extract(wait(&wait_status));
    PW_CHECK(!job.empty());
    may_start &= handle_result(job.mapped().seed, finish_job(job.mapped(), wait_status));
  }
}

}  // namespace pullwire::sim
