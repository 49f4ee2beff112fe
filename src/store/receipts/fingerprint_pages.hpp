// The runs that `FingerprintChain::trim_runs` has removed from the row of a stream. A durable store
// keeps them in rows of their own, which only the attach of a restored outbox reads.
#pragma once

#include "store/receipts/row_cache.hpp"

namespace pullwire {

/// Trims the runs of a stream row whose verdicts are all `forgotten` there. The page is created in
/// `page_cache`, unless it is null.
void trim_fingerprints(RowCache* page_cache, const StreamId& stream_id, CachedRow& cached);

/// Returns `chain` with its trimmed runs from `first_sequence` on. The sequences of a damaged page,
/// and those beyond what an attach reply can have, are left without a proof.
Result<FingerprintChain> read_fingerprint_pages(ReceiptTransaction& transaction,
                                                const StreamId& stream_id,
                                                const FingerprintChain& chain,
                                                std::uint64_t first_sequence);
/// Returns the range of all pages of a stream.
RowRange make_fingerprint_page_range(const StreamId& stream_id);

}  // namespace pullwire
