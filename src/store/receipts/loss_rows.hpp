// The store's own report of what was lost before a promotion and not replayed.
#pragma once

#include "pullwire/promotion.hpp"
#include "store/receipts/row_cache.hpp"

namespace pullwire {

/// Writes a row for each of `losses`, unless the store already has that row.
Status store_losses(RowCache& cache, std::span<const LostMessages> losses);

}  // namespace pullwire
