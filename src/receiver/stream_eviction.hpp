// Bounds the streams that are remembered of a sender name. See journal/evicted-streams.md.
#pragma once

#include "receiver/receipt_writer.hpp"
#include "wire/attach.hpp"

namespace pullwire {

/// Records in the store that the streams of answering senders are still in use, where they would
/// otherwise be evicted early, or be taken for evicted ones.
void renew_streams(SenderRecord& sender, std::size_t kept_count, ReceiptWriter& writer);

/// Of the streams that are not in use, keeps at least the `kept_count` that were used last, and
/// merges the receipts of all but the last sixteenth of those. Raises the horizon over what it
/// deletes.
void evict_old_streams(SenderRecord& sender, std::size_t kept_count, ReceiptWriter& writer);

/// Takes a stored receipt that has a reserved stream id.
void merge_horizon(EvictionHorizon& horizon, const Receipt& receipt);

/// Gives the verdict `forgotten` to each exposed message of `request` whose receipt may have been
/// evicted, so that it is not handed over, and sets each stream's `trusted_sequence`. `sender` must
/// have the request's streams.
void forget_evicted_messages(SenderRecord& sender, const AttachRequest& request,
                             ReceiptWriter& writer);

}  // namespace pullwire
