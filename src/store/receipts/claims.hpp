// The steps of a claim on decoded rows, which `claim_receipts` and the receipt log share.
#pragma once

#include "store/receipts/row_cache.hpp"

namespace pullwire {

/// Returns whether the row of a connection has `ownership` in this incarnation, and no drain.
bool accepts_claims(CachedRow& connection, const Ownership& ownership, std::uint64_t incarnation);
/// Returns the row of a stream if it belongs to the outbox of `key`.
StreamRow* find_own_stream(CachedRow& stream, const ConnectionKey& key);
/// Adds the verdict, the tag and the fingerprint of `receipt`, whose sequences have no verdict.
/// The caller creates the index row.
void add_claim(StreamRow& row, const Receipt& receipt);

}  // namespace pullwire
