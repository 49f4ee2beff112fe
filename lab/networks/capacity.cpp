#include "lab/networks/capacity.hpp"

#include <cmath>

#include "lab/load/workload.hpp"
#include "lab/report/floor.hpp"
#include "lab/scenario/schedule.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire::networks {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr double kMaxUtilization = 0.85;
constexpr double kMaxUsableLoss = 0.05;
constexpr double kHostSeconds = 0.001;
constexpr std::uint32_t kMtu = 1500;
/// The headers of a message's last packet, and its request.
constexpr double kBytesPerMessage = 120;

/// The working paths of a gateway at their worst times.
struct AccessCapacity {
  double bytes_per_second = kInfinity;
  double round_trip_seconds = 0;
};

AccessCapacity get_access_capacity(const lab::Scenario& scenario, std::uint32_t gateway) {
  std::vector<lab::Schedule<lab::PathState>> paths;
  std::vector<Duration> times;
  for (std::uint32_t path = 0; path < scenario.gateways[gateway].paths.size(); ++path) {
    for (const auto& step :
         paths.emplace_back(make_path_schedule(scenario, gateway, path)).get_steps()) {
      times.push_back(step.begin);
    }
  }
  AccessCapacity worst;
  for (const Duration time : times) {
    AccessCapacity sum{0, kInfinity};
    for (const auto& path : paths) {
      const lab::PathState& state = path.get_state(time);
      if (!state.is_up_cut && !state.is_down_cut) {
        const double rate = state.spec.up_bits_per_second / 8;
        sum.bytes_per_second += rate;
        sum.round_trip_seconds =
            std::min(sum.round_trip_seconds,
                     to_seconds(state.spec.rtt + state.spec.jitter) + kMtu / rate + kHostSeconds);
      }
    }
    worst = {std::min(worst.bytes_per_second, sum.bytes_per_second),
             std::max(worst.round_trip_seconds, sum.round_trip_seconds)};
  }
  return worst;
}

/// Returns the bytes per second that each aggregator has of its link at the worst time after t=0.
double get_ingress_capacity(const lab::Scenario& scenario) {
  double bits_per_second = kInfinity;
  for (std::uint32_t aggregator = 0; aggregator < scenario.aggregators.count; ++aggregator) {
    const auto schedule = make_ingress_schedule(scenario, aggregator);
    for (const auto& step : schedule.get_steps()) {
      bits_per_second = std::min(bits_per_second, kMaxUtilization * step.state.bits_per_second -
                                                      step.state.cross_bits_per_second);
    }
  }
  return bits_per_second / 8 / (scenario.aggregators.shared_link ? scenario.aggregators.count : 1) -
         get_keep_alive_rate(scenario) * kKeepAliveBytes;
}

}  // namespace

lab::Scenario cut_lossy_paths(lab::Scenario scenario) {
  for (lab::Event& event : scenario.events) {
    if (std::ranges::any_of(event.path_changes, [](const lab::PathChange& change) {
          return change.loss > kMaxUsableLoss;
        })) {
      event.kind = lab::EventKind::cut_path;
    }
  }
  return scenario;
}

double get_round_trip_seconds(const lab::Scenario& scenario, std::uint32_t gateway) {
  return get_access_capacity(scenario, gateway).round_trip_seconds;
}

double get_keep_alive_rate(const lab::Scenario& scenario) {
  std::size_t path_count = 0;
  for (const lab::GatewaySpec& gateway : scenario.gateways) {
    path_count += gateway.paths.size();
  }
  // The intervals are uniform between a half of kKeepAliveInterval and all of it.
  return static_cast<double>(path_count) / (0.75 * to_seconds(kKeepAliveInterval));
}

double get_mean_wire_bytes(const lab::LoadSpec& load) {
  double weight_sum = 0;
  double byte_sum = 0;
  for (const lab::SizeBand& band : load.sizes) {
    const double low = std::max<double>(band.min_bytes, 1);
    const double high = std::max<double>(band.max_bytes, 1);
    weight_sum += band.weight;
    byte_sum += band.weight * (high > low ? (high - low) / std::log(high / low) : low);
  }
  return lab::get_ideal_wire_bytes(byte_sum / weight_sum, kMtu) + kBytesPerMessage;
}

double get_max_message_rate(const lab::Scenario& scenario) {
  const lab::Workload workload(scenario);
  double byte_rate = get_ingress_capacity(scenario);
  for (std::uint32_t gateway = 0; gateway < scenario.gateways.size(); ++gateway) {
    const AccessCapacity access = get_access_capacity(scenario, gateway);
    const double window_seconds = 3 * access.round_trip_seconds;
    const double connection_rate = std::min(
        kMaxUtilization * access.bytes_per_second / scenario.aggregators.count,
        static_cast<double>(scenario.gateways[gateway].send_buffer_bytes) / window_seconds);
    byte_rate =
        std::min({byte_rate, connection_rate / workload.get_share(gateway),
                  static_cast<double>(scenario.aggregators.memory_budget_bytes) / window_seconds});
  }
  return byte_rate / get_mean_wire_bytes(scenario.load);
}

double get_backlog_seconds(const lab::Scenario& scenario) {
  const lab::Workload workload(scenario);
  const double byte_rate = scenario.load.messages_per_second * get_mean_wire_bytes(scenario.load);
  const auto get_drain_seconds = [](double bytes, double capacity, double load) {
    return bytes / std::max(capacity - load, 1.0);
  };
  double total_bytes = 0;
  double seconds = 0;
  for (std::uint32_t gateway = 0; gateway < scenario.gateways.size(); ++gateway) {
    const double gateway_rate = byte_rate * workload.get_share(gateway);
    double bytes = 0;
    for (const lab::Event& event : scenario.events) {
      if (event.kind == lab::EventKind::burst && event.selects_gateway(gateway)) {
        bytes += event.burst_count * lab::get_ideal_wire_bytes(event.burst_size, kMtu);
      } else if (event.kind == lab::EventKind::pause_aggregator) {
        bytes += gateway_rate * to_seconds(event.length.value_or(scenario.duration));
      }
    }
    total_bytes += bytes;
    seconds = std::max(seconds,
                       get_drain_seconds(bytes,
                                         get_access_capacity(scenario, gateway).bytes_per_second /
                                             scenario.aggregators.count,
                                         gateway_rate));
  }
  return std::max(
      seconds,
      get_drain_seconds(total_bytes, get_ingress_capacity(scenario) / kMaxUtilization, byte_rate));
}

}  // namespace pullwire::networks
