#include "lab/networks/ideal.hpp"

#include <cmath>
#include <numeric>

#include "lab/report/floor.hpp"
#include "lab/scenario/schedule.hpp"

namespace pullwire::networks {
namespace {

/// Times are in seconds.
class IdealIngress {
 public:
  IdealIngress(const lab::Scenario& scenario, std::uint32_t aggregator)
      : schedule_(make_ingress_schedule(scenario, aggregator)) {}

  /// Returns when `bits` that begin to arrive at `start` have passed. `start` never decreases.
  double serve_bits(double start, double bits) {
    Duration time = from_seconds(std::max(start, free_time_));
    while (time != Duration::max()) {
      const lab::IngressState& state = schedule_.get_state(time);
      const double rate = std::max(state.bits_per_second - state.cross_bits_per_second, 1.0);
      const Duration next_change = schedule_.get_next_change(time);
      free_time_ = to_seconds(time) + bits / rate;
      if (free_time_ <= to_seconds(next_change)) {
        break;
      }
      bits -= rate * to_seconds(next_change - time);
      time = next_change;
    }
    return free_time_;
  }

 private:
  lab::Schedule<lab::IngressState> schedule_;
  double free_time_ = 0;
};

/// Returns the first time from `seconds` on at which no event of `kind` holds `aggregator` up.
double skip_events(const lab::Scenario& scenario, lab::EventKind kind, std::uint32_t aggregator,
                   double seconds) {
  for (const lab::Event& event : scenario.events) {
    if (event.kind == kind && event.selects_aggregator(aggregator) &&
        to_seconds(event.at) <= seconds) {
      seconds = std::max(seconds, to_seconds(event.get_end()));
    }
  }
  return seconds;
}

}  // namespace

std::vector<std::int64_t> compute_ideal_latencies(const lab::Scenario& scenario,
                                                  std::span<const lab::MessageRow> messages) {
  std::vector<lab::IdealTransfer> transfers = schedule_ideal_transfers(scenario, messages);
  for (std::size_t index = 0; index < messages.size(); ++index) {
    lab::IdealTransfer& transfer = transfers[index];
    transfer.first_arrival = skip_events(
        scenario, lab::EventKind::pause_aggregator,
        scenario.get_flow_connection(messages[index].key.aggregator), transfer.first_arrival);
  }
  std::vector<std::size_t> arrival_order(messages.size());
  std::iota(arrival_order.begin(), arrival_order.end(), 0);
  std::ranges::stable_sort(arrival_order, {},
                           [&](std::size_t index) { return transfers[index].first_arrival; });
  std::vector<IdealIngress> links;
  while (links.size() < (scenario.aggregators.shared_link ? 1 : scenario.aggregators.count)) {
    links.emplace_back(scenario, links.size());
  }
  for (const std::size_t index : arrival_order) {
    lab::IdealTransfer& transfer = transfers[index];
    if (std::isfinite(transfer.first_arrival)) {
      const double bits = 8 * lab::get_ideal_wire_bytes(messages[index].size, 1500);
      IdealIngress& link = links[messages[index].key.aggregator % links.size()];
      transfer.last_arrival =
          std::max(transfer.last_arrival, link.serve_bits(transfer.first_arrival, bits));
    }
  }

  std::vector<std::int64_t> latencies;
  double taken_time = 0;
  for (const lab::MessageRow& row : messages) {
    const lab::IdealTransfer& transfer = transfers[latencies.size()];
    const bool has_predecessor = scenario.load.ordered && row.key.index != 0;
    taken_time = skip_events(scenario, lab::EventKind::stall_consumer,
                             scenario.get_flow_connection(row.key.aggregator),
                             std::max(transfer.last_arrival, has_predecessor ? taken_time : 0));
    latencies.push_back(get_latency_ns(row, taken_time + transfer.return_delay));
  }
  return latencies;
}

}  // namespace pullwire::networks
