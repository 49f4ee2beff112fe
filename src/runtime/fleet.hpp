// A receiver's entry into its group.
#pragma once

#include "pullwire/receiver.hpp"

namespace pullwire {

/// Returns the entry with which a receiver named `name` joins, given its bound `listen` addresses.
/// Requires a `group_name`.
Result<GroupMember> make_own_member(const MemberOptions& options, const std::string& name,
                                    const std::vector<std::string>& bound_addresses);

}  // namespace pullwire
