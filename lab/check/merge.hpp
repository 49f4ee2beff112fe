// Combines the records of all processes into one record per subject.
#pragma once

#include <map>
#include <vector>

#include "lab/record/records.hpp"
#include "lab/scenario/scenario.hpp"

namespace pullwire::lab {

struct MergedMessages {
  /// Sorted by key.
  std::vector<SendRecord> sends;
  /// Parallel to `sends`.
  std::vector<ReceiveRecord> receives;
  /// Handed over or in a SQL ledger, but offered by no gateway.
  std::vector<MessageKey> unoffered_keys;
  /// By SQL ledger: the start of its latest read, which gives `applied_count`.
  std::map<std::uint32_t, std::int64_t> ledger_read_ns;
};

/// Takes linear time. Fails if a send record is outside the scenario or an index is missing.
Result<MergedMessages> merge_messages(const Scenario& scenario, const Records& records);

/// Returns one sample per interval and aggregator, in that order, without gaps.
Result<std::vector<TimelineSample>> merge_samples(const Scenario& scenario,
                                                  const std::vector<TimelineSample>& samples);

GatewayTotals merge_gateway_totals(const std::vector<GatewayTotals>& totals);

}  // namespace pullwire::lab
