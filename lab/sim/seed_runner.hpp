// Runs many seeds of the fault simulator in parallel.
#pragma once

#include <cstdint>

namespace pullwire::sim {

struct SeedRange {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1000;
  std::uint32_t job_count = 1;
  /// No further seed is started after this many have failed.
  std::uint64_t max_failure_count = 20;
};

/// Runs each seed in its own process, so that a crash or an endless loop fails only that seed.
/// Prints each failure, each long stall and the totals, and returns the number of failures.
std::uint64_t run_seeds(const SeedRange& range);

}  // namespace pullwire::sim
