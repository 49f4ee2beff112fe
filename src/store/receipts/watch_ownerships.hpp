// Finds out with one row whether any ownership in a shared store needs a check.
#pragma once

#include "store/receipts/row_cache.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

/// While two reads give equal values, no connection has got a contest mark between them, and the
/// store has not restarted.
struct ContestState {
  std::uint64_t incarnation = 0;
  /// The latest new mark of any connection; all zeros before the first.
  UniqueId latest_mark;

  bool operator==(const ContestState&) const = default;
};

struct WatchResult {
  /// Read before `checks`. Empty if its row is damaged.
  std::optional<ContestState> contest_state;
  std::vector<CheckResult> checks;
  /// Empty if its row is damaged.
  std::optional<MemberRow> members;
};

/// Reads the ContestState and the member lists, and then calls `check_ownerships` unless
/// `operations` is empty.
Result<WatchResult> watch_ownerships(ReceiptStore& store,
                                     std::span<const CheckOperation> operations);

/// Changes the ContestState, in the transaction that sets `mark`. It must be that transaction's
/// last lock, because all contests of the store share it.
Status publish_contest(RowCache& cache, const UniqueId& mark);

}  // namespace pullwire
