#include "store/receipt_log/log_replay.hpp"

#include <ranges>
#include <set>

#include "store/receipt_log/log_entries.hpp"
#include "store/receipts/claims.hpp"
#include "store/receipts/stream_replies.hpp"

namespace pullwire {
namespace {

void replay_record(const Receipt& record, ReplayedStream& stream) {
  auto* row = stream.cached->find_content<StreamRow>();
  const std::uint64_t sequence = record.sequences.begin;
  if (row == nullptr) {
    return;
  }
  if (!record.reply.empty()) {
    if (stream.added_sequences.contains(sequence)) {
      row->replies.recent.replies.push_back({sequence, record.reply});
    }
  } else if (row->receipts.find_unsettled(sequence) == sequence) {
    const bool had_receipt = row->receipts.settled_end != 0;
    add_claim(*row, record);
    stream.has_first_receipt |= !had_receipt && row->receipts.settled_end != 0;
    stream.added_sequences.insert(record.sequences);
    stream.completed_sequence = std::max(stream.completed_sequence, record.completed_sequence);
  }
}

/// One call of `resolve_checkouts`.
class CheckoutResolver {
 public:
  CheckoutResolver(RowCache& cache, std::span<const std::string> locked_keys,
                   std::span<const std::string> read_keys)
      : cache_(cache), locked_keys_(locked_keys), read_keys_(read_keys.begin(), read_keys.end()) {}

  Status resolve_checkouts(bool may_commit) {
    Status status = find_checkouts();
    if (!status || logs_.empty()) {
      return status;
    }
    if (may_commit) {
      const std::uint64_t incarnation = cache_.get_transaction().get_incarnation();
      status = append_recalls(&LogTable::commit_at_end);
      if (status && !recalled_checkouts_.empty()) {
        status = cache_.lock_rows(locked_keys_);
        status =
            status ? cache_.read_rows(std::vector(read_keys_.begin(), read_keys_.end())) : status;
        status = status ? find_checkouts() : status;
      }
      if (status && cache_.get_transaction().get_incarnation() != incarnation) {
        return Error{ErrorCode::storage, "the receipt store was replaced during a recall"};
      }
    }
    status = status ? append_recalls(&LogTable::append_at_end) : status;
    status = status ? replay_logs() : status;
    return status ? end_checkouts() : status;
  }

 private:
  bool is_recalled(const ReplayedStream& stream) const {
    return cache_.is_locked(make_row_key(RowKind::connection, stream.checkout.connection));
  }

  /// Reads those of `keys` that were last read before the locks, or never.
  Status read_under_locks(std::vector<std::string> keys) {
    std::erase_if(keys, [this](const std::string& key) { return !read_keys_.insert(key).second; });
    return cache_.read_rows(keys);
  }

  /// Reads the streams of the locked connections, and the rows of all streams' logs.
  Status find_checkouts() {
    Status status = read_under_locks({locked_keys_.begin(), locked_keys_.end()});
    // A damaged row lists no stream.
    std::vector<std::string> keys = cache_.list_recallable_streams();
    for (const std::string& key : locked_keys_) {
      if (const auto* row = cache_.request_row(key).find_content<ConnectionRow>()) {
        std::ranges::transform(row->checked_out_streams, std::back_inserter(keys), make_stream_key);
      }
    }
    status = status ? read_under_locks(std::exchange(keys, {})) : status;
    logs_.clear();
    for (const std::string& key : read_keys_) {
      CachedRow& cached = cache_.request_row(key);
      if (const auto* row = cached.find_content<StreamRow>(); row != nullptr && row->checkout) {
        logs_[row->checkout->log_id].emplace(get_key_stream_id(key), cached);
      }
    }
    for (const LogId& log_id : std::views::keys(logs_)) {
      if (known_logs_.insert(log_id).second) {
        keys.push_back(make_log_key(log_id));
      }
    }
    return status ? cache_.read_rows(keys) : status;
  }

  /// A retirement has replayed all claims of a log that has no row.
  bool is_retired(const LogId& log_id) const {
    return cache_.request_row(make_log_key(log_id)).version == 0;
  }

  void mark_blocked(const ReplayedStreams& streams) {
    for (const ReplayedStream& stream : std::views::values(streams)) {
      if (is_recalled(stream)) {
        cache_.mark_blocked(make_row_key(RowKind::connection, stream.checkout.connection));
      }
    }
  }

