// Fenced writes, claims and ownership checks.
#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "store/backends/memory_receipts.hpp"
#include "store/receipts/claims.hpp"
#include "store/receipts/store_requests.hpp"
#include "store/receipts/stream_replies.hpp"
#include "store/receipts/verdict_pages.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

/// No write waits longer for a worker's transaction, which lasts as long as its `apply`.
constexpr std::chrono::milliseconds kRecallTimeout{50};
constexpr std::chrono::milliseconds kShortRowTimeout{100};
/// Leaves the store the time to end a stalled holder, and is far below `kStorageStallTime`.
constexpr std::chrono::milliseconds kLongRowTimeout{1000};

/// Returns the connection's row if its last attach gave it `ownership` in this incarnation.
ConnectionRow* find_owned_row(CachedRow& cached, const Ownership& ownership,
                              std::uint64_t incarnation) {
  auto* row = cached.find_content<ConnectionRow>();
  return row != nullptr && row->ownership == ownership && ownership.incarnation == incarnation
             ? row
             : nullptr;
}

/// If this fails, the next attach reports the damage, the other name or the lost receipts.
bool is_stream_writable(CachedRow& cached, const ConnectionKey& key, const StreamWrite& write) {
  const StreamRow* row = find_own_stream(cached, key);
  return row != nullptr &&
         write.min_watermark <= row->receipts.find_unsettled(write.first_sequence);
}

/// The row of `range` must be loaded. A damaged one is left to the next write.
bool lacks_verdict(RowCache& cache, const StreamRange& range) {
  CachedRow& cached = cache.request_row(make_stream_key(range.stream_id));
  const auto* row = cached.find_content<StreamRow>();
  const auto [begin, end] = range.sequences;
  return !cached.is_damaged && (row != nullptr ? row->receipts.find_unsettled(begin) : begin) < end;
}

/// Returns the `stored_ranges` that lack a verdict in `rows`, which has no logged claims, except
/// those that are left to the next check.
std::vector<StreamRange> list_unverified_ranges(RowCache& rows, const CheckOperation& operation) {
  std::vector<StreamRange> ranges;
  for (const StreamRange& range : operation.stored_ranges) {
    const auto* row = rows.request_row(make_stream_key(range.stream_id)).find_content<StreamRow>();
    const auto is_overdue = [&](const StreamRange& previous) {
      return previous.stream_id == range.stream_id && lacks_verdict(rows, previous);
    };
    if (lacks_verdict(rows, range) &&
        (row == nullptr || !row->checkout || !operation.previous_ranges ||
         std::ranges::any_of(*operation.previous_ranges, is_overdue))) {
      ranges.push_back(range);
    }
  }
  return ranges;
}

void add_verdicts(StreamRow& row, const StreamWrite& write) {
  StreamReceipts& receipts = row.receipts;
  for (const auto& [run, last_tag, max_tag, earlier_tags] : write.entries) {
    const IntervalSet added = receipts.add_run(run);
    if (added.empty()) {
      continue;
    }
    if (run.verdict == Verdict::forgotten) {
      row.add_undecided_sequences(added);
    }
    if (!run.reply.empty()) {
      row.replies.recent.replies.push_back({run.sequences.begin, run.reply});
    }
    receipts.max_tag = std::max({receipts.max_tag, max_tag, last_tag});
    // `through_tag` does not cover what follows a withdrawal.
    if (receipts.withdrawn_sequence) {
      std::uint64_t sequence = run.sequences.end - 1 - earlier_tags.size();
      for (const std::uint64_t tag : earlier_tags) {
        if (added.contains(sequence)) {
          receipts.add_tag(sequence, tag);
        }
        ++sequence;
      }
    }
    if (last_tag && added.back().end == run.sequences.end) {
      receipts.add_tag(run.sequences.end - 1, *last_tag);
    }
  }
  for (const auto& [sequences, fingerprint] : write.fingerprints) {
    row.fingerprints.add_messages(sequences, fingerprint);
  }
}

/// `cache` may be null if the stream has its index row.
void apply_stream_write(RowCache* cache, CachedRow& cached, const ConnectionKey& key,
                        const StreamWrite& write) {
  // A row is written even if it is only read: that commit makes what was read durable.
  auto& row = cached.change_content<StreamRow>();
  StreamReceipts& receipts = row.receipts;
  const bool has_index_row = receipts.settled_end != 0;
  add_verdicts(row, write);
  if (!has_index_row && receipts.settled_end != 0) {
    cache->create_row(make_index_key(key, row.index, write.stream_id), IndexRow());
  }
}

