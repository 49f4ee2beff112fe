// Attaches: who owns a connection, and what the store has of its streams.
#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "store/legacy_receipts.hpp"
#include "store/rollback_reports.hpp"
#include "store/stream_replies.hpp"

namespace pullwire {
namespace {

struct CachedStream {
  StreamId id;
  CachedRow* cached;

  const StreamRow* find_row() const { return cached->find_content<StreamRow>(); }
  std::uint64_t get_index() const { return find_row() != nullptr ? find_row()->index : 0; }
};

/// The rows that one operation uses.
struct AttachRows {
  RowCache* cache;
  CachedRow* connection;
  CachedRow* reports;
  CachedRow* horizon;
  /// Null unless the outbox is unnamed and the store is shared.
  CachedRow* start_count = nullptr;
  bool has_damaged_index = false;
  std::vector<CachedStream> listed_streams;
  /// The latest streams that the request does not list.
  std::vector<CachedStream> other_streams;
  /// The rows of the connection from before its outbox was named. A copy may still be using them.
  std::vector<CachedRow*> former_connections;
};

/// The names under which streams are stored that have not been migrated yet.
using LegacyNames = std::map<StreamId, std::string>;

Result<LegacyNames> migrate_senders(ReceiptTransaction& transaction, RowCache& cache,
                                    std::span<const AttachOperation> operations) {
  std::set<std::string> names;
  std::vector<StreamId> stream_ids;
  for (const AttachOperation& operation : operations) {
    if (!operation.request.is_diagnostic) {
      names.insert(operation.key.sender_name);
      std::ranges::copy_if(
          operation.request.streams | std::views::transform(&StreamRange::stream_id),
          std::back_inserter(stream_ids), is_legacy_stream_id);
    }
  }
  auto receipts =
      transaction.take_legacy_receipts(std::vector(names.begin(), names.end()), stream_ids);
  if (!receipts) {
    return receipts.error();
  }
  LegacyNames legacy_names;
  std::erase_if(*receipts, [&](const LegacyReceipt& receipt) {
    if (names.contains(receipt.sender_name)) {
      return false;
    }
    legacy_names[receipt.stream_id] = receipt.sender_name;
    return true;
  });
  // These rows are written at once, so that the ranges of the latest streams contain them.
  Status status = migrate_receipts(cache, *receipts);
  status = status ? cache.write_changes() : status;
  return status ? Result(std::move(legacy_names)) : status.error();
}

/// An outbox that had no name may get one, once.
bool gains_name(const StreamRow& row, const ConnectionKey& key) {
  return row.outbox_name.starts_with(kUnnamedOutboxPrefix) &&
         !key.outbox_name.starts_with(kUnnamedOutboxPrefix);
}

void request_former_connections(RowCache& cache, const AttachOperation& operation,
                                AttachRows& rows) {
  for (const CachedStream& stream : rows.listed_streams) {
    const StreamRow* row = stream.find_row();
    if (row != nullptr && row->sender_name == operation.key.sender_name &&
        gains_name(*row, operation.key) && !operation.request.is_diagnostic) {
      ConnectionKey key = operation.key;
      key.outbox_name = row->outbox_name;
      rows.former_connections.push_back(
          &cache.request_locked_row(make_row_key(RowKind::connection, key)));
    }
  }
}

void request_reply_pages(RowCache& cache, const AttachRequest& request, const AttachRows& rows) {
  IntervalSet sequences;
  sequences.insert({0, request.is_diagnostic ? 0 : kMaxCounter});
  sequences = sequences.subtract(request.confirmed);
  for (const CachedStream& stream : rows.listed_streams) {
    if (stream.find_row() != nullptr) {
      StreamReplies(cache, stream.id, *stream.cached).request_pages(sequences);
    }
  }
}

/// Reads the latest streams for a first attach, and for one that must give a stream its index.
Status load_latest_streams(ReceiptTransaction& transaction, RowCache& cache,
                           std::span<const AttachOperation> operations,
                           std::span<AttachRows> rows) {
  std::vector<RowRange> ranges;
  std::vector<AttachRows*> readers;
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const AttachOperation& operation = operations[index];
    const std::vector<CachedStream>& listed = rows[index].listed_streams;
    request_former_connections(cache, operation, rows[index]);
    request_reply_pages(cache, operation.request, rows[index]);
    if (operation.request.is_first_attach ||
        !std::ranges::all_of(listed, &CachedStream::find_row)) {
      for (const ConnectionKey& key : {operation.key, ConnectionKey{operation.key.sender_name}}) {
        ranges.push_back(make_prefix_range(make_index_prefix(key), kLatestStreamCount));
        readers.push_back(&rows[index]);
      }
    }
  }
  const auto index_rows = list_ranges(transaction, ranges);
  if (!index_rows) {
    return index_rows.error();
  }
  for (std::size_t index = 0; index < readers.size(); ++index) {
    AttachRows& reader = *readers[index];
    for (const StoredRow& row : (*index_rows)[index]) {
      const StreamId id = get_key_stream_id(row.key);
      reader.has_damaged_index |= !decode_row(row.key, row);
      if (std::ranges::count(reader.listed_streams, id, &CachedStream::id) == 0 &&
          std::ranges::count(reader.other_streams, id, &CachedStream::id) == 0) {
        reader.other_streams.push_back({id, &cache.request_row(make_stream_key(id))});
      }
    }
  }
  return cache.load_rows();
}

Status verify_rows(const AttachOperation& operation, const AttachRows& rows,
                   const LegacyNames& legacy_names) {
  const std::string& name = operation.key.sender_name;
  const auto make_damage_error = [&](std::string_view row_name) {
    return Error{ErrorCode::corrupt_storage,
                 fmt::format("the receipt store has a damaged {} of sender {}", row_name, name)};
  };
  if (rows.connection->is_damaged || rows.reports->is_damaged || rows.horizon->is_damaged) {
    return make_damage_error("connection, report or horizon row");
  }
  // These may be the only evidence that the outbox is behind.
  if (rows.has_damaged_index || !std::ranges::all_of(rows.other_streams, &CachedStream::find_row)) {
    return make_damage_error("row for one of the latest streams");
  }
  for (const CachedStream& stream : rows.listed_streams) {
    if (stream.cached->is_damaged) {
      return make_damage_error("row for stream " + to_string(stream.id));
    }
    const StreamRow* row = stream.find_row();
    if (row != nullptr ? !row->sender_name.empty() && row->sender_name != name
                       : legacy_names.contains(stream.id)) {
      return Error{ErrorCode::unauthorized,
                   fmt::format("stream {} of this outbox belongs to a sender other than {}",
                               to_string(stream.id), name)};
    }
    if (row != nullptr && !row->outbox_name.empty() &&
        row->outbox_name != operation.key.outbox_name && !gains_name(*row, operation.key)) {
      return Error{ErrorCode::superseded,
                   fmt::format("stream {} belongs to the outbox named '{}', not '{}'",
                               to_string(stream.id), row->outbox_name, operation.key.outbox_name)};
    }
  }
  return {};
}

/// Whether `row` is owned by another instance that may still be running.
bool needs_contest(const AttachOperation& operation, const ConnectionRow& row,
                   std::uint64_t incarnation) {
  return row.instance_id != operation.request.instance_id && !row.drained_sequences &&
         operation.own_ownership != row.ownership && !operation.is_only_receiver &&
         row.ownership.incarnation == incarnation &&
         (!row.contest_mark || row.contest_mark != operation.expired_contest_mark);
}

UniqueId mark_contest(const AttachOperation& operation, CachedRow& cached) {
  if (const auto& mark = std::get<ConnectionRow>(cached.content).contest_mark) {
    return *mark;
  }
  // With the row's version in it, a mark that was refuted differs from the next one.
  UniqueId mark = operation.random_id;
  for (std::size_t index = 0; index < sizeof(cached.version); ++index) {
    mark.bytes[index] ^= static_cast<std::uint8_t>(cached.version >> (8 * index));
  }
  cached.change_content<ConnectionRow>().contest_mark = mark;
  return mark;
}

void take_ownership(const AttachOperation& operation, std::uint64_t incarnation, ConnectionRow& row,
                    AttachResult& result) {
  const bool is_current = row.ownership.epoch != 0 && row.ownership.incarnation == incarnation;
  if (is_current && operation.request.owner_token == row.ownership.owner_token) {
    result.drained_sequences = row.drained_sequences;
  }
  const bool is_repeated =
      row.attach_id == operation.random_id && row.ownership.owner_token == operation.random_id;
  const bool is_kept = operation.keeps_ownership && operation.own_ownership == row.ownership;
  if (!is_current || row.drained_sequences || !(is_repeated || is_kept)) {
    row.ownership = {row.ownership.epoch + 1, operation.random_id, incarnation};
  }
  row.instance_id = operation.request.instance_id;
  row.attach_number = operation.request.attach_number;
  row.attach_id = operation.random_id;
  row.contest_mark.reset();
  row.drained_sequences.reset();
  result.ownership = row.ownership;
}

/// Returns `AttachReply::unlisted_tag`. Call it before `take_ownership`.
std::optional<std::uint64_t> update_unlisted_message(const AttachOperation& operation,
                                                     ConnectionRow& row) {
  const AttachRequest& request = operation.request;
  std::optional<UnlistedMessage>& message = row.unlisted_message;
  // An outbox syncs a reply's token together with its report.
  const bool is_reported =
      request.is_first_attach && request.owner_token == row.ownership.owner_token;
  // A message before the first listed stream may have had its outcome from another store.
  const auto is_known = [&](const UnlistedMessage& other) {
    return other.id.sequence < std::max(request.streams.front().sequences.begin,
                                        request.get_listed_end(other.id.stream_id));
  };
  if (message && (is_reported || is_known(*message))) {
    message.reset();
  }
  if (const auto& added = operation.unlisted_message; added && !is_known(*added)) {
    message = {added->id, std::max(added->max_tag, message.value_or(*added).max_tag)};
  }
  return message ? std::optional(message->max_tag) : std::nullopt;
}

/// Returns `AttachResult::start_count`.
std::uint64_t count_start(const AttachRequest& request, CachedRow& cached) {
  if (request.is_first_attach && !request.has_durable_outbox) {
    cached.change_content<ConnectionRow>();
  }
  return cached.version + (cached.is_changed ? 1 : 0);
}

/// Creates the missing rows of the listed streams. A new stream precedes the next listed one that
/// has a row, or else follows all others.
void register_streams(const AttachOperation& operation, const AttachRows& rows) {
  std::uint64_t max_index = 0;
  for (const auto* streams : {&rows.listed_streams, &rows.other_streams}) {
    for (const CachedStream& stream : *streams) {
      max_index = std::max(max_index, stream.get_index());
    }
  }
  std::uint64_t index = max_index + rows.listed_streams.size() + 1;
  for (std::size_t position = rows.listed_streams.size(); position-- > 0;) {
    const CachedStream& stream = rows.listed_streams[position];
    if (stream.find_row() == nullptr) {
      stream.cached->change_content<StreamRow>() = {.sender_name = operation.key.sender_name,
                                                    .index = std::max<std::uint64_t>(index, 2) - 1};
    }
    if (stream.find_row()->outbox_name != operation.key.outbox_name) {
      auto& row = stream.cached->change_content<StreamRow>();
      row.outbox_name = operation.key.outbox_name;
      row.receipts.first_sequence = operation.request.streams[position].sequences.begin;
    }
    index = stream.get_index();
  }
  for (CachedRow* former_connection : rows.former_connections) {
    former_connection->delete_content();
  }
}

/// Gives the verdict `forgotten` to those of `sequences` that have none, and returns them.
IntervalSet forget_sequences(const CachedStream& stream, const IntervalSet& sequences) {
  IntervalSet missing = sequences.subtract(stream.find_row()->receipts.list_settled());
  for (const Interval& range : missing) {
    stream.cached->change_content<StreamRow>().receipts.add_run({range, Verdict::forgotten});
  }
  return missing;
}

/// Fills `outcomes`, and returns the confirmed ranges that the store lacked.
std::vector<StreamRange> compare_streams(const AttachOperation& operation, const AttachRows& rows,
                                         std::vector<OutcomeRun>& outcomes) {
  const AttachRequest& request = operation.request;
  std::vector<StreamRange> lost_ranges;
  for (std::size_t index = 0; index < request.streams.size(); ++index) {
    const StreamRange& listed = request.streams[index];
    const CachedStream& stream = rows.listed_streams[index];
    const IntervalSet confirmed = request.confirmed.intersect(listed.sequences);
    const IntervalSet lost = forget_sequences(stream, confirmed);
    // An outbox lists only its latest streams. If a loss reaches the first, any earlier message
    // may be lost too.
    if (index == 0 && !lost.empty() && listed.sequences.begin != 0) {
      lost_ranges.push_back({StreamId(), {0, listed.sequences.begin}});
    }
    for (const Interval& range : lost) {
      lost_ranges.push_back({listed.stream_id, range});
    }
    if (std::get<StreamRow>(stream.cached->content).receipts.trim_rejections(confirmed)) {
      stream.cached->change_content<StreamRow>().receipts.trim_tags();
    }
    IntervalSet unconfirmed;
    unconfirmed.insert(listed.sequences);
    unconfirmed = unconfirmed.subtract(confirmed);
    if (const auto* horizon = rows.horizon->find_content<HorizonRow>()) {
      const std::uint64_t end = std::min(request.exposed_sequence,
                                         find_evicted_end(*horizon, stream.id, *stream.find_row()));
      forget_sequences(stream, unconfirmed.intersect({0, end}));
    }
    std::vector<OutcomeRun> runs;
    for (const Interval& range : unconfirmed) {
      stream.find_row()->receipts.append_outcomes(range, runs);
    }
    StreamReplies replies(*rows.cache, stream.id, *stream.cached);
    std::ranges::move(replies.add_to_outcomes(std::move(runs)), std::back_inserter(outcomes));
    // Only what a first attach confirms is known to be synced in the outbox.
    replies.compact_replies(request.is_first_attach
                                ? std::min(request.confirmed.find_absent(0), listed.sequences.end)
                                : 0);
  }
  return lost_ranges;
}

/// Oldest first.
std::vector<StreamPosition> list_positions(const ConnectionKey& key, const AttachRows& rows) {
  std::vector<CachedStream> streams = rows.other_streams;
  std::ranges::stable_sort(streams, std::greater(), &CachedStream::get_index);
  streams.resize(std::min(streams.size(), kLatestStreamCount));
  streams.insert(streams.end(), rows.listed_streams.begin(), rows.listed_streams.end());
  std::ranges::stable_sort(streams, {}, &CachedStream::get_index);
  std::vector<StreamPosition> positions;
  for (const CachedStream& stream : streams) {
    if (const StreamRow* row = stream.find_row(); row != nullptr && !row->receipts.runs.empty()) {
      positions.push_back(
          {.index = row->index,
           .has_same_outbox_name = row->outbox_name.empty() || row->outbox_name == key.outbox_name,
           .settled_end = row->receipts.settled_end,
           .max_tag = row->receipts.max_tag,
           .tags = row->receipts.get_tags(stream.id)});
    }
  }
  return positions;
}

Result<AttachResult> attach_connection(const AttachOperation& operation, const AttachRows& rows,
                                       const LegacyNames& legacy_names, std::uint64_t incarnation) {
  const AttachRequest& request = operation.request;
  if (const Status status = verify_rows(operation, rows, legacy_names); !status) {
    return status.error();
  }
  AttachResult result;
  if (request.is_diagnostic) {
    return result;
  }
  const auto* stored = rows.connection->find_content<ConnectionRow>();
  if (stored != nullptr && stored->instance_id == request.instance_id &&
      stored->attach_number >= request.attach_number && stored->attach_id != operation.random_id) {
    return Error{ErrorCode::superseded, "a newer attach of this connection has arrived"};
  }
  if (stored != nullptr && needs_contest(operation, *stored, incarnation)) {
    result.contest_mark = mark_contest(operation, *rows.connection);
    return result;
  }
  if (stored != nullptr && stored->instance_id == request.instance_id) {
    result.previous_attach_number = stored->attach_number;
  }
  result.is_first_owner =
      stored == nullptr && std::ranges::none_of(rows.listed_streams, &CachedStream::find_row);
  auto& row = rows.connection->change_content<ConnectionRow>();
  result.unlisted_tag = update_unlisted_message(operation, row);
  result.start_count = rows.start_count != nullptr ? count_start(request, *rows.start_count) : 0;
  take_ownership(operation, incarnation, row, result);
  register_streams(operation, rows);
  update_reports(operation, compare_streams(operation, rows, result.outcomes), row, *rows.reports,
                 result);
  if (request.is_first_attach) {
    result.positions = list_positions(operation.key, rows);
  }
  return result;
}

}  // namespace

