// Checks the names of groups, and makes a receiver's entry in a member list.
#pragma once

#include "pullwire/receiver.hpp"

namespace pullwire {

Status validate_group_name(const std::string& name, bool has_lanes);

/// Returns the entry with which a receiver named `name` joins, given its bound `listen` addresses.
/// Requires a `group_name`.
Result<GroupMember> make_own_member(const MemberOptions& options, const std::string& name,
                                    const std::vector<std::string>& bound_addresses);

}  // namespace pullwire