std::int64_t estimate_row_size(const CachedRow& cached) {
  constexpr std::size_t kElementSize = 8;
  constexpr std::size_t kReplyPageSize = 2048;
  const auto& row = std::get<StreamRow>(cached.content);
  std::size_t size = kElementSize * (row.receipts.runs.size() + row.receipts.tags.size()) +
                     kReplyPageSize * row.replies.pages.size();
  for (const OutcomeRun& run : row.receipts.runs) {
    size += run.rejection_reason.size();
  }
  return static_cast<std::int64_t>(size);
}

IntervalSet list_sequences(const StreamWrite& write) {
  IntervalSet sequences = write.lookups;
  for (const StreamWrite::Entry& entry : write.entries) {
    sequences.insert(entry.run.sequences);
  }
  return sequences;
}

std::vector<OutcomeRun> list_written_outcomes(CachedRow& cached, const StreamWrite& write) {
  std::vector<OutcomeRun> outcomes;
  if (const auto* row = cached.find_content<StreamRow>()) {
    for (const Interval& range : list_sequences(write)) {
      row->receipts.append_outcomes(range, outcomes);
    }
  }
  return outcomes;
}

/// `rows` are the connection's row and then one for each stream.
WriteResult apply_write(std::uint64_t incarnation, RowCache* cache, bool is_durable,
                        const WriteOperation& operation, std::span<CachedRow* const> rows) {
  ConnectionRow* connection = find_owned_row(*rows.front(), operation.ownership, incarnation);
  // A drain may be repeated.
  if (connection == nullptr || (connection->drained_sequences && !operation.drained_sequences)) {
    return {.is_fenced = true};
  }
  for (std::size_t index = 0; index < operation.streams.size(); ++index) {
    if (!is_stream_writable(*rows[index + 1], operation.key, operation.streams[index])) {
      return {.is_fenced = true};
    }
  }
  WriteResult result;
  for (std::size_t index = 0; index < operation.streams.size(); ++index) {
    const StreamWrite& write = operation.streams[index];
    result.row_growth -= estimate_row_size(*rows[index + 1]);
    apply_stream_write(cache, *rows[index + 1], operation.key, write);
    result.outcomes.push_back(list_written_outcomes(*rows[index + 1], write));
    const IntervalSet completed = list_completed(write.completed_sequence, write.synced_sequences);
    trim_receipts(is_durable ? cache : nullptr, write.stream_id, *rows[index + 1], completed);
    if (cache != nullptr) {
      StreamReplies replies(*cache, write.stream_id, *rows[index + 1]);
      result.outcomes.back() = replies.add_to_outcomes(std::move(result.outcomes.back()));
      replies.compact_replies(completed);
    }
    result.row_growth += estimate_row_size(*rows[index + 1]);
  }
  if (connection->contest_mark && connection->contest_mark == operation.refuted_contest_mark) {
    rows.front()->change_content<ConnectionRow>().contest_mark.reset();
  }
  if (operation.is_transfer) {
    ++rows.front()->change_content<ConnectionRow>().ownership.epoch;
  } else if (operation.drained_sequences) {
    rows.front()->change_content<ConnectionRow>().drained_sequences = operation.drained_sequences;
  }
  return result;
}

StreamWrite convert_to_write(const Receipt& receipt) {
  // The predecessor of an extended receipt is not known here. The receiver has checked it.
  const bool is_extended = receipt.sequences.begin != receipt.fingerprint.sequence;
  const MessageFingerprint fingerprint{receipt.fingerprint.value,
                                       is_extended ? 0 : receipt.fingerprint.previous_value};
  return {.stream_id = receipt.stream_id,
          .first_sequence = receipt.first_sequence,
          .min_watermark = receipt.min_watermark,
          .entries = {{{receipt.sequences, receipt.verdict, receipt.rejection_code,
                        receipt.rejection_reason},
                       receipt.tag}},
          .fingerprints = {{receipt.sequences, fingerprint}}};
}

ClaimResult apply_claim(const ReceiptTransaction& transaction, RowCache& cache,
                        const Receipt& receipt, const ConnectionKey& key,
                        CachedRow& cached_connection, CachedRow& stream) {
  const StreamWrite write = convert_to_write(receipt);
  if (!accepts_claims(cached_connection, receipt.ownership, transaction.get_incarnation()) ||
      !is_stream_writable(stream, key, write)) {
    return ClaimResult::fenced;
  }
  // Only a consumer checks streams out, so this ownership is not the caller's.
  if (stream.find_content<StreamRow>()->checkout) {
    return ClaimResult::fenced;
  }
  if (!list_written_outcomes(stream, write).empty()) {
    return ClaimResult::already_settled;
  }
  apply_stream_write(&cache, stream, key, write);
  return ClaimResult::granted;
}

