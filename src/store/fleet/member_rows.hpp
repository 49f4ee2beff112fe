// Reads the row that has the member lists of all groups of a store, and the members' loads.
#pragma once

#include "store/receipts/row_cache.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

std::string make_member_key();

/// Takes the loaded row of `make_member_key`. Returns nothing if it is damaged.
std::optional<MemberRow> read_member_row(const CachedRow& cached);
Error make_damaged_members_error();

struct AttachBatchResult {
  /// Set if a request asks for its member list, unless the row is damaged.
  std::optional<MemberRow> members;
  std::vector<Result<AttachResult>> attaches;
};

/// Calls `attach_connections`, and before that reads the member lists if a request needs one.
Result<AttachBatchResult> attach_with_members(ReceiptStore& store,
                                              std::span<const AttachOperation> operations);

}  // namespace pullwire
