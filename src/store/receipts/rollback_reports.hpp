// The `receipts_lost` and `outbox_behind` reports that a store keeps until they are acknowledged.
#pragma once

#include "store/receipts/row_cache.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

/// Merges the report row `source` into `target`, which is that of `key`, and deletes it.
void move_reports(CachedRow& source, const ConnectionKey& key, CachedRow& target);

/// Applies the acknowledgement and the `outbox_behind` report of an accepted attach to the
/// connection's report row, adds `lost_ranges`, and puts what is then pending into `result`.
void update_reports(const AttachOperation& operation, std::vector<StreamRange> lost_ranges,
                    ConnectionRow& connection, CachedRow& cached_reports, AttachResult& result);

}  // namespace pullwire