Result<std::vector<Result<AttachResult>>> attach_connections(
    ReceiptStore& store, std::span<const AttachOperation> operations) {
  std::vector<Result<AttachResult>> results;
  const Status status = run_transaction(
      store, TransactionKind::takeover,
      [&](ReceiptTransaction& transaction, RowCache& cache) -> Status {
        const Result<LegacyNames> legacy_names = migrate_senders(transaction, cache, operations);
        if (!legacy_names) {
          return legacy_names.error();
        }
        std::vector<AttachRows> rows;
        for (const auto& operation : operations) {
          const ConnectionKey& key = operation.key;
          // A lock of a diagnostic attach could end the owner's transaction.
          const auto request_row = operation.request.is_diagnostic ? &RowCache::request_row
                                                                   : &RowCache::request_locked_row;
          rows.push_back({&cache, &(cache.*request_row)(make_row_key(RowKind::connection, key)),
                          &(cache.*request_row)(make_row_key(RowKind::report, key)),
                          &cache.request_row(make_sender_key(RowKind::horizon, key.sender_name))});
          for (const StreamRange& listed : operation.request.streams) {
            rows.back().listed_streams.push_back(
                {listed.stream_id, &cache.request_row(make_stream_key(listed.stream_id))});
          }
          if (auto count_key = make_start_count_key(key);
              count_key && !operation.is_only_receiver) {
            rows.back().start_count = &(cache.*request_row)(std::move(*count_key));
          }
        }
        Status loaded = cache.load_rows();
        loaded = loaded ? load_latest_streams(transaction, cache, operations, rows) : loaded;
        for (std::size_t index = 0; loaded && index < operations.size(); ++index) {
          results.push_back(attach_connection(operations[index], rows[index], *legacy_names,
                                              transaction.get_incarnation()));
        }
        return loaded;
      });
  return status ? Result(std::move(results)) : status.error();
}

}  // namespace pullwire
