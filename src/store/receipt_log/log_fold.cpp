#include "store/receipt_log/log_fold.hpp"

#include <array>
#include <ranges>
#include <set>

#include "store/receipt_log/log_entries.hpp"
#include "store/receipt_log/log_replay.hpp"
#include "store/receipts/stream_replies.hpp"
#include "store/receipts/verdict_pages.hpp"

namespace pullwire {
namespace {

constexpr Duration kDeadLogTimeout = 6 * kMaxFoldInterval;

/// Locks the log's row and the connections that have claims in `entries`, and replays those.
Status fold_entries(RowCache& cache, const LogId& log_id, std::span<const LogEntry> entries) {
  std::set<StreamId> stream_ids;
  if (decode_claims(log_id, entries,
                    [&](const Receipt& record) { stream_ids.insert(record.stream_id); })) {
    return Error{ErrorCode::corrupt_storage, "a receipt log has a damaged entry"};
  }
  std::vector<std::string> keys;
  std::ranges::transform(stream_ids, std::back_inserter(keys), make_stream_key);
  if (Status status = cache.read_rows(std::exchange(keys, {})); !status) {
    return status;
  }
  // A recall has replayed the claims of the other streams.
  ReplayedStreams streams;
  const std::string log_key = make_log_key(log_id);
  std::set<std::string> locked_keys{log_key};
  for (const StreamId& id : stream_ids) {
    CachedRow& cached = cache.request_row(make_stream_key(id));
    const auto* row = cached.find_content<StreamRow>();
    if (row != nullptr && row->checkout && row->checkout->log_id == log_id) {
      streams.emplace(id, cached);
      keys.push_back(make_stream_key(id));
      locked_keys.insert(make_row_key(RowKind::connection, row->checkout->connection));
    }
  }
  keys.push_back(log_key);
  const std::uint64_t log_version = cache.request_row(log_key).version;
  Status status = cache.lock_rows(std::vector(locked_keys.begin(), locked_keys.end()));
  status = status ? cache.read_rows(keys) : status;
  if (!status || cache.request_row(log_key).version != log_version) {
    return status ? Error{ErrorCode::storage, "another fold has changed the receipt log"} : status;
  }
  replay_entries(log_id, entries, streams);
  for (const auto& [id, stream] : streams) {
    if (!stream.added_sequences.empty()) {
      stream.cached->is_changed = true;
      StreamReplies(cache, id, *stream.cached).compact_replies(stream.completed_sequence);
      trim_receipts(&cache, id, *stream.cached, list_completed(stream.completed_sequence));
    }
  }
  return create_missing_index_rows(cache, streams);
}

/// Folds all entries and deletes the log if there is no `last_index`.
Status run_fold(ReceiptTransaction& transaction, RowCache& cache, const LogId& log_id,
                std::optional<std::uint64_t> last_index) {
  LogTable& table = *transaction.get_log_table();
  const std::string closing_entry = encode_stream_ids(log_id, LogEntryKind::closing, {});
  CachedRow& cached = cache.request_row(make_log_key(log_id));
  Status status = cache.load_rows();
  if (!status || cached.version == 0) {
    return status;
  }
  // A damaged row only costs a longer search.
  const auto* row = cached.find_content<LogRow>();
  LogRange range{log_id, row != nullptr ? row->first_index : 0};
  if (last_index) {
    range.end = *last_index + 1;
  } else {
    status = table.commit_at_end(log_id, closing_entry);
  }
  const auto read = status ? table.read_entries({&range, 1}) : status.error();
  status = read ? fold_entries(cache, log_id, read->front()) : read.error();
  if (!status) {
    return status;
  }
  // The previous fold has kept its last entry, as the predecessor of the writer's next one.
  range.begin -= range.begin != 0 ? 1 : 0;
  if (!last_index) {
    cached.delete_content();
    // No recall can now leave an entry behind the deleted ones.
    status = table.append_at_end(log_id, closing_entry);
    return status ? table.delete_entries(range) : status;
  }
  LogRow& changed_row = cached.change_content<LogRow>();
  if (read->front().empty()) {
    return {};
  }
  range.end = read->front().back().index;
  changed_row.first_index = range.end + 1;
  return table.delete_entries(range);
}

}  // namespace

Status fold_log(ReceiptStore& store, const LogId& log_id, std::uint64_t last_index) {
  return run_transaction(store, TransactionKind::write,
                         [&](ReceiptTransaction& transaction, RowCache& cache) {
                           return run_fold(transaction, cache, log_id, last_index);
                         });
}

Status retire_log(ReceiptStore& store, const LogId& log_id) {
  return run_transaction(store, TransactionKind::takeover,
                         [&](ReceiptTransaction& transaction, RowCache& cache) {
                           return run_fold(transaction, cache, log_id, std::nullopt);
                         });
}

Status DeadLogCollector::retire_dead_logs(ReceiptStore& store, Instant now) {
  std::vector<LogId> dead_logs;
  Status status = run_transaction(
      store, TransactionKind::read, [&](ReceiptTransaction& transaction, RowCache&) -> Status {
        const std::string prefix(1, static_cast<char>(RowKind::log));
        const auto rows =
            list_ranges(transaction, std::array{make_prefix_range(prefix, INT32_MAX)});
        if (!rows) {
          return rows.error();
        }
        const auto previous = std::exchange(observations_, {});
        for (const StoredRow& row : rows->front()) {
          const auto found = previous.find(row.key);
          const bool is_unchanged = found != previous.end() && found->second.first == row.version;
          const Instant change_time = is_unchanged ? found->second.second : now;
          observations_[row.key] = {row.version, change_time};
          if (now >= change_time + kDeadLogTimeout) {
            dead_logs.push_back(get_key_stream_id(row.key));
          }
        }
        return {};
      });
  for (const LogId& log_id : dead_logs) {
    const Status retired = retire_log(store, log_id);
    status = status ? retired : status;
  }
  return status;
}

}  // namespace pullwire
