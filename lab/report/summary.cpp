#include "lab/report/summary.hpp"

#include <future>

namespace pullwire::lab {
namespace {

/// The measurement window is `[warmup, duration)`.
bool is_in_window(const Scenario& scenario, std::int64_t time_ns) {
  return scenario.warmup.count() <= time_ns && time_ns < scenario.duration.count();
}

struct MessageTotals {
  std::uint64_t delivered_count = 0;
  std::uint64_t rejected_count = 0;
  std::uint64_t destroyed_count = 0;
  std::uint64_t redelivered_count = 0;
  std::uint64_t handed_count = 0;
  std::uint64_t flagged_count = 0;
  std::uint64_t payload_bytes = 0;
  std::uint64_t window_offered_bytes = 0;
  std::uint64_t window_confirmed_bytes = 0;
  std::uint64_t window_confirmed_count = 0;
  std::uint64_t window_taken_count = 0;
};

MessageTotals count_messages(const SummaryInput& input) {
  MessageTotals totals;
  for (const MessageRow& row : input.run.messages) {
    totals.delivered_count += row.outcome == RecordedOutcome::delivered ? 1 : 0;
    totals.rejected_count += row.outcome == RecordedOutcome::rejected ? 1 : 0;
    totals.destroyed_count += row.copy_destroyed ? 1 : 0;
    totals.redelivered_count += row.redelivered_count;
    totals.handed_count += row.handed_count > 0 ? 1 : 0;
    totals.flagged_count += row.redelivered_count > 0 ? 1 : 0;
    totals.payload_bytes += row.size;
    totals.window_offered_bytes += is_in_window(input.scenario, row.due_ns) ? row.size : 0;
    totals.window_taken_count += is_in_window(input.scenario, row.taken_ns) ? 1 : 0;
    if (is_in_window(input.scenario, row.confirmed_ns)) {
      totals.window_confirmed_bytes += row.size;
      ++totals.window_confirmed_count;
    }
  }
  return totals;
}

Json summarize_verdict(const SummaryInput& input) {
  const Violations& violations = input.run.violations;
  Json counts;
  for (std::size_t kind = 0; kind < kViolationKindCount; ++kind) {
    counts[std::string(to_string(static_cast<ViolationKind>(kind)))] = violations.counts[kind];
  }
  return {{"scenario", input.scenario.name},
          {"seed", input.scenario.seed},
          {"transport", input.metadata.transport},
          {"simulated", input.metadata.simulated},
          {"direct", input.metadata.direct},
          {"time_dilation", input.metadata.time_dilation},
          {"ordered", input.scenario.load.ordered},
          {"gateway_count", input.scenario.gateways.size()},
          {"aggregator_count", input.scenario.aggregators.count},
          {"notes", input.metadata.notes},
          {"valid", input.run.invalid_reasons.empty()},
          {"invalid_reasons", input.run.invalid_reasons},
          {"violations", violations.get_total_count()},
          {"violations_by_kind", counts},
          {"violation_examples", violations.examples}};
}

Json summarize_throughput(const SummaryInput& input, const MessageTotals& totals) {
  const std::int64_t connect_ns = input.run.gateway_totals.max_connect_ns;
  const double window_s = to_seconds(input.scenario.duration - input.scenario.warmup);
  const std::uint64_t offered_count = input.run.messages.size();
  return {{"messages",
           {{"offered", offered_count},
            {"delivered", totals.delivered_count},
            {"rejected", totals.rejected_count},
            {"unconfirmed", offered_count - totals.delivered_count - totals.rejected_count},
            {"destroyed", totals.destroyed_count},
            {"redelivered", totals.redelivered_count}}},
          {"flagged_percent", to_ratio(totals.flagged_count * 100, totals.handed_count)},
          {"confirmed_per_s", to_ratio(totals.window_confirmed_count, window_s)},
          {"offered_mb_s", to_ratio(totals.window_offered_bytes, window_s * 1e6)},
          {"goodput_mb_s", to_ratio(totals.window_confirmed_bytes, window_s * 1e6)},
          {"reconnects", input.run.gateway_totals.reconnects},
          {"reconnects_by_cause", count_reconnects_by_cause(input.run.reconnects)},
          {"max_connect_ms", to_milliseconds(connect_ns == 0 ? kNoTime : connect_ns)}};
}

Json summarize_network(const SummaryInput& input, const MessageTotals& totals) {
  TimelineSample sum;
  for (const TimelineSample& sample : input.run.timeline) {
    sum.ingress_packets += sample.ingress_packets;
    sum.ingress_bytes += sample.ingress_bytes;
    sum.buffer_drops += sample.buffer_drops;
    sum.unscheduled_drops += sample.unscheduled_drops;
    sum.socket_drops += sample.socket_drops;
    sum.ingress_queue_max_ns = std::max(sum.ingress_queue_max_ns, sample.ingress_queue_max_ns);
  }
  Json drops_by_queue = input.metadata.drops_by_queue;
  drops_by_queue["ingress_buffer"] = sum.buffer_drops;
  drops_by_queue["receiver_socket"] = sum.socket_drops;
  const std::uint64_t drop_count = sum.buffer_drops + sum.socket_drops;
  // Without an emulator nothing counts wire bytes.
  const std::uint64_t payload_bytes = sum.ingress_packets > 0 ? totals.payload_bytes : 0;
  return {{"ingress_packets", sum.ingress_packets},
          {"ingress_drops", drop_count},
          {"ingress_drop_percent", to_ratio(drop_count * 100, sum.ingress_packets)},
          {"unscheduled_drops", sum.unscheduled_drops},
          {"ingress_queue_max_us", sum.ingress_queue_max_ns / 1000},
          {"drops_by_queue", drops_by_queue},
          {"payload_bytes", totals.payload_bytes},
          {"wire_bytes", sum.ingress_bytes},
          {"wire_bytes_per_payload_byte", to_ratio(sum.ingress_bytes, payload_bytes)},
          {"return_packets", input.metadata.return_packets},
          {"return_bytes", input.metadata.return_bytes},
          {"return_bytes_per_payload_byte", to_ratio(input.metadata.return_bytes, payload_bytes)}};
}

Json summarize_resources(const SummaryInput& input, const MessageTotals& totals) {
  std::uint64_t window_cpu_ns = 0;
  std::uint64_t max_unconsumed_bytes = 0;
  std::uint64_t max_rss_bytes = 0;
  for (const TimelineSample& sample : input.run.timeline) {
    if (is_in_window(input.scenario, sample.interval * kSampleIntervalNs)) {
      window_cpu_ns += sample.cpu_ns;
    }
    max_unconsumed_bytes = std::max(max_unconsumed_bytes, sample.unconsumed_bytes);
    max_rss_bytes = std::max(max_rss_bytes, sample.rss_bytes);
  }
  const GatewayTotals& gateways = input.run.gateway_totals;
  const std::uint64_t message_count = input.run.messages.size();
  const std::int64_t window_ns = (input.scenario.duration - input.scenario.warmup).count();
  Json resources = {
      {"aggregator_cpu_us_per_message", to_ratio(window_cpu_ns, totals.window_taken_count * 1000)},
      {"aggregator_cores", to_ratio(window_cpu_ns, window_ns * input.scenario.aggregators.count)},
      {"gateway_cpu_us_per_message", to_ratio(gateways.cpu_ns, message_count * 1000)},
      {"softirq_us_per_message", to_ratio(input.metadata.softirq_ns, message_count * 1000)},
      {"max_aggregator_rss_bytes", max_rss_bytes},
      {"max_gateway_rss_bytes", gateways.max_rss_bytes}};
  if (input.metadata.simulated) {
    for (Json& kernel_figure : resources) {
      kernel_figure = nullptr;
    }
  }
  resources["max_unconsumed_bytes"] = max_unconsumed_bytes;
  resources["max_send_buffer_bytes"] = gateways.max_send_buffer_bytes;
  return resources;
}

Json summarize_lateness(const SummaryInput& input) {
  const auto summarize = [&](const Histogram& histogram) -> Json {
    const double unit_ns = input.metadata.time_dilation * 1e6;
    return {{"p99", to_ratio(histogram.get_percentile_ns(0.99), unit_ns)},
            {"max", to_ratio(histogram.max_ns, unit_ns)}};
  };
  return {{"lateness_ms",
           {{"emulator_up", summarize(input.metadata.emulator_lateness_up)},
            {"emulator_down", summarize(input.metadata.emulator_lateness_down)},
            {"load_generator", summarize(input.run.gateway_totals.lateness)}}},
          {"accidental_drops", input.metadata.accidental_drops},
          {"counters", input.metadata.counters}};
}

}  // namespace

Json count_reconnects_by_cause(std::span<const ReconnectSample> samples) {
  Json counts;
  for (std::size_t cause = 0; cause < kReconnectCauseNames.size(); ++cause) {
    std::uint64_t count = 0;
    for (const ReconnectSample& sample : samples) {
      count += sample.counts[cause];
    }
    counts[std::string(kReconnectCauseNames[cause])] = count;
  }
  return counts;
}

Json make_summary(const SummaryInput& input) {
  auto events = std::async(std::launch::async, summarize_events, std::cref(input));
  const MessageTotals totals = count_messages(input);
  Json summary = summarize_verdict(input);
  summary.update(summarize_throughput(input, totals));
  summary.update(summarize_network(input, totals));
  summary.update(summarize_resources(input, totals));
  summary.update(summarize_lateness(input));
  const Json latency = summarize_latency(input);
  summary.update(events.get());
  summary.update(summarize_faults(input));
  summary.update(latency);
  return summary;
}

}  // namespace pullwire::lab