/// Loads `rows`, which are as in `apply_write` for each operation, and the replies that they need.
Status load_written_rows(RowCache& cache, std::span<const WriteOperation> operations,
                         std::span<CachedRow* const> rows) {
  if (Status loaded = cache.load_rows(); !loaded) {
    return loaded;
  }
  auto row = rows.begin();
  for (const WriteOperation& operation : operations) {
    ++row;
    for (const StreamWrite& write : operation.streams) {
      CachedRow& cached = **row++;
      if (const auto* stream = cached.find_content<StreamRow>();
          stream != nullptr && !stream->replies.pages.empty()) {
        StreamReplies(cache, write.stream_id, cached).request_pages(list_sequences(write));
      }
    }
  }
  return cache.load_rows();
}

Status store_claimed_reply(RowCache& cache, const Receipt& receipt, CachedRow& stream) {
  if (!receipt.reply.empty() && receipt.verdict == Verdict::consumed) {
    stream.change_content<StreamRow>().replies.recent.replies.push_back(
        {receipt.sequences.begin, receipt.reply});
  }
  StreamReplies(cache, receipt.stream_id, stream).compact_replies(receipt.completed_sequence);
  return validate_reply(receipt.reply);
}

/// After the error `would_block`, `blocked_keys` has the row keys of the connections at fault.
Result<std::vector<WriteResult>> try_writes(ReceiptStore& store,
                                            std::span<const WriteOperation> operations,
                                            std::chrono::milliseconds row_timeout,
                                            std::set<std::string>& blocked_keys) {
  std::vector<WriteResult> results;
  const Status status = run_transaction(
      store, TransactionKind::write,
      [&](ReceiptTransaction& transaction, RowCache& cache) -> Status {
        if (LogTable* table = transaction.get_log_table()) {
          table->limit_lock_waits({row_timeout, kRecallTimeout});
        }
        std::vector<CachedRow*> rows;
        for (const WriteOperation& operation : operations) {
          std::string key = make_row_key(RowKind::connection, operation.key);
          cache.require_ownership(key, operation.ownership);
          rows.push_back(&cache.request_locked_row(std::move(key)));
          for (const StreamWrite& write : operation.streams) {
            rows.push_back(&cache.request_row(make_stream_key(write.stream_id)));
          }
        }
        if (Status loaded = load_written_rows(cache, operations, rows); !loaded) {
          if (loaded.error().code == ErrorCode::would_block) {
            auto keys = cache.find_blocked_keys();
            if (!keys) {
              return keys.error();
            }
            blocked_keys = std::move(*keys);
          }
          return loaded;
        }
        std::span remaining_rows(rows);
        for (const WriteOperation& operation : operations) {
          results.push_back(apply_write(transaction.get_incarnation(), &cache, store.is_durable(),
                                        operation, remaining_rows));
          remaining_rows = remaining_rows.subspan(1 + operation.streams.size());
        }
        return {};
      });
  return status ? Result(std::move(results)) : status.error();
}

/// After a lock timeout, it repeats the transaction without the blocked connections.
Result<std::vector<WriteResult>> write_in_transaction(ReceiptStore& store,
                                                      std::span<const WriteOperation> operations,
                                                      std::chrono::milliseconds row_timeout) {
  std::set<std::string> blocked_keys;
  Result<std::vector<WriteResult>> written =
      try_writes(store, operations, row_timeout, blocked_keys);
  if (blocked_keys.empty()) {
    return written;
  }
  std::vector<WriteResult> results(operations.size(), {.is_blocked = true});
  std::vector<std::size_t> remaining_indexes(operations.size());
  std::iota(remaining_indexes.begin(), remaining_indexes.end(), 0);
  while (!blocked_keys.empty()) {
    std::erase_if(remaining_indexes, [&](std::size_t index) {
      return blocked_keys.contains(make_row_key(RowKind::connection, operations[index].key));
    });
    if (remaining_indexes.empty()) {
      return results;
    }
    std::vector<WriteOperation> remaining;
    for (const std::size_t index : remaining_indexes) {
      remaining.push_back(operations[index]);
    }
    blocked_keys.clear();
    written = try_writes(store, remaining, kShortRowTimeout, blocked_keys);
  }
  for (std::size_t index = 0; written && index < remaining_indexes.size(); ++index) {
    results[remaining_indexes[index]] = std::move((*written)[index]);
  }
  return written ? Result(std::move(results)) : written.error();
}

