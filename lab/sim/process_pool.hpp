// Runs tasks in child processes, so that a crash or an endless loop fails only its own task.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "pullwire/result.hpp"

namespace pullwire::sim {

struct ProcessPool {
  std::uint32_t job_count = 1;
  std::uint32_t cpu_limit_seconds = 60;
  /// Runs in a child. Its result has at most 16 KiB.
  std::function<std::string(std::uint64_t seed)> run_task;
  /// Runs in the parent, with an error if the child died. Returns whether to start further tasks.
  std::function<bool(std::uint64_t seed, const Result<std::string>& result)> handle_result;

  /// Returns the number of tasks that ran.
  std::uint64_t run_tasks(std::uint64_t first_seed, std::uint64_t seed_count) const;
};

}  // namespace pullwire::sim
