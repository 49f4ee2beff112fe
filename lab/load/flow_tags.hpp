// The pullwire tags of a flow's messages.
#pragma once

#include "lab/scenario/scenario.hpp"
#include "pullwire/sender.hpp"

namespace pullwire::lab {

/// Each flow counts its messages from 0. Beside urgent flows, the normal ones add this to their
/// tags, so that each tag tells its flow.
inline constexpr std::uint64_t kNormalTagOffset = std::uint64_t{1} << 32U;

inline Priority get_flow_priority(const Scenario& scenario, std::uint32_t flow) {
  return scenario.is_urgent_flow(flow) ? Priority::high : Priority::normal;
}

inline std::uint64_t make_tag(const Scenario& scenario, std::uint32_t flow, std::uint32_t index) {
  const bool has_offset = scenario.load.urgent_fraction != 0 && !scenario.is_urgent_flow(flow);
  return index + (has_offset ? kNormalTagOffset : 0);
}

inline std::uint64_t get_message_index(std::uint64_t tag) {
  return tag & ~kNormalTagOffset;
}

/// Returns the part of `state` that concerns `flow`, with indexes in place of tags.
inline RecoveredState select_flow_state(const Scenario& scenario, std::uint32_t flow,
                                        const RecoveredState& state) {
  const auto is_of_flow = [&](std::uint64_t tag) {
    return (tag & kNormalTagOffset) == make_tag(scenario, flow, 0);
  };
  RecoveredState selected;
  for (const std::uint64_t tag : state.pending_tags) {
    if (is_of_flow(tag)) {
      selected.pending_tags.push_back(get_message_index(tag));
    }
  }
  const std::optional<std::uint64_t> last_tag =
      scenario.is_urgent_flow(flow) ? state.last_high_priority_tag : state.last_stored_tag;
  if (last_tag && is_of_flow(*last_tag)) {
    selected.last_stored_tag = get_message_index(*last_tag);
  }
  return selected;
}

}  // namespace pullwire::lab
