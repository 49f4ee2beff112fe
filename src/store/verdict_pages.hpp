// The verdicts that `StreamReceipts::trim_rejections` has removed from the row of a stream. A
// durable store keeps them in rows of their own, which only the attach of a restored outbox reads.
#pragma once

#include "store/row_cache.hpp"

namespace pullwire {

/// Trims the rejections and the tags of a stream row. `synced` are the sequences whose outcomes the
/// sender has synced. The pages are created in `page_cache`, unless it is null.
void trim_receipts(RowCache* page_cache, const StreamId& stream_id, CachedRow& cached,
                   const IntervalSet& synced);
/// Returns the verdicts that the pages have for those of `sequences` that `receipts` has as
/// `forgotten`. Those of a damaged page are left out.
Result<StreamReceipts> read_verdict_pages(ReceiptTransaction& transaction,
                                          const StreamId& stream_id, const StreamReceipts& receipts,
                                          const IntervalSet& sequences);
/// Returns the range of all pages of a stream.
RowRange make_verdict_page_range(const StreamId& stream_id);

}  // namespace pullwire
