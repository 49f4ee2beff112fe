// Divides the machine between the emulator, the aggregators and the gateways.
#pragma once

#include <cstdint>
#include <vector>

#include "lab/load/launch.hpp"
#include "lab/scenario/scenario.hpp"

namespace pullwire::lab {

/// An empty CPU set leaves its processes to the scheduler.
struct CpuPlan {
  std::uint32_t shard_count = 1;
  /// Empty: the emulator is one thread that sleeps while idle.
  std::vector<unsigned> emulator;
  std::vector<unsigned> aggregators;
  std::vector<unsigned> gateways;
};

/// Returns the CPUs that this process may use. The one that serves disk interrupts is first, so
/// that a plan gives it to the gateways.
std::vector<unsigned> list_usable_cpus();

/// Plans an emulated run of the dilated `scenario`. `shard_count` 0 derives it from the load.
/// The emulator gets at most half of `cpus`, or more if `shard_count` asks for it.
Result<CpuPlan> make_cpu_plan(const Scenario& scenario, Transport transport,
                              std::vector<unsigned> cpus, std::uint32_t shard_count);

/// Plans a run without emulated links. Aggregators get CPUs of their own, as they would get a host.
CpuPlan make_direct_cpu_plan(const Scenario& scenario, std::vector<unsigned> cpus,
                             std::size_t io_thread_count);

/// Returns the factor, at most 1, for scale_load() with which `cpu_count` CPUs hold `scenario`.
double compute_load_scale(const Scenario& scenario, std::size_t cpu_count);

}  // namespace pullwire::lab
