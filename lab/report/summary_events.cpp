// Figures about bursts, outages and backlogs.
#include "lab/report/floor.hpp"
#include "lab/report/summary.hpp"

namespace pullwire::lab {
namespace {

/// Time dilation may round a due time by this much.
constexpr std::int64_t kDueToleranceNs = 2;
/// How much later than scheduled a signal may take effect.
constexpr Duration kSignalDelay = 50ms;

Json summarize_burst(const SummaryInput& input, const Event& event) {
  const std::int64_t due_ns = event.at.count();
  std::uint64_t message_count = 0;
  std::int64_t duration_ns = 0;
  std::int64_t floor_ns = 0;
  for (std::size_t index = 0; index < input.run.messages.size(); ++index) {
    const MessageRow& row = input.run.messages[index];
    if (std::abs(row.due_ns - due_ns) <= kDueToleranceNs && row.size == event.burst_size) {
      ++message_count;
      duration_ns = std::max(duration_ns, row.get_latency_ns());
      floor_ns = input.floor_latencies.empty() ? kNoTime
                                               : std::max(floor_ns, input.floor_latencies[index]);
    }
  }
  std::uint64_t packet_count = 0;
  std::uint64_t drop_count = 0;
  for (const TimelineSample& sample : input.run.timeline) {
    const std::int64_t offset_ns = sample.interval * kSampleIntervalNs - due_ns;
    if (offset_ns > -kSampleIntervalNs && offset_ns < duration_ns) {
      packet_count += sample.ingress_packets;
      drop_count += sample.buffer_drops + sample.socket_drops;
    }
  }
  const AggregatorSpec& aggregators = input.scenario.aggregators;
  const double link_bytes =
      get_ideal_wire_bytes(static_cast<double>(message_count * event.burst_size), PathSpec().mtu) /
      (aggregators.shared_link ? 1 : aggregators.count);
  return {{"at_s", to_seconds(event.at)},
          {"size_bytes", event.burst_size},
          {"message_count", message_count},
          {"duration_ms", to_milliseconds(message_count > 0 ? duration_ns : kNoTime)},
          {"link_limit_ms", link_bytes * 8e3 / aggregators.link_bits_per_second},
          {"floor_ms", to_milliseconds(floor_ns)},
          {"ingress_drops", drop_count},
          {"ingress_drop_percent", to_ratio(drop_count * 100, packet_count)}};
}

/// Returns how long after a process stopped one of its confirmations can still reach `gateway`.
Duration get_in_flight_bound(const GatewaySpec& gateway) {
  Duration bound{};
  for (const PathSpec& path : gateway.paths) {
    bound = std::max(bound, path.rtt / 2 + path.jitter + path.reorder_delay);
  }
  return bound + kSignalDelay;
}

/// Measures from `origin` to each gateway's first confirmation of a message for which
/// `is_counted(row)` holds. Gateways without such a message are left out.
template <typename Predicate>
Json summarize_recovery(const SummaryInput& input, std::string_view kind, Duration at,
                        Duration origin, Predicate is_counted) {
  std::vector<std::int64_t> delays;
  visit_gateways(input.run.messages, [&](std::span<const MessageRow> rows) {
    std::optional<std::int64_t> first_ns;
    for (const MessageRow& row : rows) {
      if (row.confirmed_ns >= origin.count() && !row.copy_destroyed && is_counted(row)) {
        first_ns = std::min(first_ns.value_or(kNoTime), row.confirmed_ns);
      }
    }
    if (first_ns) {
      delays.push_back(*first_ns == kNoTime ? kNoTime : *first_ns - origin.count());
    }
  });
  return {{"kind", kind},
          {"at_s", to_seconds(at)},
          {"measured_from_s", to_seconds(origin)},
          {"gateway_count", delays.size()},
          {"p50_ms", to_milliseconds(select_percentile(delays, 0.5))},
          {"p99_ms", to_milliseconds(select_percentile(delays, 0.99))},
          {"max_ms", to_milliseconds(select_percentile(delays, 1))}};
}

Json summarize_outage(const SummaryInput& input, const Event& event, Duration origin,
                      bool is_aggregator_event) {
  return summarize_recovery(
      input, to_string(event.kind), event.at, origin, [&](const MessageRow& row) {
        const GatewaySpec& gateway = input.scenario.gateways[row.key.gateway];
        return row.confirmed_ns >= (event.at + get_in_flight_bound(gateway)).count() &&
               (is_aggregator_event
                    ? input.scenario.aggregators.lane_count != 0 ||
                          event.selects_aggregator(
                              input.scenario.get_flow_connection(row.key.aggregator))
                    : event.selects_gateway(row.key.gateway));
      });
}

/// Finds the longest time for which a gateway had a message due and heard no confirmation.
Json summarize_confirmation_gap(const SummaryInput& input) {
  Json longest;
  std::int64_t longest_ns = -1;
  std::vector<std::pair<std::int64_t, std::int64_t>> confirmed_and_due;
  visit_gateways(input.run.messages, [&](std::span<const MessageRow> rows) {
    confirmed_and_due.clear();
    for (const MessageRow& row : rows) {
      if (!row.copy_destroyed) {
        confirmed_and_due.emplace_back(row.confirmed_ns, row.due_ns);
      }
    }
    std::ranges::sort(confirmed_and_due);
    std::int64_t oldest_due_ns = kNoTime;
    for (std::size_t index = confirmed_and_due.size(); index-- > 0;) {
      const auto [confirmed_ns, due_ns] = confirmed_and_due[index];
      oldest_due_ns = std::min(oldest_due_ns, due_ns);
      const std::int64_t start_ns =
          std::max(oldest_due_ns, index > 0 ? confirmed_and_due[index - 1].first : 0);
      const std::int64_t gap_ns = confirmed_ns == kNoTime ? kNoTime : confirmed_ns - start_ns;
      if (start_ns != kNoTime && gap_ns > longest_ns) {
        longest_ns = gap_ns;
        longest = {{"duration_ms", to_milliseconds(gap_ns)},
                   {"gateway", rows.front().key.gateway},
                   {"start_s", to_seconds(Duration(start_ns))}};
      }
    }
  });
  return longest;
}

}  // namespace

Json summarize_events(const SummaryInput& input) {
  Json bursts = Json::array();
  Json recoveries = Json::array();
  if (input.scenario.cold_start) {
    recoveries.push_back(
        summarize_recovery(input, "cold_start", 0s, 0s, [](const MessageRow&) { return true; }));
  }
  for (const Event& event : input.scenario.events) {
    const bool is_aggregator_event = event.is_aggregator_fault();
    if (event.at >= input.scenario.duration) {
      continue;
    }
    if (event.kind == EventKind::burst) {
      bursts.push_back(summarize_burst(input, event));
    } else if (is_aggregator_event && input.scenario.aggregators.has_failover()) {
      recoveries.push_back(summarize_outage(input, event, event.at, true));
    } else if (event.is_fault() && event.length) {
      recoveries.push_back(summarize_outage(input, event, event.get_end(), is_aggregator_event));
    }
  }
  return {{"bursts", bursts},
          {"recoveries", recoveries},
          {"longest_confirmation_gap", summarize_confirmation_gap(input)}};
}

}  // namespace pullwire::lab
