// The content of summary.json. docs/contributors/lab-output.md defines every key.
// A time that is infinite, and a figure without data, is null.
#pragma once

#include <nlohmann/json.hpp>
#include <span>

#include "lab/check/checker.hpp"

namespace pullwire::lab {

using Json = nlohmann::ordered_json;

struct SummaryInput {
  const Scenario& scenario;
  const RunMetadata& metadata;
  const CheckedRun& run;
  /// Parallel to `run.messages`; empty if no links were emulated.
  std::span<const std::int64_t> floor_latencies;
};

Json make_summary(const SummaryInput& input);

// The parts of make_summary(). Each returns an object with top-level keys.
Json summarize_latency(const SummaryInput& input);
Json summarize_events(const SummaryInput& input);
Json summarize_faults(const SummaryInput& input);

/// Returns the sum over `samples` for each cause.
Json count_reconnects_by_cause(std::span<const ReconnectSample> samples);

inline Json to_milliseconds(std::int64_t time_ns) {
  return time_ns == kNoTime ? Json() : Json(static_cast<double>(time_ns) / 1e6);
}

template <typename Numerator, typename Denominator>
Json to_ratio(Numerator numerator, Denominator denominator) {
  return denominator > 0 ? Json(static_cast<double>(numerator) / static_cast<double>(denominator))
                         : Json();
}

/// Returns the nearest-rank percentile, or kNoTime if `values` is empty. Reorders `values`.
inline std::int64_t select_percentile(std::span<std::int64_t> values, double fraction) {
  if (values.empty()) {
    return kNoTime;
  }
  const auto rank = static_cast<std::ptrdiff_t>(get_nearest_rank(fraction, values.size()));
  std::ranges::nth_element(values, values.begin() + rank - 1);
  return values[rank - 1];
}

}  // namespace pullwire::lab
