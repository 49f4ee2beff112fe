// Latency percentiles: overall, by class and by second.
#include <future>

#include "lab/report/floor.hpp"
#include "lab/report/summary.hpp"

namespace pullwire::lab {
namespace {

constexpr std::int64_t kSecondNs = 1'000'000'000;

/// Returns the whole second of `time_ns`, limited to the length of the run.
std::size_t get_second(const Scenario& scenario, std::int64_t time_ns) {
  const std::int64_t end_ns = (scenario.duration + scenario.drain_timeout).count();
  return static_cast<std::size_t>(std::clamp<std::int64_t>(time_ns, 0, end_ns) / kSecondNs);
}

/// The latencies of the messages that are due after the warm-up.
class LatencySet {
 public:
  explicit LatencySet(const Scenario& scenario) : scenario_(&scenario) {}

  void add_message(const MessageRow& row, std::int64_t latency_ns) {
    if (row.due_ns >= scenario_->warmup.count()) {
      const std::size_t second = get_second(*scenario_, row.due_ns);
      seconds_.resize(std::max(seconds_.size(), second + 1));
      seconds_[second].push_back(latency_ns);
    }
  }

  Json summarize() {
    std::vector<std::int64_t> all;
    std::int64_t worst_p99_ns = 0;
    for (std::vector<std::int64_t>& second : seconds_) {
      if (!second.empty()) {
        worst_p99_ns = std::max(worst_p99_ns, select_percentile(second, 0.99));
        all.insert(all.end(), second.begin(), second.end());
      }
    }
    return {{"count", all.size()},
            {"p50", to_milliseconds(select_percentile(all, 0.5))},
            {"p99", to_milliseconds(select_percentile(all, 0.99))},
            {"p999", to_milliseconds(select_percentile(all, 0.999))},
            {"max", to_milliseconds(select_percentile(all, 1))},
            {"worst_second_p99", to_milliseconds(all.empty() ? kNoTime : worst_p99_ns)}};
  }

