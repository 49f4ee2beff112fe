// The operator's part of a `remove_member` event, for real sockets and the simulator.
#pragma once

#include <algorithm>

#include "lab/load/names.hpp"
#include "pullwire/fleet.hpp"

namespace pullwire::lab {

inline constexpr Duration kDrainPollInterval = std::chrono::milliseconds(100);

/// Drains the member `name` unless it is draining, and returns whether it carries nothing.
inline Result<bool> advance_drain(ReceiptStore& store, const std::string& name) {
  const auto members = list_group_members(store);
  if (!members) {
    return members.error();
  }
  const auto status = std::ranges::find(
      *members, name, [](const MemberStatus& listed) { return listed.member.name; });
  if (status != members->end() && status->member.weight == 0) {
    return status->is_drained();
  }
  const Status drained = drain_group_member(store, kGroupName, name);
  return drained ? Result(false) : drained.error();
}

}  // namespace pullwire::lab