/// Returns nothing unless the write changes only the row of one stream.
std::optional<WriteResult> write_in_place(MemoryReceiptStore& store,
                                          const WriteOperation& operation) {
  if (operation.streams.size() != 1 || operation.refuted_contest_mark ||
      operation.drained_sequences) {
    return std::nullopt;
  }
  const auto [lock, connection, stream] =
      store.get_decoded_streams().lock_rows(operation.key, operation.streams.front().stream_id);
  if (stream == nullptr || std::get<StreamRow>(stream->content).receipts.settled_end == 0) {
    return std::nullopt;
  }
  const StreamRow& row = std::get<StreamRow>(stream->content);
  // A store that models a durable one needs a transaction for its verdict pages.
  const bool may_create_page = store.is_durable() && row.receipts.runs.size() > 1;
  if (may_create_page || !row.replies.is_unused() ||
      std::ranges::any_of(operation.streams.front().entries,
                          [](const auto& entry) { return !entry.run.reply.empty(); })) {
    return std::nullopt;
  }
  return apply_write(store.get_incarnation(), nullptr, false, operation,
                     std::array{connection, stream});
}

}  // namespace

bool accepts_claims(CachedRow& connection, const Ownership& ownership, std::uint64_t incarnation) {
  const ConnectionRow* row = find_owned_row(connection, ownership, incarnation);
  return row != nullptr && !row->drained_sequences;
}

StreamRow* find_own_stream(CachedRow& stream, const ConnectionKey& key) {
  auto* row = stream.find_content<StreamRow>();
  const bool is_own = row != nullptr && row->outbox_name == key.outbox_name &&
                      (row->sender_name == key.sender_name || row->sender_name.empty());
  return is_own ? row : nullptr;
}

void add_claim(StreamRow& row, const Receipt& receipt) {
  add_verdicts(row, convert_to_write(receipt));
}

Result<std::vector<WriteResult>> write_blocked_receipts(
    ReceiptStore& store, std::span<const WriteOperation> operations) {
  return write_in_transaction(store, operations, kLongRowTimeout);
}

Result<std::vector<WriteResult>> write_receipts(ReceiptStore& store,
                                                std::span<const WriteOperation> operations) {
  MemoryReceiptStore* memory_store = store.get_memory_store();
  if (memory_store == nullptr) {
    return write_in_transaction(store, operations, kShortRowTimeout);
  }
  std::vector<WriteResult> results;
  results.reserve(operations.size());
  for (const WriteOperation& operation : operations) {
    if (std::optional<WriteResult> result = write_in_place(*memory_store, operation)) {
      results.push_back(std::move(*result));
    } else if (auto written = write_in_transaction(store, {&operation, 1}, kShortRowTimeout)) {
      results.push_back(std::move(written->front()));
    } else {
      return written;
    }
  }
  return results;
}

Result<std::vector<ClaimResult>> claim_receipts(ReceiptTransaction& transaction,
                                                std::span<const Receipt> receipts) {
  struct Claim {
    ConnectionKey key;
    CachedRow* connection;
    CachedRow* stream;
  };
  RowCache cache(transaction, LogAccess::none);
  std::vector<Claim> claims;
  for (const Receipt& receipt : receipts) {
    const auto [begin, end] = receipt.sequences;
    if (begin >= end || end > kMaxCounter || receipt.verdict > Verdict::forgotten ||
        (receipt.verdict == Verdict::rejected && end != begin + 1)) {
      return Error{ErrorCode::invalid_argument,
                   fmt::format("receipts[{}] cannot have verdict {} for sequences [{}, {})",
                               claims.size(), static_cast<int>(receipt.verdict), begin, end)};
    }
    // A fingerprint proves the verdicts of its message and the earlier ones, but no later one.
    if (receipt.fingerprint.value != 0 && receipt.fingerprint.sequence != end - 1) {
      return Error{ErrorCode::invalid_argument,
                   fmt::format("receipts[{}] was made for sequence {} and covers [{}, {}); extend "
                               "the receipt of the last message instead",
                               claims.size(), receipt.fingerprint.sequence, begin, end)};
    }
    ConnectionKey key{receipt.sender_name, receipt.outbox_name, receipt.connection_name};
    CachedRow& connection = cache.request_locked_row(make_row_key(RowKind::connection, key));
    claims.push_back(
        {std::move(key), &connection, &cache.request_row(make_stream_key(receipt.stream_id))});
  }
  if (const Status status = cache.load_rows(); !status) {
    return status.error();
  }
  std::vector<ClaimResult> results;
  for (const auto& [key, connection, stream] : claims) {
    results.push_back(
        apply_claim(transaction, cache, receipts[results.size()], key, *connection, *stream));
  }
  Status status;
  std::map<StreamId, std::size_t> last_claim_indexes;
  for (std::size_t index = 0; status && index < claims.size(); ++index) {
    if (results[index] == ClaimResult::granted) {
      status = store_claimed_reply(cache, receipts[index], *claims[index].stream);
      last_claim_indexes[receipts[index].stream_id] = index;
    }
  }
  for (const auto& [stream_id, index] : last_claim_indexes) {
    trim_receipts(&cache, stream_id, *claims[index].stream,
                  list_completed(receipts[index].completed_sequence));
  }
  status = status ? cache.write_changes() : status;
  return status ? Result(std::move(results)) : status.error();
}

