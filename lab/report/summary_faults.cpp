// The cost of each event that pauses, kills or stops a process.
#include <map>

#include "lab/report/summary.hpp"

namespace pullwire::lab {
namespace {

/// The message whose latency is the p99 of those that are due in one second.
struct SecondPercentile {
  std::int64_t latency_ns = 0;
  /// When it was confirmed, or when it was due if it never was.
  std::int64_t time_ns = 0;
  auto operator<=>(const SecondPercentile&) const = default;
};

std::vector<SecondPercentile> list_second_percentiles(const SummaryInput& input) {
  std::map<std::int64_t, std::vector<SecondPercentile>> seconds;
  for (const MessageRow& row : input.run.messages) {
    if (row.due_ns >= input.scenario.warmup.count()) {
      seconds[Duration(row.due_ns) / 1s].push_back(
          {row.get_latency_ns(), row.confirmed_ns == kNoTime ? row.due_ns : row.confirmed_ns});
    }
  }
  std::vector<SecondPercentile> percentiles;
  for (auto& [second, messages] : seconds) {
    const auto rank = static_cast<std::ptrdiff_t>(get_nearest_rank(0.99, messages.size()));
    std::ranges::nth_element(messages, messages.begin() + rank - 1);
    percentiles.push_back(messages[rank - 1]);
  }
  return percentiles;
}

/// Returns the start of the first fault that is later than `event`, or kNoTime.
std::int64_t find_next_fault_ns(const Scenario& scenario, const Event& event) {
  const auto next = std::ranges::find_if(scenario.events, [&](const Event& other) {
    return other.is_fault() && event.at < other.at && other.at < scenario.duration;
  });
  return next == scenario.events.end() ? kNoTime : next->at.count();
}

Json get_unwritable_time(const RunMetadata& metadata, std::size_t event_index) {
  const auto outage =
      std::ranges::find(metadata.database_outages, event_index, &DatabaseOutage::event_index);
  return outage == metadata.database_outages.end()
             ? Json()
             : to_ratio(outage->length_ns, metadata.time_dilation * 1e6);
}

/// A second counts for the fault during which its p99 message was confirmed. The second before a
/// fault thereby counts for that fault if the fault delayed its last messages.
Json summarize_fault(const SummaryInput& input, std::size_t event_index,
                     std::span<const SecondPercentile> percentiles) {
  const Event& event = input.scenario.events[event_index];
  const std::int64_t end_ns = find_next_fault_ns(input.scenario, event);
  const auto is_in_window = [&](std::int64_t time_ns) {
    return event.at.count() <= time_ns && time_ns < end_ns;
  };
  std::uint64_t second_count = 0;
  std::int64_t worst_p99_ns = 0;
  for (const SecondPercentile& percentile : percentiles) {
    if (is_in_window(percentile.time_ns)) {
      ++second_count;
      worst_p99_ns = std::max(worst_p99_ns, percentile.latency_ns);
    }
  }
  std::uint64_t handshake_count = 0;
  for (const TimelineSample& sample : input.run.timeline) {
    const std::int64_t last_ns = (sample.interval + 1) * kSampleIntervalNs - 1;
    handshake_count += is_in_window(last_ns) ? sample.handshakes : 0;
  }
  return {{"kind", to_string(event.kind)},
          {"at_s", to_seconds(event.at)},
          {"unwritable_ms", get_unwritable_time(input.metadata, event_index)},
          {"second_count", second_count},
          {"worst_second_p99_ms", to_milliseconds(second_count > 0 ? worst_p99_ns : kNoTime)},
          {"handshakes", input.metadata.transport == "pullwire" ? Json(handshake_count) : Json()}};
}

}  // namespace

Json summarize_faults(const SummaryInput& input) {
  Json faults = Json::array();
  if (input.scenario.has_outage()) {
    const std::vector<SecondPercentile> percentiles = list_second_percentiles(input);
    for (std::size_t index = 0; index < input.scenario.events.size(); ++index) {
      const Event& event = input.scenario.events[index];
      if (event.is_fault() && event.at < input.scenario.duration) {
        faults.push_back(summarize_fault(input, index, percentiles));
      }
    }
  }
  return {{"faults", faults}};
}

}  // namespace pullwire::lab
