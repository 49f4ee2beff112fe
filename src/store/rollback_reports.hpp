// The `receipts_lost` and `outbox_behind` reports that a store keeps until they are acknowledged.
#pragma once

#include "store/row_cache.hpp"
#include "store/store_requests.hpp"

namespace pullwire {

/// Applies the acknowledgement and the `outbox_behind` report of an accepted attach to the
/// connection's report row, adds `lost_ranges`, and puts what is then pending into `result`.
void update_reports(const AttachOperation& operation, std::vector<StreamRange> lost_ranges,
                    ConnectionRow& connection, CachedRow& cached_reports, AttachResult& result);

}  // namespace pullwire
