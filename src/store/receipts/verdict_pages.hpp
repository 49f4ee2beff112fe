// The verdicts that `StreamReceipts::trim_rejections` has removed from the row of a stream. A
// durable store keeps them in rows of their own, which only the attach of a restored outbox reads.
#pragma once

#include "store/receipts/row_cache.hpp"

namespace pullwire {

/// Trims the rejections, the tags and the fingerprints of a stream row. `synced` are the sequences
/// whose outcomes the sender has synced. The pages are created in `page_cache`, unless it is null.
void trim_receipts(RowCache* page_cache, const StreamId& stream_id, CachedRow& cached,
                   const IntervalSet& synced);

/// An attach may have about this many outcome runs from pages, or its outcome log would overflow.
inline constexpr std::size_t kMaxPagedRunCount = kMaxPendingMessages / 8;

struct PagedVerdicts {
  StreamReceipts verdicts;
  /// The sequences whose pages were not read.
  IntervalSet deferred_sequences;
};

/// Returns the verdicts that the pages have for those of `sequences` that `receipts` has as
/// `forgotten`, up to about `max_run_count` runs. Those of a damaged page are left out.
Result<PagedVerdicts> read_verdict_pages(ReceiptTransaction& transaction, const StreamId& stream_id,
                                         const StreamReceipts& receipts,
                                         const IntervalSet& sequences, std::size_t max_run_count);
/// Returns the range of all pages of a stream.
RowRange make_verdict_page_range(const StreamId& stream_id);

}  // namespace pullwire
