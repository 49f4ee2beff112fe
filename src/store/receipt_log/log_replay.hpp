// Adds the claims of a receipt log to the rows of their streams.
#pragma once

#include "store/receipt_log/log_table.hpp"
#include "store/receipts/row_cache.hpp"

namespace pullwire {

struct ReplayedStream {
  /// Requires that `stream` has a row with a checkout.
  explicit ReplayedStream(CachedRow& stream)
      : cached(&stream), checkout(*stream.find_content<StreamRow>()->checkout) {}

  /// It may be read again before the replay.
  CachedRow* cached;
  Checkout checkout;
  /// The sequences that got their verdicts in the replay.
  IntervalSet added_sequences;
  /// The highest `Receipt::completed_sequence` of those.
  std::uint64_t completed_sequence = 0;
  /// Whether one of those is the first that was consumed or rejected.
  bool has_first_receipt = false;
};
using ReplayedStreams = std::map<StreamId, ReplayedStream>;

/// Skips the sequences that have a verdict, and marks no row as changed. A row counts as damaged if
/// a damaged entry follows its checkout.
void replay_entries(const LogId& log_id, std::span<const LogEntry> entries,
                    ReplayedStreams& streams);

/// For the replayed streams whose rows are going to be written. A first claim inserts its index
/// row, unless a purge has removed the earlier ones since the checkout.
Status create_missing_index_rows(RowCache& cache, const ReplayedStreams& streams);

/// The last step of `RowCache::load_rows`, which has locked `locked_keys` and then read
/// `read_keys`. Recalls the streams of all connections that `cache` has locked, and adds the logged
/// claims to those and to the streams of `read_keys`. With `may_commit`, it may commit the
/// transaction, and then locks and reads these keys again.
Status resolve_checkouts(RowCache& cache, std::span<const std::string> locked_keys,
                         std::span<const std::string> read_keys, bool may_commit);

}  // namespace pullwire
