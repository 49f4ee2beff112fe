// The migration of the receipts that releases with wire version 3 stored.
#pragma once

#include "store/receipts/row_cache.hpp"

namespace pullwire {

/// Turns `receipts`, which are all those of their sender names, into rows of `cache`.
Status migrate_receipts(RowCache& cache, std::span<const LegacyReceipt> receipts);

/// Returns the sequence below which an earlier release may have evicted receipts of the stream.
std::uint64_t find_evicted_end(const HorizonRow& horizon, const StreamId& stream_id,
                               const StreamRow& row);

/// Whether an earlier release may have drawn `stream_id`.
bool is_legacy_stream_id(const StreamId& stream_id);

}  // namespace pullwire
