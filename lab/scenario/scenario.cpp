#include "lab/scenario/scenario.hpp"

#include <algorithm>
#include <cmath>

#include "lab/scenario/event_names.hpp"

namespace pullwire::lab {
namespace {

/// Multiplies times and divides rates.
class Dilation {
 public:
  explicit Dilation(double factor) : factor_(factor) {}

  template <typename... Values>
  void apply_to_all(Values&... values) const {
    (apply_to(values), ...);
  }

 private:
  void apply_to(Duration& time) const {
    time = Duration(std::llround(static_cast<double>(time.count()) * factor_));
  }
  void apply_to(double& rate) const { rate /= factor_; }
  template <typename T>
  void apply_to(std::optional<T>& value) const {
    if (value) {
      apply_to(*value);
    }
  }

  double factor_;
};

}  // namespace

std::string_view to_string(EventKind kind) {
  return kEventNames.at(static_cast<std::size_t>(kind));
}

bool Scenario::has_outage() const {
  return std::ranges::any_of(events, &Event::is_fault);
}

bool Event::is_database_fault() const {
  return kind == EventKind::pause_database || kind == EventKind::kill_database ||
         kind == EventKind::promote_replica;
}

bool Event::is_aggregator_fault() const {
  return kind == EventKind::pause_aggregator || kind == EventKind::kill_aggregator ||
         kind == EventKind::stop_aggregator || is_member_change();
}

bool Event::is_gateway_fault() const {
  return kind == EventKind::pause_gateways || kind == EventKind::kill_gateways;
}

bool Event::selects_gateway(std::uint32_t gateway) const {
  return std::binary_search(gateways.begin(), gateways.end(), gateway);
}

bool Event::selects_aggregator(std::uint32_t aggregator) const {
  return std::binary_search(aggregators.begin(), aggregators.end(), aggregator);
}

Scenario dilate_time(Scenario scenario, double factor) {
  const Dilation dilation(factor);
  const auto dilate_path = [&](auto& path) {
    dilation.apply_to_all(path.rtt, path.up_bits_per_second, path.down_bits_per_second, path.buffer,
                          path.jitter);
  };
  AggregatorSpec& aggregators = scenario.aggregators;
  scenario.time_dilation *= factor;
  dilation.apply_to_all(scenario.duration, scenario.warmup, scenario.drain_timeout,
                        scenario.stale_age, scenario.load.messages_per_second, scenario.load.notice,
                        aggregators.link_bits_per_second, aggregators.consume_per_second,
                        aggregators.consume_delay, aggregators.consume_jitter,
                        aggregators.replica_lag, scenario.costs.member_core_count,
                        scenario.costs.database_core_count, scenario.costs.database_rtt);
  for (GatewaySpec& gateway : scenario.gateways) {
    for (PathSpec& path : gateway.paths) {
      dilate_path(path);
      dilation.apply_to_all(path.reorder_delay);
    }
  }
  for (Event& event : scenario.events) {
    dilation.apply_to_all(event.at, event.length, event.messages_per_second, event.bits_per_second,
                          event.consume_per_second, event.consume_delay);
    std::for_each(event.path_changes.begin(), event.path_changes.end(), dilate_path);
  }
  return scenario;
}

Scenario scale_load(Scenario scenario, double factor) {
  scenario.load.messages_per_second *= factor;
  for (Event& event : scenario.events) {
    event.messages_per_second *= factor;
  }
  return scenario;
}

PathSpec apply_path_change(PathSpec path, const PathChange& change) {
  // A symmetric path stays symmetric, as `down_mbit` defaults to `mbit`.
  const bool is_symmetric = path.down_bits_per_second == path.up_bits_per_second;
  path.rtt = change.rtt.value_or(path.rtt);
  path.up_bits_per_second = change.up_bits_per_second.value_or(path.up_bits_per_second);
  path.down_bits_per_second = change.down_bits_per_second.value_or(
      is_symmetric ? path.up_bits_per_second : path.down_bits_per_second);
  path.buffer = change.buffer.value_or(path.buffer);
  path.loss = change.loss.value_or(path.loss);
  path.loss_burst = change.loss_burst.value_or(path.loss_burst);
  path.jitter = change.jitter.value_or(path.jitter);
  path.reorder = change.reorder.value_or(path.reorder);
  path.duplicate = change.duplicate.value_or(path.duplicate);
  path.corrupt = change.corrupt.value_or(path.corrupt);
  path.mtu = change.mtu.value_or(path.mtu);
  path.policer_bytes = change.policer_bytes.value_or(path.policer_bytes);
  path.backup = change.backup.value_or(path.backup);
  path.block_udp = change.block_udp.value_or(path.block_udp);
  return path;
}

}  // namespace pullwire::lab
