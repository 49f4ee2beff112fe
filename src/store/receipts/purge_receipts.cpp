// An operator's purge of one sender name.
#include "store/receipts/fingerprint_pages.hpp"
#include "store/receipts/legacy_receipts.hpp"
#include "store/receipts/stream_replies.hpp"
#include "store/receipts/verdict_pages.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kRowsPerTransaction = 1000;

/// Messages without a verdict can still be delivered. Returns false if it was a tombstone already.
bool replace_with_tombstone(RowCache& cache, const StreamId& stream_id) {
  CachedRow& cached = cache.request_row(make_stream_key(stream_id));
  if (cached.find_content<StreamRow>() == nullptr) {
    cached.delete_content();
    return cached.is_damaged;
  }
  auto& row = cached.change_content<StreamRow>();
  // Its `settled_end` is 0, so the stream's next receipt creates an index row again.
  StreamReceipts tombstone{.first_sequence = row.receipts.first_sequence,
                           .max_tag = row.receipts.max_tag};
  for (const Interval& range : row.receipts.list_settled()) {
    tombstone.add_run({range, Verdict::forgotten});
  }
  StreamReplies(cache, stream_id, cached).compact_replies(kMaxCounter);
  row.fingerprints = {};
  return std::exchange(row.receipts, std::move(tombstone)).settled_end != 0;
}

/// An attach creates a missing tag row from the indexed streams, which a purged one no longer is.
void keep_tag_range(RowCache& cache, const std::string& index_key) {
  const StreamId stream_id = get_key_stream_id(index_key);
  const auto* row = cache.request_row(make_stream_key(stream_id)).find_content<StreamRow>();
  const std::uint64_t max_tag = row != nullptr ? row->receipts.max_tag.value_or(0) : 0;
  CachedRow& cached = cache.request_row(convert_to_tag_key(index_key));
  const auto* tags = cached.find_content<TagRow>();
  if (max_tag != 0 && (tags == nullptr || !tags->covers_tag(stream_id, max_tag))) {
    cached.change_content<TagRow>().add_range({stream_id, 0, max_tag});
  }
}

/// Requires that the streams' rows are loaded. Adds their number to `stream_count`.
Status purge_streams(ReceiptTransaction& transaction, RowCache& cache,
                     std::span<const StreamId> stream_ids, std::uint64_t& stream_count) {
  std::vector<RowRange> ranges;
  for (const StreamId& stream_id : stream_ids) {
    stream_count += replace_with_tombstone(cache, stream_id) ? 1 : 0;
    ranges.push_back(make_verdict_page_range(stream_id));
    ranges.push_back(make_fingerprint_page_range(stream_id));
    // A damaged row does not list its reply pages.
    std::string reply_prefix = make_reply_key(stream_id, 0);
    reply_prefix.pop_back();
    ranges.push_back(make_prefix_range(reply_prefix, INT32_MAX));
  }
  const auto pages = list_ranges(transaction, ranges);
  if (!pages) {
    return pages.error();
  }
  for (const std::vector<StoredRow>& rows : *pages) {
    for (const StoredRow& row : rows) {
      cache.add_row(row).delete_content();
    }
  }
  return {};
}

/// Migrates what an earlier release stored for the sender, and deletes a damaged horizon row.
Status migrate_sender_rows(ReceiptStore& store, const std::string& sender_name) {
  return run_transaction(
      store, TransactionKind::takeover,
      [&](ReceiptTransaction& transaction, RowCache& cache) -> Status {
        const auto receipts = transaction.take_legacy_receipts({&sender_name, 1}, {});
        CachedRow& horizon = cache.request_row(make_sender_key(RowKind::horizon, sender_name));
        Status status = receipts ? migrate_receipts(cache, *receipts) : receipts.error();
        if (horizon.find_content<HorizonRow>() == nullptr) {
          horizon.delete_content();
        }
        return status;
      });
}

/// Deletes some of the sender's rows of `kind`, and returns their number.
Result<std::size_t> delete_rows(ReceiptStore& store, RowKind kind, const std::string& sender_name,
                                std::uint64_t& stream_count) {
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
            cache.request_locked_row(convert_to_tag_key(row.key));
            cache.request_row(make_stream_key(streams.emplace_back(get_key_stream_id(row.key))));
          }
        }
        if (Status loaded = cache.load_rows(); !loaded) {
          return loaded;
        }
        for (CachedRow* row : rows) {
          row->delete_content();
        }
        for (std::size_t index = 0; index < streams.size(); ++index) {
          keep_tag_range(cache, listed->front()[index].key);
        }
        row_count = rows.size();
        return purge_streams(transaction, cache, streams, stream_count);
      });
  return status ? Result(row_count) : status.error();
}

}  // namespace

Result<std::uint64_t> purge_receipts(ReceiptStore& store, const std::string& sender_name) {
  if (const Status status = migrate_sender_rows(store, sender_name); !status) {
    return status.error();
  }
  std::uint64_t stream_count = 0;
  // Deleting the connection rows first fences their owners. Tag rows stay, to flag resubmissions.
  for (const RowKind kind :
       {RowKind::connection, RowKind::report, RowKind::index, RowKind::gateway}) {
    for (std::size_t row_count = kRowsPerTransaction; row_count == kRowsPerTransaction;) {
      const Result<std::size_t> deleted = delete_rows(store, kind, sender_name, stream_count);
      if (!deleted) {
        return deleted.error();
      }
      row_count = *deleted;
    }
  }
  return stream_count;
}

}  // namespace pullwire
