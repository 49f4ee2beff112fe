// An operator's purge of one sender name.
#include "store/stream_replies.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kRowsPerTransaction = 1000;

/// Messages above the last verdict never had one, so they can still be delivered.
void replace_with_tombstone(RowCache& cache, const StreamId& stream_id) {
  CachedRow& cached = cache.request_row(make_stream_key(stream_id));
  if (cached.is_damaged) {
    cached.delete_content();
  } else if (const auto* row = cached.find_content<StreamRow>();
             row != nullptr && !row->receipts.runs.empty()) {
    StreamReceipts& receipts = cached.change_content<StreamRow>().receipts;
    receipts.runs = {{{0, receipts.runs.back().sequences.end}, Verdict::forgotten}};
    receipts.tags.clear();
    StreamReplies(cache, stream_id, cached).compact_replies(kMaxCounter);
  }
}

/// Deletes some of the sender's rows of `kind`, and returns their number.
Result<std::size_t> delete_rows(ReceiptStore& store, RowKind kind, const std::string& sender_name) {
  std::size_t row_count = 0;
  const Status status = run_transaction(
      store, TransactionKind::takeover,
      [&](ReceiptTransaction& transaction, RowCache& cache) -> Status {
        const RowRange range =
            make_prefix_range(make_sender_key(kind, sender_name), kRowsPerTransaction);
        const auto listed = list_ranges(transaction, {&range, 1});
        if (!listed) {
          return listed.error();
        }
        std::vector<CachedRow*> rows;
        std::vector<StreamId> streams;
        for (const StoredRow& row : listed->front()) {
          rows.push_back(&cache.request_locked_row(row.key));
          if (kind == RowKind::index) {
            cache.request_row(make_stream_key(streams.emplace_back(get_key_stream_id(row.key))));
          }
        }
        if (Status loaded = cache.load_rows(); !loaded) {
          return loaded;
        }
        for (CachedRow* row : rows) {
          row->delete_content();
        }
        for (const StreamId& stream_id : streams) {
          replace_with_tombstone(cache, stream_id);
        }
        row_count = rows.size();
        return {};
      });
  return status ? Result(row_count) : status.error();
}

}  // namespace

Result<std::uint64_t> purge_receipts(ReceiptStore& store, const std::string& sender_name) {
  std::uint64_t stream_count = 0;
  // Deleting the connection rows first fences their owners.
  for (const RowKind kind : {RowKind::connection, RowKind::report, RowKind::index}) {
    for (std::size_t row_count = kRowsPerTransaction; row_count == kRowsPerTransaction;) {
      const Result<std::size_t> deleted = delete_rows(store, kind, sender_name);
      if (!deleted) {
        return deleted.error();
      }
      row_count = *deleted;
      stream_count += kind == RowKind::index ? row_count : 0;
    }
  }
  return stream_count;
}

}  // namespace pullwire
