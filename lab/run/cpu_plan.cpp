#include "lab/run/cpu_plan.hpp"

#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <functional>
#include <iterator>

#include "lab/emulator/emulator.hpp"

namespace pullwire::lab {
namespace {

// journal/emulator.md has the measurements behind these rates.
constexpr double kPacketRatePerShard = 80'000;
constexpr double kMaxSleepingPacketRate = 20'000;
constexpr double kSleepingPacketRatePerCpu = 5'000;

struct EmulatorDemand {
  std::uint32_t threads_per_shard;
  double burst_factor;
  /// The packets down that a shard carries on the thread of the packets up.
  double replies_per_message;
  /// It includes those packets.
  double packet_rate_per_shard;
};
/// Writing an acknowledgement runs the sender's transmit path on the emulator's thread, so each
/// direction needs its own. In a burst the senders offer several times the link's rate.
constexpr EmulatorDemand kTcpDemand = {2, 3, 0, kPacketRatePerShard};
/// A burst stays within the link's rate, in long segmentation-offload batches. Beside
/// kPacketRatePerShard, a measured shard carried a quarter as many replies.
constexpr EmulatorDemand kPullwireDemand = {1, 0.8, 3, 1.25 * kPacketRatePerShard};

constexpr std::size_t kMinPollingCpuCount = 8;
constexpr std::size_t kCpusPerAggregator = 6;

std::vector<unsigned> take_last_cpus(std::vector<unsigned>& cpus, std::size_t count) {
  std::vector<unsigned> taken(cpus.end() - static_cast<std::ptrdiff_t>(count), cpus.end());
  cpus.resize(cpus.size() - count);
  return taken;
}

std::uint32_t get_max_shard_count(std::size_t cpu_count, std::uint32_t threads_per_shard) {
  const std::size_t count = threads_per_shard == 1 ? (cpu_count + 3) / 4 : (cpu_count / 2 - 1) / 2;
  return cpu_count < kMinPollingCpuCount ? 0 : static_cast<std::uint32_t>(count);
}

/// Returns the CPU that has completed the most disk requests.
unsigned find_disk_interrupt_cpu() {
  std::ifstream file("/proc/softirqs");
  std::string word;
  while (file >> word && word != "BLOCK:") {
  }
  const std::vector<std::uint64_t> counts{std::istream_iterator<std::uint64_t>(file), {}};
  return static_cast<unsigned>(std::ranges::max_element(counts) - counts.begin());
}

}  // namespace

std::vector<unsigned> list_usable_cpus() {
  cpu_set_t set{};
  ::sched_getaffinity(0, sizeof set, &set);
  std::vector<unsigned> cpus;
  for (unsigned cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) {
      cpus.push_back(cpu);
    }
  }
  std::ranges::stable_partition(cpus, std::bind_front(std::equal_to(), find_disk_interrupt_cpu()));
  return cpus;
}

Result<CpuPlan> make_cpu_plan(const Scenario& scenario, Transport transport,
                              std::vector<unsigned> cpus, std::uint32_t shard_count) {
  const auto [threads_per_shard, burst_factor, replies_per_message, packet_rate_per_shard] =
      transport == Transport::pullwire ? kPullwireDemand : kTcpDemand;
  if (shard_count == 0) {
    const double packet_rate = estimate_packet_rate(scenario, burst_factor, replies_per_message);
    if (cpus.size() < kMinPollingCpuCount || packet_rate <= kMaxSleepingPacketRate) {
      return CpuPlan{};
    }
    shard_count =
        std::min(static_cast<std::uint32_t>(std::ceil(packet_rate / packet_rate_per_shard)),
                 get_max_shard_count(cpus.size(), threads_per_shard));
  }
  const std::size_t thread_count = std::size_t{shard_count} * threads_per_shard + 1;
  if (thread_count + 2 > cpus.size()) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("--emulator-shards {} needs {} CPUs; this process may use {}",
                             shard_count, thread_count + 2, cpus.size())};
  }
  CpuPlan plan{.shard_count = shard_count, .emulator = take_last_cpus(cpus, thread_count)};
  plan.aggregators = take_last_cpus(
      cpus, std::min(kCpusPerAggregator * scenario.aggregators.count, cpus.size() / 2));
  plan.gateways = std::move(cpus);
  return plan;
}

CpuPlan make_direct_cpu_plan(const Scenario& scenario, std::vector<unsigned> cpus,
                             std::size_t io_thread_count) {
  if (cpus.size() < kMinPollingCpuCount) {
    return {};
  }
  // A message costs its gateway about three times as much CPU as its aggregator.
  const std::size_t single_count = std::max(kCpusPerAggregator, io_thread_count + 2);
  const std::size_t count =
      std::min(single_count * scenario.aggregators.count, std::max(single_count, cpus.size() / 4));
  CpuPlan plan{.aggregators = take_last_cpus(cpus, std::min(count, cpus.size() / 2))};
  plan.gateways = std::move(cpus);
  return plan;
}

double compute_load_scale(const Scenario& scenario, std::size_t cpu_count) {
  const double capacity = std::max(
      kPacketRatePerShard * get_max_shard_count(cpu_count, kTcpDemand.threads_per_shard),
      std::min(kMaxSleepingPacketRate, kSleepingPacketRatePerCpu * static_cast<double>(cpu_count)));
  return std::min(1.0, capacity / std::max(1.0, estimate_poisson_packet_rate(scenario)));
}

}  // namespace pullwire::lab