 private:
  const Scenario* scenario_;
  std::vector<std::vector<std::int64_t>> seconds_;
};

/// Returns one object per class. A message with a class of `class_count` or more is left out.
template <typename Classifier>
Json summarize_classes(const SummaryInput& input, const char* key, std::size_t class_count,
                       Classifier get_class) {
  std::vector<LatencySet> sets(class_count, LatencySet(input.scenario));
  for (const MessageRow& row : input.run.messages) {
    if (const std::size_t index = get_class(row); index < class_count) {
      sets[index].add_message(row, row.get_latency_ns());
    }
  }
  Json classes = Json::array();
  for (LatencySet& set : sets) {
    classes.push_back({{key, classes.size()}, {"latency_ms", set.summarize()}});
  }
  return classes;
}

Json summarize_size_bands(const SummaryInput& input) {
  const std::vector<SizeBand>& bands = input.scenario.load.sizes;
  Json classes = summarize_classes(input, "band", bands.size(), [&](const MessageRow& row) {
    return static_cast<std::size_t>(std::ranges::find_if(bands,
                                                         [&](const SizeBand& band) {
                                                           return band.min_bytes <= row.size &&
                                                                  row.size <= band.max_bytes;
                                                         }) -
                                    bands.begin());
  });
  for (std::size_t index = 0; index < bands.size(); ++index) {
    classes[index]["min_bytes"] = bands[index].min_bytes;
    classes[index]["max_bytes"] = bands[index].max_bytes;
  }
  return classes;
}

Json summarize_groups(const SummaryInput& input) {
  return summarize_classes(input, "group", input.scenario.group_count, [&](const MessageRow& row) {
    return input.scenario.gateways[row.key.gateway].group;
  });
}

Json summarize_aggregators(const SummaryInput& input) {
  return summarize_classes(input, "aggregator", input.scenario.count_flows(),
                           [](const MessageRow& row) { return row.key.aggregator; });
}

Json summarize_priorities(const SummaryInput& input) {
  return summarize_classes(input, "urgent", 2, [&](const MessageRow& row) {
    return input.scenario.is_urgent_flow(row.key.aggregator) ? 1U : 0U;
  });
}

/// Returns the gateway with the highest p99.
Json summarize_worst_gateway(const SummaryInput& input) {
  Json worst;
  double worst_p99 = -1;
  visit_gateways(input.run.messages, [&](std::span<const MessageRow> rows) {
    LatencySet set(input.scenario);
    for (const MessageRow& row : rows) {
      set.add_message(row, row.get_latency_ns());
    }
    const Json latency = set.summarize();
    const double p99 = latency["p99"].is_null() ? HUGE_VAL : latency["p99"].get<double>();
    if (latency["count"] > 0 && p99 > worst_p99) {
      worst_p99 = p99;
      worst = {{"gateway", rows.front().key.gateway}, {"latency_ms", latency}};
    }
  });
  return worst;
}

Json summarize_floor(const SummaryInput& input) {
  LatencySet set(input.scenario);
  for (std::size_t index = 0; index < input.floor_latencies.size(); ++index) {
    set.add_message(input.run.messages[index], input.floor_latencies[index]);
  }
  return set.summarize();
}

Json summarize_seconds(const SummaryInput& input) {
  struct Second {
    std::vector<std::int64_t> latencies;
    std::vector<std::int64_t> floor_latencies;
    std::uint64_t taken_count = 0;
    std::uint64_t confirmed_count = 0;
    std::uint64_t flagged_count = 0;
    std::vector<ReconnectSample> reconnects;
  };
  std::vector<Second> seconds;
  const auto find_second = [&](std::int64_t time_ns) -> Second& {
    const std::size_t index = get_second(input.scenario, time_ns);
    seconds.resize(std::max(seconds.size(), index + 1));
    return seconds[index];
  };
  for (std::size_t index = 0; index < input.run.messages.size(); ++index) {
    const MessageRow& row = input.run.messages[index];
    find_second(row.due_ns).latencies.push_back(row.get_latency_ns());
    if (!input.floor_latencies.empty()) {
      find_second(row.due_ns).floor_latencies.push_back(input.floor_latencies[index]);
    }
    if (row.taken_ns != kNoTime) {
      ++find_second(row.taken_ns).taken_count;
    }
    if (row.confirmed_ns != kNoTime) {
      ++find_second(row.confirmed_ns).confirmed_count;
      find_second(row.confirmed_ns).flagged_count += row.redelivered_count > 0 ? 1 : 0;
    }
  }
  for (const ReconnectSample& sample : input.run.reconnects) {
    find_second(sample.second * kSecondNs).reconnects.push_back(sample);
  }
  Json rows = Json::array();
  for (Second& second : seconds) {
    rows.push_back(
        {{"second", rows.size()},
         {"offered", second.latencies.size()},
         {"taken", second.taken_count},
         {"confirmed", second.confirmed_count},
         {"flagged", second.flagged_count},
         {"reconnects", count_reconnects_by_cause(second.reconnects)},
         {"p50_ms", to_milliseconds(select_percentile(second.latencies, 0.5))},
         {"p99_ms", to_milliseconds(select_percentile(second.latencies, 0.99))},
         {"max_ms", to_milliseconds(select_percentile(second.latencies, 1))},
         {"floor_p99_ms", to_milliseconds(select_percentile(second.floor_latencies, 0.99))}});
  }
  return rows;
}

}  // namespace

Json summarize_latency(const SummaryInput& input) {
  const auto start = [&](Json (*summarize)(const SummaryInput&)) {
    return std::async(std::launch::async, summarize, std::cref(input));
  };
  auto floor = start(summarize_floor);
  auto size_bands = start(summarize_size_bands);
  auto groups = start(summarize_groups);
  auto aggregators = start(summarize_aggregators);
  auto priorities = start(summarize_priorities);
  auto worst_gateway = start(summarize_worst_gateway);
  auto seconds = start(summarize_seconds);
  LatencySet all(input.scenario);
  for (const MessageRow& row : input.run.messages) {
    all.add_message(row, row.get_latency_ns());
  }
  return {{"latency_ms", all.summarize()},        {"floor_ms", floor.get()},
          {"by_size_band", size_bands.get()},     {"by_group", groups.get()},
          {"by_aggregator", aggregators.get()},   {"by_priority", priorities.get()},
          {"worst_gateway", worst_gateway.get()}, {"by_second", seconds.get()}};
}

}  // namespace pullwire::lab