  Status append_recalls(Status (LogTable::*append)(const LogId&, std::string)) {
    for (const auto& [log_id, streams] : logs_) {
      if (is_retired(log_id) || log_id == cache_.get_own_log()) {
        continue;
      }
      std::vector<StreamId> stream_ids;
      for (const auto& [stream_id, stream] : streams) {
        if (is_recalled(stream) &&
            recalled_checkouts_.emplace(stream_id, log_id, stream.checkout.index).second) {
          stream_ids.push_back(stream_id);
        }
      }
      if (!stream_ids.empty()) {
        const std::string recall = encode_stream_ids(log_id, LogEntryKind::recall, stream_ids);
        if (Status status = (table_.*append)(log_id, recall); !status) {
          if (status.error().code == ErrorCode::would_block) {
            mark_blocked(streams);
          }
          return status;
        }
      }
    }
    return {};
  }

  Status replay_logs() {
    std::vector<LogRange> ranges;
    std::vector<std::string> unlocked_keys;
    for (const auto& [log_id, streams] : logs_) {
      std::uint64_t checkout_index = INT64_MAX;
      for (const auto& [stream_id, stream] : streams) {
        checkout_index = std::min(checkout_index, stream.checkout.index);
        if (!is_recalled(stream)) {
          unlocked_keys.push_back(make_stream_key(stream_id));
        }
      }
      if (!is_retired(log_id)) {
        const auto* row = cache_.request_row(make_log_key(log_id)).find_content<LogRow>();
        ranges.push_back({log_id, std::max(checkout_index, row != nullptr ? row->first_index : 0)});
      }
    }
    const auto entries = table_.read_entries(ranges);
    // A fold may have moved claims of these streams from the log to their rows meanwhile.
    Status status = entries ? cache_.read_rows(unlocked_keys) : entries.error();
    for (std::size_t index = 0; status && index < ranges.size(); ++index) {
      replay_entries(ranges[index].log_id, (*entries)[index], logs_.at(ranges[index].log_id));
    }
    return status;
  }

  Status end_checkouts() {
    ReplayedStreams recalled;
    for (auto& [stream_id, stream] : std::views::join(std::views::values(logs_))) {
      if (is_recalled(stream) && !stream.cached->is_damaged) {
        stream.cached->change_content<StreamRow>().checkout.reset();
        // It writes no page: the rest of the transaction could neither list nor delete that.
        StreamReplies(cache_, stream_id, *stream.cached)
            .drop_replies(list_completed(stream.completed_sequence));
        recalled.emplace(stream_id, std::move(stream));
      }
    }
    return create_missing_index_rows(cache_, recalled);
  }

  RowCache& cache_;
  LogTable& table_ = *cache_.get_transaction().get_log_table();
  std::span<const std::string> locked_keys_;
  std::set<std::string> read_keys_;
  std::map<LogId, ReplayedStreams> logs_;
  /// Those whose rows were read.
  std::set<LogId> known_logs_;
  /// Each has a stream, its log and the index of its checkout.
  std::set<std::tuple<StreamId, LogId, std::uint64_t>> recalled_checkouts_;
};

}  // namespace

void replay_entries(const LogId& log_id, std::span<const LogEntry> entries,
                    ReplayedStreams& streams) {
  const auto damaged_index = decode_claims(log_id, entries, [&](const Receipt& record) {
    if (const auto found = streams.find(record.stream_id); found != streams.end()) {
      replay_record(record, found->second);
    }
  });
  for (ReplayedStream& stream : std::views::values(streams)) {
    if (damaged_index > stream.checkout.index) {
      *stream.cached = {.version = stream.cached->version, .is_damaged = true};
    }
  }
}

Status create_missing_index_rows(RowCache& cache, const ReplayedStreams& streams) {
  std::vector<std::string> keys;
  for (const auto& [stream_id, stream] : streams) {
    if (stream.has_first_receipt) {
      const std::uint64_t index = stream.cached->find_content<StreamRow>()->index;
      keys.push_back(make_index_key(stream.checkout.connection, index, stream_id));
    }
  }
  Status status = cache.read_rows(keys);
  for (const std::string& key : keys) {
    if (CachedRow& cached = cache.request_row(key); cached.version == 0) {
      cached.change_content<IndexRow>();
    }
  }
  return status;
}

Status resolve_checkouts(RowCache& cache, std::span<const std::string> locked_keys,
                         std::span<const std::string> read_keys, bool may_commit) {
  return CheckoutResolver(cache, locked_keys, read_keys).resolve_checkouts(may_commit);
}

}  // namespace pullwire
