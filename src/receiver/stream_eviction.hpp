// Bounds the streams that are remembered of a sender name. See journal/evicted-streams.md.
#pragma once

#include "receiver/receipt_writer.hpp"
#include "wire/attach.hpp"

namespace pullwire {

/// Returns the streams of `sender`, oldest first.
std::vector<StreamRecord*> sort_by_age(SenderRecord& sender);

/// Of the streams that are not in use, deletes all but the latest `kept_count`, and merges the
/// receipts of all but the latest sixteenth of those. Raises the horizon over what it deletes.
void evict_old_streams(SenderRecord& sender, std::size_t kept_count, ReceiptWriter& writer);

/// Takes a stored receipt that has a reserved stream id.
void merge_horizon(EvictionHorizon& horizon, const Receipt& receipt);

/// Returns whether the last stream of `request` counts as new only because its sender has never
/// been attached. A copy of the outbox may have delivered that stream before it was evicted.
bool may_have_evicted_copy(const SenderRecord& sender, const AttachRequest& request);

/// Gives the verdict `forgotten` to each stored message of `request` whose receipt may have been
/// evicted, so that it is not handed over. `sender` must have the request's streams.
void forget_evicted_messages(SenderRecord& sender, const AttachRequest& request,
                             ReceiptWriter& writer);

}  // namespace pullwire
