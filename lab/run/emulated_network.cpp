#include "lab/run/emulated_network.hpp"

#include <fmt/format.h>

#include <thread>

#include "lab/record/record_file.hpp"
#include "lab/run/namespace_settings.hpp"
#include "lab/run/shared_object.hpp"

namespace pullwire::lab {

struct EmulatedNetwork::SharedState {
  EmulatorControl control;
  EmulatorStatistics statistics;
  AccessCounters up_links;
  AccessCounters down_links;
};

namespace {

constexpr Duration kStopTimeout = 20s;
/// Looser than the limit on lateness, as the measured wait is an upper bound.
constexpr double kMaxReadWaitMs = 5;

Result<UniqueDescriptor> create_side(std::vector<ShardDevices>& shards,
                                     TunDevice ShardDevices::*side,
                                     const NamespaceSettings& settings) {
  Result<UniqueDescriptor> network_namespace = enter_new_network_namespace();
  if (!network_namespace) {
    return network_namespace;
  }
  for (std::uint32_t shard = 0; shard < shards.size(); ++shard) {
    Result<TunDevice> device = create_tun_device(get_device_name(shard));
    if (!device) {
      return device.error();
    }
    shards[shard].*side = *std::move(device);
  }
  if (const Status status = configure_network_namespace(settings); !status) {
    return status.error();
  }
  return network_namespace;
}

Status write_ingress_samples(const Scenario& scenario, const Network& network,
                             const std::filesystem::path& record_directory) {
  for (std::uint32_t aggregator = 0; aggregator < scenario.aggregators.count; ++aggregator) {
    const std::vector<IngressCounters>& timeline = network.get_ingress_timeline(aggregator);
    const Result<RecordFile<TimelineSample>> file = RecordFile<TimelineSample>::open(
        record_directory / fmt::format("ingress-{}{}", aggregator, kRecordFileExtension),
        timeline.size() + 1);
    if (!file) {
      return file.error();
    }
    for (std::uint32_t interval = 0; interval < timeline.size(); ++interval) {
      const IngressCounters& counters = timeline[interval];
      (*file)[interval] = {
          .interval = interval,
          .aggregator = aggregator,
          .ingress_packets = counters.packets,
          .ingress_bytes = counters.bytes,
          .buffer_drops = counters.drops + counters.trims,
          .unscheduled_drops = counters.unscheduled_drops,
          .ingress_queue_max_ns = static_cast<std::uint64_t>(counters.max_queue_delay.count())};
    }
  }
  return {};
}

void add_direction_figures(std::string_view direction, const DirectionStatistics& statistics,
                           const AccessCounters& links, RunMetadata& metadata) {
  const auto set_counter = [&](std::string_view name, auto value) {
    metadata.counters[fmt::format("emulator_{}_{}", direction, name)] = static_cast<double>(value);
  };
  set_counter("reads", statistics.read_count);
  set_counter("offered_packets", statistics.offered_packets);
  set_counter("writes", statistics.write_count);
  set_counter("written_packets", statistics.written_packets);
  set_counter("write_seconds", to_seconds(statistics.write_time));
  const double read_wait_ms = static_cast<double>(statistics.read_wait.get_percentile_ns(0.99)) /
                              1e6 / metadata.time_dilation;
  set_counter("read_wait_p99_us", read_wait_ms * 1000);
  if (read_wait_ms > kMaxReadWaitMs) {
    metadata.invalid_reasons.push_back(
        fmt::format("the emulator read late ({}): p99 up to {:.2f} ms; the limit is {} ms",
                    direction, read_wait_ms, kMaxReadWaitMs));
  }
  metadata.accidental_drops += statistics.failed_packets;
  metadata.drops_by_queue[fmt::format("access_{}", direction)] = links.buffer_drops;
  metadata.drops_by_queue["random_loss"] += links.random_losses;
  metadata.drops_by_queue["path_cut"] += links.cut_drops;
  metadata.drops_by_queue["mtu"] += links.mtu_drops;
  metadata.drops_by_queue["old_binding"] += links.binding_drops;
}

}  // namespace

Result<EmulatedNetwork> EmulatedNetwork::start(const Scenario& scenario, Transport transport,
                                               const CpuPlan& cpus,
                                               const std::filesystem::path& record_directory) {
  EmulatedNetwork result;
  result.shards_.resize(cpus.shard_count);
  if (const Status status = result.create_namespaces(scenario, transport); !status) {
    return status.error();
  }
  result.shared_ = create_shared_object<SharedState>();
  SharedState& shared = *result.shared_;
  Result<ChildProcess> process = ChildProcess::start_function({}, [&] {
    Network network(scenario);
    shared.statistics =
        run_emulator(scenario, network, result.shards_, cpus.emulator, shared.control);
    shared.up_links = network.sum_access_counters(Direction::up);
    shared.down_links = network.sum_access_counters(Direction::down);
    return write_ingress_samples(scenario, network, record_directory);
  });
  if (!process) {
    return process.error();
  }
  result.process_ = *std::move(process);
  while (!shared.control.is_ready) {
    if (!result.process_.is_running()) {
      return Error{ErrorCode::closed, "the emulator ended while it was starting"};
    }
    std::this_thread::sleep_for(1ms);
  }
  return result;
}

Status EmulatedNetwork::create_namespaces(const Scenario& scenario, Transport transport) {
  const auto shard_count = static_cast<std::uint32_t>(shards_.size());
  Result<UniqueDescriptor> gateways =
      create_side(shards_, &ShardDevices::gateway_side,
                  make_gateway_settings(scenario, transport, shard_count));
  if (!gateways) {
    return gateways.error();
  }
  Result<UniqueDescriptor> aggregators =
      create_side(shards_, &ShardDevices::aggregator_side,
                  make_aggregator_settings(scenario, transport, shard_count));
  if (!aggregators) {
    return aggregators.error();
  }
  gateway_namespace_ = *std::move(gateways);
  aggregator_namespace_ = *std::move(aggregators);
  return {};
}

void EmulatedNetwork::set_origin(Instant origin) const {
  shared_->control.origin = origin;
}

void EmulatedNetwork::stop(RunMetadata& metadata) {
  metadata.accidental_drops +=
      count_transmit_drops(gateway_namespace_) + count_transmit_drops(aggregator_namespace_);
  shared_->control.should_stop = true;
  if (const Status status = process_.wait_for_exit(read_clock() + kStopTimeout); !status) {
    metadata.invalid_reasons.push_back("the emulator " + status.error().message);
  }
  const EmulatorStatistics& statistics = shared_->statistics;
  metadata.emulator_lateness_up = statistics.up.lateness;
  metadata.emulator_lateness_down = statistics.down.lateness;
  metadata.return_packets = statistics.down.offered_packets;
  metadata.return_bytes = statistics.down.offered_bytes;
  add_direction_figures("up", statistics.up, shared_->up_links, metadata);
  add_direction_figures("down", statistics.down, shared_->down_links, metadata);
}

}  // namespace pullwire::lab
