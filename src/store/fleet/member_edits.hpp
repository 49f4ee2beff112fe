// Changes the member lists of a store. The callers have checked the syntax of names and addresses.
#pragma once

#include "pullwire/fleet.hpp"

namespace pullwire {

/// As `add_group_member`.
Status store_member(ReceiptStore& store, const std::string& group_name, const GroupMember& member);
/// For a starting receiver. Adds `member` if it is absent. A listed one keeps its weight, and takes
/// the addresses unless `store_member` has set its own.
Status join_group(ReceiptStore& store, const std::string& group_name, const GroupMember& member);

}  // namespace pullwire
