// The latency of an ideal transport that also knows the ingress link.
#pragma once

#include <span>
#include <vector>

#include "lab/check/checker.hpp"

namespace pullwire::networks {

/// Returns a latency for each of `messages`, which are sorted by key.
///
/// It adds three things to the floor of lab/report/floor.hpp: the ingress link serves messages in
/// the order of their first bytes, at its rate less the cross traffic; a paused aggregator
/// receives nothing and a stalled consumer takes nothing; an ordered message waits for its
/// predecessors.
std::vector<std::int64_t> compute_ideal_latencies(const lab::Scenario& scenario,
                                                  std::span<const lab::MessageRow> messages);

}  // namespace pullwire::networks
