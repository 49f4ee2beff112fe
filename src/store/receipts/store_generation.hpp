// The row that records the latest promotion. docs/contributors/rollback.md has the rules.
#pragma once

#include <string_view>

#include "base/time.hpp"
#include "pullwire/promotion.hpp"
#include "store/receipts/row_cache.hpp"

namespace pullwire {

/// A store that refuses to work until its promotion has this text in its errors.
inline constexpr std::string_view kPromoteCommandText = "`pullwire store promote`";

/// The next `load_rows` reads the row.
CachedRow& request_generation_row(RowCache& cache);
/// Requires that the row is loaded. Returns zeros if it is missing or damaged.
StoreGeneration get_store_generation(RowCache& cache);
/// Returns the `Ownership::incarnation` of every current ownership. It includes the generation, so
/// that a promotion ends all ownerships with one write. Requires that the row is loaded.
std::uint64_t get_ownership_incarnation(RowCache& cache);
Error make_damaged_generation_error();

/// The first step of a promotion: writes the next generation, and commits `transaction`.
PULLWIRE_API Result<StoreGeneration> commit_generation(ReceiptTransaction& transaction,
                                                       PromotionMode mode, WallTime now);
/// `commit_generation`, and then `close_logs`.
Result<StoreGeneration> promote_store(ReceiptStore& store, PromotionMode mode, WallTime now);

}  // namespace pullwire
