#include "lab/emulator/emulator.hpp"

#include <poll.h>
#include <sys/prctl.h>

#include <cmath>
#include <deque>
#include <thread>

#include "lab/emulator/ingress_stage.hpp"
#include "lab/load/thread_priority.hpp"
#include "runtime/os/cpu_affinity.hpp"

namespace pullwire::lab {
namespace {

constexpr double kTypicalPacketSize = 1400;
constexpr double kFullPacketSize = 1500;
/// How much traffic the arenas hold from the start, in time at the expected rate.
constexpr Duration kInitialArenaTime = 150ms;
constexpr double kMaxInitialArenaBytes = 512 << 20;
/// After an outage, an aggregator's backlog adds about this multiple of its steady load.
constexpr double kCatchUpFactor = 2;
constexpr Duration kMaxSleep = 20ms;

double get_mean_message_size(const LoadSpec& load) {
  double weight_sum = 0;
  double size_sum = 0;
  for (const SizeBand& band : load.sizes) {
    const double low = std::max(1U, band.min_bytes);
    const double high = band.max_bytes;
    weight_sum += band.weight;
    size_sum += band.weight * (high > low ? (high - low) / std::log(high / low) : low);
  }
  return size_sum / weight_sum;
}

double get_packets_per_message(const LoadSpec& load) {
  return get_mean_message_size(load) / kTypicalPacketSize + 1;
}

template <typename Stage>
std::jthread start_polling_thread(std::vector<Stage*> stages, unsigned cpu,
                                  const EmulatorControl& control) {
  return std::jthread([stages = std::move(stages), cpu, &control] {
    set_cpu_affinity({&cpu, 1});
    while (!control.should_stop.load(std::memory_order_relaxed)) {
      for (Stage* stage : stages) {
        stage->poll(control.origin.load(std::memory_order_relaxed));
      }
    }
  });
}

/// `lanes` holds each shard's up lane, then its down lane.
void run_polling_threads(std::deque<Lane>& lanes, IngressStage& ingress,
                         std::span<const unsigned> cpus, const EmulatorControl& control) {
  std::vector<std::vector<Lane*>> lanes_by_thread(cpus.size() - 1);
  for (std::size_t index = 0; index < lanes.size(); ++index) {
    lanes_by_thread[index * lanes_by_thread.size() / lanes.size()].push_back(&lanes[index]);
  }
  std::vector<std::jthread> threads;
  threads.reserve(cpus.size());
  for (const std::vector<Lane*>& thread_lanes : lanes_by_thread) {
    threads.push_back(start_polling_thread(thread_lanes, cpus[threads.size()], control));
  }
  threads.push_back(start_polling_thread<IngressStage>({&ingress}, cpus.back(), control));
}

void run_sleeping_loop(std::deque<Lane>& lanes, IngressStage& ingress,
                       const EmulatorControl& control) {
  set_real_time_priority(kEmulatorPriority);
  ::prctl(PR_SET_TIMERSLACK, 1);
  std::vector<pollfd> inputs;
  inputs.reserve(lanes.size());
  for (const Lane& lane : lanes) {
    inputs.push_back({.fd = lane.get_input_descriptor(), .events = POLLIN});
  }
  while (!control.should_stop) {
    // Packets that the lanes read in this pass reach the ingress stage in the next.
    ingress.poll(control.origin);
    const Instant start = read_clock();
    Instant deadline = std::min(ingress.get_deadline(), start + kMaxSleep);
    bool has_read = false;
    for (Lane& lane : lanes) {
      has_read = lane.poll(control.origin) || has_read;
      deadline = std::min(deadline, lane.get_deadline());
    }
    const Duration timeout = deadline - read_clock();
    if (!has_read && timeout > Duration::zero()) {
      const timespec interval{.tv_sec = 0, .tv_nsec = timeout.count()};
      ::ppoll(inputs.data(), inputs.size(), &interval, nullptr);
      for (Lane& lane : lanes) {
        lane.mark_input_empty(read_clock());
      }
    }
  }
}

}  // namespace

double estimate_poisson_packet_rate(const Scenario& scenario) {
  double message_rate = scenario.load.messages_per_second;
  for (const Event& event : scenario.events) {
    message_rate = std::max(message_rate, event.messages_per_second);
  }
  return message_rate * scenario.aggregators.count * get_packets_per_message(scenario.load);
}

double estimate_packet_rate(const Scenario& scenario, double burst_factor,
                            double replies_per_message) {
  const AggregatorSpec& aggregators = scenario.aggregators;
  const bool has_burst = std::ranges::any_of(
      scenario.events, [](const Event& event) { return event.kind == EventKind::burst; });
  const double link_bits_per_second =
      aggregators.link_bits_per_second * (aggregators.shared_link ? 1 : aggregators.count);
  double access_bits_per_second = 0;
  for (const GatewaySpec& gateway : scenario.gateways) {
    for (const PathSpec& path : gateway.paths) {
      access_bits_per_second += path.up_bits_per_second;
    }
  }
  constexpr double kPacketBits = 8 * kFullPacketSize;
  const double steady_rate = estimate_poisson_packet_rate(scenario);
  const double backlog_rate =
      scenario.has_outage() ? steady_rate + kCatchUpFactor * steady_rate / aggregators.count : 0;
  const double link_rate = link_bits_per_second / kPacketBits;
  const double up_rate =
      std::min(access_bits_per_second / kPacketBits,
               std::max(steady_rate,
                        has_burst ? burst_factor * link_rate : std::min(link_rate, backlog_rate)));
  return up_rate * (1 + replies_per_message / get_packets_per_message(scenario.load));
}

EmulatorStatistics run_emulator(const Scenario& scenario, Network& network,
                                std::span<const ShardDevices> shards,
                                std::span<const unsigned> polling_cpus, EmulatorControl& control) {
  const auto shard_count = static_cast<std::uint32_t>(shards.size());
  const double arena_bytes =
      std::min(kMaxInitialArenaBytes, estimate_packet_rate(scenario, 1) * kTypicalPacketSize *
                                          to_seconds(kInitialArenaTime) * scenario.time_dilation);

  // The arenas are declared first because everything after them holds packets.
  std::deque<FrameArena> arenas;
  std::vector<IngressChannels> channels(shards.size());
  std::deque<Lane> lanes;
  for (std::uint32_t shard = 0; shard < shards.size(); ++shard) {
    const ShardDevices& devices = shards[shard];
    const auto up_bytes = static_cast<std::size_t>(arena_bytes) / shards.size();
    lanes.emplace_back(LaneConfig{scenario, network, shard, shard_count, Direction::up,
                                  devices.gateway_side, devices.aggregator_side,
                                  arenas.emplace_back(up_bytes), channels[shard]});
    lanes.emplace_back(LaneConfig{scenario, network, shard, shard_count, Direction::down,
                                  devices.aggregator_side, devices.gateway_side,
                                  arenas.emplace_back(up_bytes / 8), channels[shard]});
  }
  IngressStage ingress(scenario, network, channels);
  control.is_ready = true;
  if (polling_cpus.empty()) {
    run_sleeping_loop(lanes, ingress, control);
  } else {
    run_polling_threads(lanes, ingress, polling_cpus, control);
  }

  EmulatorStatistics statistics;
  for (std::size_t index = 0; index < lanes.size(); ++index) {
    (index % 2 == 0 ? statistics.up : statistics.down).merge(lanes[index].get_statistics());
  }
  return statistics;
}

}  // namespace pullwire::lab
