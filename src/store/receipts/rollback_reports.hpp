// The `receipts_lost` and `outbox_behind` reports that a store keeps until they are acknowledged.
#pragma once

#include "store/receipts/lost_receipts.hpp"
#include "store/receipts/row_cache.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

/// Merges the report row `source` into `target`, which is that of `key`, and deletes it.
void move_reports(CachedRow& source, const ConnectionKey& key, CachedRow& target);

/// Removes the `receipts_lost` that waits for the receiving application, and appends its ranges to
/// `ranges`. For a loss that was found before the promotion that accounts for it.
void take_receiver_loss(CachedRow& cached_reports, std::vector<StreamRange>& ranges);

/// Applies the acknowledgement and the `outbox_behind` report of an accepted attach to the
/// connection's report row, adds `losses`, and puts what is then pending into `result`.
void update_reports(const AttachOperation& operation, LossReports losses, ConnectionRow& connection,
                    CachedRow& cached_reports, AttachResult& result);

}  // namespace pullwire