Status store_replies(ReceiptTransaction& transaction, std::span<const Receipt> receipts) {
  RowCache cache(transaction, LogAccess::none);
  std::vector<std::pair<const Receipt*, CachedRow*>> replies;
  for (const Receipt& receipt : receipts) {
    if (!receipt.reply.empty()) {
      replies.emplace_back(&receipt, &cache.request_row(make_stream_key(receipt.stream_id)));
    }
  }
  Status status = cache.load_rows();
  for (auto reply = replies.begin(); status && reply != replies.end(); ++reply) {
    const auto* row = reply->second->find_content<StreamRow>();
    const std::uint64_t sequence = reply->first->sequences.begin;
    if (row == nullptr || row->receipts.find_unsettled(sequence) == sequence) {
      return Error{ErrorCode::invalid_argument,
                   fmt::format("the transaction has no claim for sequence {}", sequence)};
    }
    status = store_claimed_reply(cache, *reply->first, *reply->second);
  }
  return status ? cache.write_changes() : status;
}

Result<std::vector<CheckResult>> check_ownerships(ReceiptStore& store,
                                                  std::span<const CheckOperation> operations) {
  std::vector<CheckResult> results;
  const Status status = run_transaction(
      store, TransactionKind::read,
      [&](ReceiptTransaction& transaction, RowCache& replayed) -> Status {
        RowCache cache(transaction, LogAccess::none);
        std::vector<CachedRow*> rows;
        std::vector<CachedRow*> tag_rows;
        for (const CheckOperation& operation : operations) {
          tag_rows.push_back(operation.needs_tags ? &cache.request_row(make_tag_key(operation.key))
                                                  : nullptr);
          for (const StreamRange& range : operation.stored_ranges) {
            cache.request_row(make_stream_key(range.stream_id));
          }
          rows.push_back(&cache.request_row(make_row_key(RowKind::connection, operation.key)));
        }
        if (Status loaded = cache.load_rows(); !loaded) {
          return loaded;
        }
        std::vector<std::vector<StreamRange>> unverified;
        for (const CheckOperation& operation : operations) {
          for (const StreamRange& range :
               unverified.emplace_back(list_unverified_ranges(cache, operation))) {
            replayed.request_row(make_stream_key(range.stream_id));
          }
        }
        if (Status loaded = replayed.load_rows(); !loaded) {
          return loaded;
        }
        const auto is_lost = std::bind_front(lacks_verdict, std::ref(replayed));
        for (std::size_t index = 0; index < operations.size(); ++index) {
          const ConnectionRow* row = find_owned_row(*rows[index], operations[index].ownership,
                                                    transaction.get_incarnation());
          results.push_back(row == nullptr || row->drained_sequences ||
                                    std::ranges::any_of(unverified[index], is_lost)
                                ? CheckResult{.is_fenced = true}
                                : CheckResult{.contest_mark = row->contest_mark});
          results.back().incarnation = transaction.get_incarnation();
          if (tag_rows[index] != nullptr && tag_rows[index]->find_content<TagRow>() != nullptr) {
            results.back().tags = std::get<TagRow>(tag_rows[index]->content);
          }
        }
        return {};
      });
  return status ? Result(std::move(results)) : status.error();
}

}  // namespace pullwire
