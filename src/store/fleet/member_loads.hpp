// The rows in which the receivers with one member name report their connections, one per shard.
#pragma once

#include "pullwire/fleet.hpp"
#include "store/receipts/row_cache.hpp"

namespace pullwire {

/// A shard writes an unchanged load this often.
inline constexpr Duration kLoadRepeatInterval = 10s;

RowRange make_load_range(const std::string& member_name);

/// Sets the `report_time` and `connection_count` of `status` from the rows of `make_load_range`.
void add_load(const std::vector<StoredRow>& rows, MemberStatus& status);

/// Deletes the rows of the other receivers with `member_name` that have stopped reporting, judged
/// by the clock of the receiver that writes `own_load`.
Status delete_stale_loads(ReceiptTransaction& transaction, RowCache& cache,
                          const std::string& member_name, const MemberLoadRow& own_load);

}  // namespace pullwire
