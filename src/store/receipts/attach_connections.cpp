// Attaches: who owns a connection, and what the store has of its streams.
#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "store/receipts/fingerprint_pages.hpp"
#include "store/receipts/group_connections.hpp"
#include "store/receipts/identity_invariants.hpp"
#include "store/receipts/legacy_receipts.hpp"
#include "store/receipts/open_streams.hpp"
#include "store/receipts/receipt_coverage.hpp"
#include "store/receipts/rollback_reports.hpp"
#include "store/receipts/stream_replies.hpp"
#include "store/receipts/verdict_pages.hpp"
#include "store/receipts/watch_ownerships.hpp"
#include "wire/priority.hpp"

namespace pullwire {
namespace {

/// A missing tag row is created from this many of the latest streams.
constexpr std::size_t kTagSeedStreamCount = 1024;

struct CachedStream {
  StreamId id;
  CachedRow* cached;

  const StreamRow* find_row() const { return cached->find_content<StreamRow>(); }
  std::uint64_t get_index() const { return find_row() != nullptr ? find_row()->index : 0; }
};

/// A connection from before its outbox was named. A copy may still be using it.
struct FormerConnection {
  ConnectionKey key;
  CachedRow* connection;
  CachedRow* reports;
};

/// By key, whether an index row is to exist.
using IndexChanges = std::map<std::string, bool>;

/// The rows that one operation uses.
struct AttachRows {
  RowCache* cache;
  CachedRow* connection;
  CachedRow* reports;
  CachedRow* horizon;
  /// At the start of a named outbox in memory, the rows of all its connections.
  std::vector<CachedRow*> outbox_connections;
  /// The connection row of `make_urgent_lane_key`, or null. It is read without a lock.
  CachedRow* urgent_lane = nullptr;
  GroupConnections group;
  bool has_damaged_index = false;
  std::vector<CachedStream> listed_streams;
  /// The latest streams that the request does not list.
  std::vector<CachedStream> other_streams;
  /// For each move of the request, its former stream.
  std::vector<CachedStream> former_streams;
  /// For each of those, its fingerprints with the trimmed runs of the moved sequences.
  std::vector<FingerprintChain> former_fingerprints;
  std::vector<FormerConnection> former_connections;
  /// Null unless the request has increasing tags, and compares other outboxes.
  CachedRow* tags = nullptr;
  OpenStreams* open_streams = nullptr;
  /// Null unless the store keeps trimmed verdicts.
  RowCache* page_cache = nullptr;
  /// For each listed stream, the trimmed verdicts of its unconfirmed sequences.
  std::vector<PagedVerdicts> trimmed_verdicts;
  /// For each listed stream, its fingerprints with the trimmed runs of its unconfirmed sequences.
  std::vector<FingerprintChain> fingerprints;
  /// The tags of purged streams of no known connection. Null unless `tags` is missing.
  CachedRow* migrated_tags = nullptr;
  /// For a name that is new to the connection, what the unnamed outboxes have left: their tag row
  /// or null, and their latest streams.
  CachedRow* unnamed_tags = nullptr;
  std::vector<CachedStream> unnamed_streams;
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
      for (const PendingMove& pending : operation.request.moves) {
        if (is_legacy_stream_id(pending.move.stream_id)) {
          stream_ids.push_back(pending.move.stream_id);
        }
      }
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
      if (std::ranges::count(rows.former_connections, key, &FormerConnection::key) == 0) {
        rows.former_connections.push_back(
            {key, &cache.request_locked_row(make_row_key(RowKind::connection, key)),
             &cache.request_locked_row(make_row_key(RowKind::report, key))});
      }
    }
  }
}

/// Requests the reply pages, and reads the other pages, of the unconfirmed sequences.
Status request_pages(ReceiptTransaction& transaction, const AttachRequest& request,
                     AttachRows& rows) {
  IntervalSet sequences;
  sequences.insert({0, request.is_diagnostic ? 0 : kMaxCounter});
  sequences = sequences.subtract(request.confirmed);
  std::size_t run_count = kMaxPagedRunCount;
  for (std::size_t index = 0; index < rows.listed_streams.size(); ++index) {
    const CachedStream& stream = rows.listed_streams[index];
    Result<PagedVerdicts> verdicts = PagedVerdicts();
    Result<FingerprintChain> fingerprints = FingerprintChain();
    if (const StreamRow* row = stream.find_row()) {
      StreamReplies(*rows.cache, stream.id, *stream.cached).request_pages(sequences);
      verdicts = read_verdict_pages(transaction, stream.id, row->receipts, sequences, run_count);
      if (const auto unconfirmed = sequences.find_first(request.streams[index].sequences);
          verdicts && unconfirmed) {
        fingerprints =
            read_fingerprint_pages(transaction, stream.id, row->fingerprints, unconfirmed->begin);
      }
    }
    if (!verdicts || !fingerprints) {
      return verdicts ? fingerprints.error() : verdicts.error();
    }
    rows.fingerprints.push_back(std::move(*fingerprints));
    run_count -= std::min(run_count, verdicts->verdicts.runs.size());
    rows.trimmed_verdicts.push_back(std::move(*verdicts));
  }
  for (std::size_t index = 0; index < rows.former_streams.size(); ++index) {
    const CachedStream& stream = rows.former_streams[index];
    Result<FingerprintChain> fingerprints = FingerprintChain();
    if (const StreamRow* row = stream.find_row()) {
      fingerprints = read_fingerprint_pages(transaction, stream.id, row->fingerprints,
                                            request.moves[index].move.sequence);
    }
    if (!fingerprints) {
      return fingerprints.error();
    }
    rows.former_fingerprints.push_back(std::move(*fingerprints));
  }
  return {};
}

/// Whether the store may have receipts that this instance's previous reply did not show.
bool needs_positions(const AttachRequest& request, const AttachRows& rows) {
  const auto* stored = rows.connection->find_content<ConnectionRow>();
  return request.is_first_attach || stored == nullptr ||
         stored->instance_id != request.instance_id ||
         stored->ownership.owner_token != request.owner_token;
}

bool lacks_tag_row(const AttachRows& rows) {
  return rows.tags != nullptr && rows.tags->find_content<TagRow>() == nullptr;
}

bool has_damaged_unlisted_stream(const AttachRows& rows) {
  return rows.has_damaged_index ||
         !std::ranges::all_of(rows.other_streams, &CachedStream::find_row);
}

/// The migrated streams of a sender name belong to the connection that has listed the latest one.
/// `index_rows` are those of this connection, which then include that stream.
void remove_adopted_streams(std::span<const StoredRow> index_rows,
                            std::span<const StoredRow> migrated_rows, AttachRows& rows) {
  if (migrated_rows.empty()) {
    return;
  }
  const auto get_id = [](const StoredRow& row) { return get_key_stream_id(row.key); };
  const auto* latest =
      rows.cache->request_row(make_stream_key(get_id(migrated_rows[0]))).find_content<StreamRow>();
  if (latest != nullptr && !latest->outbox_name.empty()) {
    std::erase_if(rows.other_streams, [&](const CachedStream& stream) {
      return std::ranges::count(index_rows, stream.id, get_id) == 0;
    });
  }
}

/// Adds the unlisted streams that an outbox which is getting a name had without one.
Status load_former_streams(ReceiptTransaction& transaction, AttachRows& rows) {
  if (rows.former_connections.empty()) {
    return {};
  }
  const ConnectionKey& key = rows.former_connections.front().key;
  const RowRange range = make_prefix_range(make_index_prefix(key), kTagSeedStreamCount);
  const auto index_rows = list_ranges(transaction, {&range, 1});
  if (!index_rows) {
    return index_rows.error();
  }
  std::vector<CachedStream> streams;
  for (const StoredRow& row : index_rows->front()) {
    const StreamId id = get_key_stream_id(row.key);
    streams.push_back({id, &rows.cache->request_row(make_stream_key(id))});
  }
  Status status = rows.cache->load_rows();
  std::ranges::copy_if(streams, std::back_inserter(rows.other_streams), [&](const auto& stream) {
    return stream.find_row() != nullptr && stream.find_row()->outbox_name == key.outbox_name &&
           std::ranges::count(rows.listed_streams, stream.id, &CachedStream::id) == 0;
  });
  return status;
}

/// Returns how many of the latest index rows an attach reads.
std::size_t count_index_rows(const AttachRequest& request, const AttachRows& rows) {
  if (lacks_tag_row(rows)) {
    return kTagSeedStreamCount;
  }
  // Listed streams that a copy of the outbox has settled or moved must not hide an earlier one that
  // the outbox lacks. A full list omits own streams, which would then seem to be missing.
  std::size_t count = 1;
  for (std::size_t index = 0; index < request.streams.size(); ++index) {
    const StreamRow* row = rows.listed_streams[index].find_row();
    const std::uint64_t begin = request.streams[index].sequences.begin;
    if (row != nullptr && row->receipts.settled_end != 0 &&
        (row->former_position ||
         request.confirmed.find_absent(begin) < row->receipts.settled_end)) {
      ++count;
    }
  }
  return std::max(kLatestStreamCount, request.streams.size() < kMaxAttachStreams ? count : 0);
}

/// Reads the latest streams for the positions, a new tag row, or the index of a new stream.
Status load_latest_streams(ReceiptTransaction& transaction, RowCache& cache,
                           std::span<const AttachOperation> operations,
                           std::span<AttachRows> rows) {
  for (std::size_t index = 0; index < operations.size(); ++index) {
    request_former_connections(cache, operations[index], rows[index]);
  }
  // Until its former connection is locked, a stream's row may lack claims and their fingerprints.
  if (std::ranges::any_of(rows, [](const auto& own) { return !own.former_connections.empty(); })) {
    if (Status status = cache.load_rows(); !status) {
      return status;
    }
  }
  std::vector<RowRange> ranges;
  std::vector<AttachRows*> readers;
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const AttachOperation& operation = operations[index];
    const std::vector<CachedStream>& listed = rows[index].listed_streams;
    if (lacks_tag_row(rows[index])) {
      rows[index].migrated_tags = &cache.request_row(make_tag_key({operation.key.sender_name}));
    }
    if (Status status = request_pages(transaction, operation.request, rows[index]); !status) {
      return status;
    }
    if (needs_positions(operation.request, rows[index]) || lacks_tag_row(rows[index]) ||
        !std::ranges::all_of(listed, &CachedStream::get_index)) {
      for (const ConnectionKey& key : {operation.key, ConnectionKey{operation.key.sender_name}}) {
        ranges.push_back(make_prefix_range(make_index_prefix(key),
                                           count_index_rows(operation.request, rows[index])));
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
  Status status = cache.load_rows();
  for (std::size_t index = 0; status && index < readers.size(); index += 2) {
    remove_adopted_streams((*index_rows)[index], (*index_rows)[index + 1], *readers[index]);
    status = load_former_streams(transaction, *readers[index]);
  }
  return status;
}

/// Fills `AttachRows::unnamed_tags` and `unnamed_streams`. An outbox that is lost before its first
/// attach under a name lists none of its unnamed streams. Follows `load_latest_streams`.
Status load_unnamed_history(ReceiptTransaction& transaction, RowCache& cache,
                            std::span<const AttachOperation> operations,
                            std::span<AttachRows> rows) {
  std::vector<RowRange> ranges;
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const AttachOperation& operation = operations[index];
    const auto has_own_receipts = [&](const CachedStream& stream) {
      const StreamRow* row = stream.find_row();
      return row != nullptr && row->receipts.settled_end != 0 &&
             row->outbox_name == operation.key.outbox_name;
    };
    if (may_follow_unnamed_outbox(operation,
                                  rows[index].connection->find_content<ConnectionRow>()) &&
        std::ranges::none_of(rows[index].listed_streams, has_own_receipts) &&
        std::ranges::none_of(rows[index].other_streams, has_own_receipts)) {
      const ConnectionKey key = make_unnamed_key(operation.key);
      ranges.push_back(make_prefix_range(make_index_prefix(key), kLatestStreamCount));
      ranges.push_back(make_prefix_range(make_tag_key(key), 1));
      indexes.push_back(index);
    }
  }
  const auto stored = list_ranges(transaction, ranges);
  if (!stored) {
    return stored.error();
  }
  for (std::size_t position = 0; position < indexes.size(); ++position) {
    if (const auto& tag_rows = (*stored)[2 * position + 1];
        !tag_rows.empty() && lacks_tag_row(rows[indexes[position]])) {
      rows[indexes[position]].unnamed_tags = &cache.request_locked_row(tag_rows.front().key);
    }
  }
  if (Status status = cache.load_rows(); !status) {
    return status;
  }
  for (std::size_t position = 0; position < indexes.size(); ++position) {
    AttachRows& reader = rows[indexes[position]];
    if (reader.unnamed_tags != nullptr) {
      reader.open_streams->request_stream_rows(operations[indexes[position]], *reader.unnamed_tags);
    }
    for (const StoredRow& row : (*stored)[2 * position]) {
      const StreamId id = get_key_stream_id(row.key);
      // An outbox that lists an unnamed stream may be a backup that another outbox has followed.
      if (std::ranges::count(reader.other_streams, id, &CachedStream::id) == 0 &&
          std::ranges::count(reader.listed_streams, id, &CachedStream::id) == 0) {
        reader.unnamed_streams.push_back({id, &cache.request_row(make_stream_key(id))});
      }
    }
  }
  return cache.load_rows();
}

/// Whether the damaged row of a listed stream may have had verdicts that are still needed. A purge
/// has given them up, and every key in a damaged page of a receipt directory reads as damaged.
bool may_hide_verdicts(const AttachRequest& request, const AttachRows& rows, const StreamId& id) {
  const auto* stored = rows.connection->find_content<ConnectionRow>();
  if (stored == nullptr) {
    return !rows.former_connections.empty() && id != request.streams.back().stream_id;
  }
  // The request lists the stream of this start, unless there are too many.
  return !request.is_first_attach || stored->instance_id == request.instance_id ||
         request.streams.size() == kMaxAttachStreams || id != request.streams.back().stream_id;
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
  // These may be the only evidence that the outbox is behind. Those that an unnamed outbox reads
  // may belong to another program, so it goes on if a tag row flags its resubmissions.
  if (has_damaged_unlisted_stream(rows) &&
      (!operation.key.outbox_name.starts_with(kUnnamedOutboxPrefix) || lacks_tag_row(rows))) {
    return make_damage_error("row for one of the latest streams");
  }
  std::vector<CachedStream> streams = rows.listed_streams;
  streams.insert(streams.end(), rows.former_streams.begin(), rows.former_streams.end());
  for (const CachedStream& stream : streams) {
    if (stream.cached->is_damaged && may_hide_verdicts(operation.request, rows, stream.id)) {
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
         row.ownership.incarnation == incarnation;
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

/// Marks each row whose owner may still be running. Returns one mark for all of them, which changes
/// if any owner refutes its own, or nothing if the attach may proceed.
std::optional<UniqueId> contest_owners(const AttachOperation& operation, const AttachRows& rows,
                                       std::uint64_t incarnation) {
  std::vector<CachedRow*> connections{rows.connection};
  std::ranges::transform(rows.former_connections, std::back_inserter(connections),
                         &FormerConnection::connection);
  std::optional<UniqueId> combined_mark;
  for (CachedRow* cached : connections) {
    const auto* row = cached->find_content<ConnectionRow>();
    if (row != nullptr && needs_contest(operation, *row, incarnation)) {
      UniqueId mark = combined_mark.value_or(UniqueId());
      // Two marks of one transaction may be equal.
      std::ranges::rotate(mark.bytes, mark.bytes.begin() + 1);
      std::ranges::transform(mark.bytes, mark_contest(operation, *cached).bytes, mark.bytes.begin(),
                             std::bit_xor());
      combined_mark = mark;
    }
  }
  return combined_mark != operation.expired_contest_mark ? combined_mark : std::nullopt;
}

void take_ownership(const AttachOperation& operation, std::uint64_t incarnation, ConnectionRow& row,
                    AttachResult& result) {
  const bool is_current = row.ownership.epoch != 0 && row.ownership.incarnation == incarnation;
  if (is_current && operation.request.owner_token == row.ownership.owner_token) {
    result.drained_sequences = row.drained_sequences;
  }
  result.previous_ownership = row.ownership;
  const bool is_repeated = row.attach_id == make_attach_id(operation) &&
                           row.ownership.owner_token == operation.random_id;
  const bool is_kept = operation.keeps_ownership && operation.own_ownership == row.ownership;
  if (!is_current || row.drained_sequences || !(is_repeated || is_kept)) {
    row.ownership = {row.ownership.epoch + 1, operation.random_id, incarnation};
  }
  row.instance_id = operation.request.instance_id;
  row.attach_number = operation.request.attach_number;
  row.attach_id = make_attach_id(operation);
  if (row.group_name || !operation.request.is_group_assumed) {
    row.group_name = operation.request.group_name;
  }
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

bool has_move(const CachedStream& former_stream, const PendingMove& pending) {
  const auto is_same_move = [&](const RecordedMove& move) {
    // Without a fingerprint, each comparison has drawn another stream.
    return move.sequence == pending.move.sequence && move.fingerprint == pending.move.fingerprint &&
           (move.fingerprint != 0 || (move.instance_id == pending.instance_id &&
                                      move.attach_number == pending.attach_number));
  };
  const StreamRow* row = former_stream.find_row();
  return row != nullptr && std::ranges::any_of(row->moves, is_same_move);
}

/// Adds the request's moves to the rows of their former streams. `row` still has the previous
/// attach. Sets `result.stale_move_index`, and returns the sequences that a copy of the outbox may
/// deliver under other ids.
IntervalSet record_moves(const AttachOperation& operation, const AttachRows& rows,
                         const ConnectionRow& row, AttachResult& result) {
  const AttachRequest& request = operation.request;
  const ConnectionRow* previous = &row;
  for (const FormerConnection& former : rows.former_connections) {
    if (const auto* former_row = former.connection->find_content<ConnectionRow>()) {
      previous = row.ownership.epoch == 0 ? former_row : previous;
    }
  }
  // The fence of a start clears the token.
  const UniqueId& token = previous->ownership.owner_token;
  const bool is_latest_owner = token == request.owner_token || token == UniqueId();
  IntervalSet abandoned = request.abandoned_sequences;
  for (std::size_t index = 0; index < request.moves.size(); ++index) {
    const auto& [move, end_sequence, instance_id, attach_number] = request.moves[index];
    const CachedStream& stream = rows.former_streams[index];
    if (has_move(stream, request.moves[index])) {
      continue;
    }
    // A copy that has attached since the comparison may have sent these messages. A purge deletes
    // the connection's row, and keeps the stream's.
    const bool is_current = previous->ownership.epoch == 0
                                ? stream.cached->version == 0
                                : is_latest_owner && previous->instance_id == instance_id &&
                                      previous->attach_number == attach_number;
    const bool is_full =
        stream.find_row() != nullptr && stream.find_row()->moves.size() >= kMaxRecordedMoveCount;
    if (is_current && !is_full) {
      auto& stream_row = stream.cached->change_content<StreamRow>();
      stream_row.sender_name = operation.key.sender_name;
      stream_row.moves.push_back({move.sequence, move.fingerprint, instance_id, attach_number});
    } else if (const SequenceRange moved{move.sequence, end_sequence};
               is_full || stream.cached->is_damaged || abandoned.find_first(moved) ||
               request.confirmed.find_first(moved)) {
      abandoned.insert(moved);
    } else if (!result.stale_move_index) {
      result.stale_move_index = index;
    }
  }
  return abandoned;
}

/// Returns the row that has the connection's previous attach, or null.
const ConnectionRow* find_previous_row(const AttachRows& rows) {
  const auto* row = rows.connection->find_content<ConnectionRow>();
  for (const FormerConnection& former : rows.former_connections) {
    row = row != nullptr ? row : former.connection->find_content<ConnectionRow>();
  }
  return row;
}

/// Sets `StreamRow::had_nontransactional_owner` in the streams that can still have a hand-over, and
/// returns whether one of them has it. Call it before `take_ownership` and `register_streams`.
bool record_owner_kind(const AttachOperation& operation, const AttachRows& rows,
                       const UniqueId& store_id) {
  const AttachRequest& request = operation.request;
  bool is_unrecorded = has_unrecorded_owner(request, find_previous_row(rows), store_id);
  bool is_previous_marked = false;
  bool had_nontransactional_owner = false;
  for (std::size_t index = 0; index < rows.listed_streams.size(); ++index) {
    const auto [begin, end] = request.streams[index].sequences;
    const CachedStream& stream = rows.listed_streams[index];
    const StreamRow* row = stream.find_row();
    // Release 0.1.0 stored no outbox name, and no owner.
    is_unrecorded |= stream.get_index() != 0 && row->outbox_name.empty();
    // An ownership outlasts a start of its sender, whose stream a restore may have removed.
    const bool may_have_effect = is_unrecorded || (row == nullptr && is_previous_marked);
    is_previous_marked = row != nullptr ? row->had_nontransactional_owner : is_previous_marked;
    if (request.confirmed.find_absent(begin) >= end) {
      continue;
    }
    const bool was_marked = row != nullptr && row->had_nontransactional_owner;
    const bool needs_mark =
        !operation.is_transactional || (may_have_effect && has_exposed_message(request, index));
    if (needs_mark && !was_marked) {
      stream.cached->change_content<StreamRow>().had_nontransactional_owner = true;
    }
    had_nontransactional_owner |= was_marked || needs_mark;
  }
  return had_nontransactional_owner;
}

/// Adds the fingerprints and the moves of the unconfirmed sequences of `range` to `result`.
void describe_stream(const AttachRequest& request, const StreamRange& range, const StreamRow& row,
                     const FingerprintChain& fingerprints, AttachResult& result) {
  fingerprints.append_ranges(range.sequences, request.confirmed, row.receipts.list_settled(),
                             result.fingerprints);
  for (const RecordedMove& move : row.moves) {
    if (request.confirmed.find_absent(move.sequence) < range.sequences.end) {
      result.moves.push_back({range.stream_id, move.sequence, move.fingerprint});
    }
  }
}

/// Fills `result.fingerprints` and `result.moves`. Requires that every listed stream has a row.
void describe_streams(const AttachRequest& request, const AttachRows& rows, AttachResult& result) {
  if (const std::optional<std::size_t> index = result.stale_move_index) {
    const CachedStream& stream = rows.former_streams[*index];
    if (const StreamRow* row = stream.find_row()) {
      describe_stream(request, {stream.id, {0, request.moves[*index].end_sequence}}, *row,
                      rows.former_fingerprints[*index], result);
    }
    return;
  }
  for (std::size_t index = 0; index < request.streams.size(); ++index) {
    describe_stream(request, request.streams[index], *rows.listed_streams[index].find_row(),
                    rows.fingerprints[index], result);
  }
}

/// Whether the attach is a start of a named outbox in memory, whose earlier starts may still own
/// connections at other receivers.
bool needs_start_fence(const AttachOperation& operation) {
  return !operation.request.has_durable_outbox && !operation.is_only_receiver &&
         !operation.key.outbox_name.starts_with(kUnnamedOutboxPrefix);
}

/// Requests `AttachRows::outbox_connections`. Call it before the transaction locks any row, so that
/// all locks are taken in the order of their keys.
Status request_outbox_connections(ReceiptTransaction& transaction,
                                  std::span<const AttachOperation> operations,
                                  std::span<AttachRows> rows) {
  std::vector<RowRange> ranges;
  std::vector<AttachRows*> readers;
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const AttachRequest& request = operations[index].request;
    if (request.is_first_attach && !request.is_diagnostic && needs_start_fence(operations[index])) {
      ranges.push_back(make_prefix_range(make_outbox_prefix(operations[index].key), INT32_MAX));
      readers.push_back(&rows[index]);
    }
  }
  const auto stored = list_ranges(transaction, ranges);
  if (!stored) {
    return stored.error();
  }
  for (std::size_t index = 0; index < readers.size(); ++index) {
    AttachRows& reader = *readers[index];
    for (const StoredRow& row : (*stored)[index]) {
      reader.outbox_connections.push_back(&reader.cache->request_locked_row(row.key));
    }
  }
  return {};
}

/// Fills `AttachRows::group`. Requires that the connections' rows are loaded.
Status load_group_connections(ReceiptTransaction& transaction,
                              std::span<const AttachOperation> operations,
                              std::span<AttachRows> rows) {
  const auto find_row = [&](std::size_t index) {
    return rows[index].connection->find_content<ConnectionRow>();
  };
  std::vector<RowRange> ranges;
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < operations.size(); ++index) {
    std::ranges::move(make_group_ranges(operations[index], find_row(index)),
                      std::back_inserter(ranges));
    std::ranges::move(make_urgent_lane_ranges(operations[index], find_row(index)),
                      std::back_inserter(ranges));
    indexes.resize(ranges.size(), index);
  }
  const auto stored = list_ranges(transaction, ranges);
  if (!stored) {
    return stored.error();
  }
  std::map<std::size_t, std::vector<StoredRow>> listed_rows;
  for (std::size_t position = 0; position < indexes.size(); ++position) {
    std::ranges::copy((*stored)[position], std::back_inserter(listed_rows[indexes[position]]));
  }
  for (const auto& [index, listed] : listed_rows) {
    if (operations[index].request.group_name.empty()) {
      if (!listed.empty()) {
        rows[index].group.names = {make_urgent_lane_name(operations[index].key.connection_name)};
      }
      continue;
    }
    rows[index].group = find_group_connections(operations[index], find_row(index), listed);
    if (rows[index].group.ignores_other_outboxes) {
      rows[index].tags = nullptr;
    }
  }
  return {};
}

/// Ends the ownerships of the outbox's earlier starts, which fences their queues and their claims.
void fence_earlier_starts(const AttachOperation& operation, const AttachRows& rows) {
  for (CachedRow* cached : rows.outbox_connections) {
    auto* row = cached->find_content<ConnectionRow>();
    if (row != nullptr && row->instance_id != operation.request.instance_id &&
        !row->drained_sequences) {
      // No sender has this token, so none takes the row for that of a drain.
      row->ownership = {row->ownership.epoch + 1, {}, row->ownership.incarnation};
      row->drained_sequences.emplace();
      cached->is_changed = true;
    }
  }
}

/// Gives a stream the outbox name of `key` and `index`, and moves its index row accordingly.
void move_stream(const ConnectionKey& key, const CachedStream& stream, std::uint64_t index,
                 IndexChanges& index_changes) {
  auto& row = stream.cached->change_content<StreamRow>();
  if (row.receipts.settled_end != 0) {
    const ConnectionKey former_key{key.sender_name, row.outbox_name, key.connection_name};
    index_changes[make_index_key(former_key, row.index, stream.id)] = false;
    index_changes[make_index_key(key, index, stream.id)] = true;
  }
  row.outbox_name = key.outbox_name;
  row.index = index;
}

Status apply_index_changes(RowCache& cache, const IndexChanges& changes) {
  for (const auto& [key, exists] : changes) {
    cache.request_row(key);
  }
  Status status = cache.load_rows();
  for (const auto& [key, exists] : changes) {
    if (exists) {
      cache.request_row(key).change_content<IndexRow>();
    } else {
      cache.request_row(key).delete_content();
    }
  }
  return status;
}

/// Creates the missing rows of the listed streams. A new stream precedes the next listed one that
/// has a row, or else follows all others. A stream that can still get receipts follows those of its
/// outbox name that the request does not list, but hides no later one of another name.
void register_streams(const AttachOperation& operation, const AttachRows& rows, bool is_returning,
                      IndexChanges& index_changes) {
  std::uint64_t max_index = 0;
  std::uint64_t max_own_index = 0;
  for (const auto* streams : {&rows.listed_streams, &rows.other_streams}) {
    for (const CachedStream& stream : *streams) {
      max_index = std::max(max_index, stream.get_index());
      if (stream.find_row() != nullptr &&
          stream.find_row()->outbox_name == operation.key.outbox_name) {
        max_own_index = std::max(max_own_index, stream.get_index());
      }
    }
  }
  std::uint64_t index = max_index + rows.listed_streams.size() + 1;
  for (std::size_t position = rows.listed_streams.size(); position-- > 0;) {
    const CachedStream& stream = rows.listed_streams[position];
    if (stream.get_index() == 0) {
      auto& row = stream.cached->change_content<StreamRow>();
      row.sender_name = operation.key.sender_name;
      row.index = std::max<std::uint64_t>(index, 2) - 1;
    }
    if (stream.find_row()->outbox_name != operation.key.outbox_name) {
      move_stream(operation.key, stream, stream.get_index(), index_changes);
      stream.cached->change_content<StreamRow>().receipts.first_sequence =
          operation.request.streams[position].sequences.begin;
    }
    index = stream.get_index();
  }
  std::uint64_t max_other_index = 0;
  for (const CachedStream& stream : rows.other_streams) {
    if (stream.find_row() != nullptr &&
        stream.find_row()->outbox_name == operation.key.outbox_name) {
      max_other_index = std::max(max_other_index, stream.get_index());
    }
  }
  bool is_moving = false;
  for (std::size_t position = 0; position < rows.listed_streams.size(); ++position) {
    const CachedStream& stream = rows.listed_streams[position];
    const auto [begin, end] = operation.request.streams[position].sequences;
    is_moving |= (is_returning && end == kMaxCounter) ||
                 (stream.get_index() < max_other_index &&
                  stream.find_row()->receipts.find_unsettled(begin) < end);
    if (is_moving && stream.get_index() <= max_own_index) {
      auto& row = stream.cached->change_content<StreamRow>();
      row.former_position = {row.get_position_index(), row.receipts.settled_end};
      move_stream(operation.key, stream, ++max_own_index, index_changes);
    }
    check_stream_order(*stream.find_row(), {begin, end}, max_other_index);
  }
  for (const CachedStream& stream : rows.other_streams) {
    if (!rows.former_connections.empty() && stream.find_row() != nullptr &&
        gains_name(*stream.find_row(), operation.key)) {
      move_stream(operation.key, stream, stream.get_index(), index_changes);
    }
  }
  for (const FormerConnection& former : rows.former_connections) {
    former.connection->delete_content();
    move_reports(*former.reports, operation.key, *rows.reports);
  }
}

/// Adds the tags that were settled without the tag row: under another outbox name, or by an earlier
/// release. Returns the row's highest tag.
std::optional<std::uint64_t> update_tag_row(const AttachRows& rows) {
  const bool is_new = lacks_tag_row(rows);
  if (is_new) {
    const auto* migrated = rows.migrated_tags->find_content<TagRow>();
    rows.tags->change_content<TagRow>() = migrated != nullptr ? *migrated : TagRow();
  }
  if (const auto* unnamed =
          rows.unnamed_tags != nullptr ? rows.unnamed_tags->find_content<TagRow>() : nullptr) {
    for (const TagRange& range : unnamed->list_ranges()) {
      rows.tags->change_content<TagRow>().add_range(range);
    }
  }
  const TagRow& tags = std::get<TagRow>(rows.tags->content);
  // A range from 0 also covers the streams that were evicted, are damaged or were not read.
  const bool has_all_streams =
      is_new && rows.horizon->version == 0 && !has_damaged_unlisted_stream(rows) &&
      rows.other_streams.size() + rows.listed_streams.size() < kTagSeedStreamCount;
  for (const auto* streams : {&rows.unnamed_streams, &rows.other_streams, &rows.listed_streams}) {
    for (const CachedStream& stream : *streams) {
      const StreamRow* row = stream.find_row();
      const std::uint64_t max_tag = row != nullptr ? row->receipts.max_tag.value_or(0) : 0;
      if (max_tag != 0 && !tags.covers_tag(stream.id, max_tag)) {
        rows.tags->change_content<TagRow>().add_range(
            {stream.id, has_all_streams ? row->receipts.find_min_tag() : 0, max_tag});
      }
    }
  }
  return tags.find_max_tag();
}

/// Gives the verdict `forgotten` to those of `sequences` that have none, and returns them.
IntervalSet forget_sequences(const CachedStream& stream, const IntervalSet& sequences) {
  IntervalSet missing = sequences.subtract(stream.find_row()->receipts.list_settled());
  for (const Interval& range : missing) {
    stream.cached->change_content<StreamRow>().receipts.add_run({range, Verdict::forgotten});
  }
  return missing;
}

/// Returns those of `confirmed` for which the store has no verdict, or not the sender's.
IntervalSet find_lost_sequences(const AttachRequest& request, const CachedStream& stream,
                                const IntervalSet& confirmed) {
  IntervalSet lost = forget_sequences(stream, confirmed);
  const VerdictSummary& verdicts = request.verdicts;
  const IntervalSet known =
      confirmed.intersect({verdicts.first_sequence, kMaxCounter}).subtract(verdicts.unknown);
  const IntervalSet consumed = known.subtract(verdicts.refused);
  const IntervalSet refused = known.subtract(consumed);
  for (const OutcomeRun& run : stream.find_row()->receipts.runs) {
    if (run.verdict != Verdict::forgotten) {
      for (const Interval& range :
           (run.verdict == Verdict::consumed ? refused : consumed).intersect(run.sequences)) {
        lost.insert(range);
      }
    }
  }
  // Each is reported once, like the sequences that had no verdict.
  const IntervalSet undecided = stream.find_row()->undecided_sequences;
  if (const IntervalSet kept = undecided.subtract(known); kept != undecided) {
    for (const Interval& range : undecided.subtract(kept)) {
      lost.insert(range);
    }
    stream.cached->change_content<StreamRow>().undecided_sequences = kept;
  }
  return lost;
}

/// Fills `outcomes`, and returns the confirmed ranges that the store lacked.
std::vector<StreamRange> compare_streams(const AttachOperation& operation, const AttachRows& rows,
                                         const IntervalSet& abandoned,
                                         std::vector<OutcomeRun>& outcomes) {
  const AttachRequest& request = operation.request;
  const std::uint64_t unlisted_end = request.streams.front().sequences.begin;
  std::uint64_t gap_end = 0;
  std::vector<StreamRange> lost_ranges;
  for (std::size_t index = 0; index < request.streams.size(); ++index) {
    const StreamRange& listed = request.streams[index];
    const CachedStream& stream = rows.listed_streams[index];
    const IntervalSet confirmed = request.confirmed.intersect(listed.sequences);
    const IntervalSet lost = find_lost_sequences(request, stream, confirmed);
    // An outbox lists only its latest streams. If a loss reaches its horizon, any earlier message
    // may be lost too.
    if (lost_ranges.empty() && !lost.empty() && unlisted_end != 0 &&
        listed.sequences.begin <= std::max(unlisted_end, request.loss_horizon)) {
      lost_ranges.push_back({StreamId(), {0, unlisted_end}});
    }
    // The streams in a gap had finished before the next listed one that is finished.
    if (index != 0 && request.streams[index - 1].sequences.end != listed.sequences.begin) {
      gap_end = listed.sequences.begin;
    }
    if (gap_end != 0 && !lost.empty()) {
      lost_ranges.push_back({StreamId(), {0, gap_end}});
    }
    gap_end = confirmed.find_absent(listed.sequences.begin) < listed.sequences.end ? gap_end : 0;
    for (const Interval& range : lost) {
      lost_ranges.push_back({listed.stream_id, range});
    }
    // Only what a first attach confirms is known to be synced in the outbox.
    if (request.is_first_attach) {
      trim_receipts(rows.page_cache, stream.id, *stream.cached, confirmed);
    }
    IntervalSet unconfirmed;
    unconfirmed.insert(listed.sequences);
    unconfirmed = unconfirmed.subtract(confirmed);
    if (const auto* horizon = rows.horizon->find_content<HorizonRow>()) {
      const std::uint64_t end = std::min(request.exposed_sequence,
                                         find_evicted_end(*horizon, stream.id, *stream.find_row()));
      forget_sequences(stream, unconfirmed.intersect({0, end}));
    }
    if (const IntervalSet forgotten =
            forget_sequences(stream, abandoned.intersect(listed.sequences).subtract(confirmed));
        !forgotten.empty()) {
      stream.cached->change_content<StreamRow>().add_undecided_sequences(forgotten);
    }
    check_listed_stream(*stream.find_row(), operation.key, confirmed);
    StreamReceipts verdicts = rows.trimmed_verdicts[index].verdicts;
    for (const OutcomeRun& run : stream.find_row()->receipts.runs) {
      verdicts.add_run(run);
    }
    std::vector<OutcomeRun> runs;
    for (const Interval& range : unconfirmed) {
      verdicts.append_outcomes(range, runs);
    }
    StreamReplies replies(*rows.cache, stream.id, *stream.cached);
    std::ranges::move(replies.add_to_outcomes(std::move(runs)), std::back_inserter(outcomes));
    replies.compact_replies(request.is_first_attach
                                ? std::min(request.confirmed.find_absent(0), listed.sequences.end)
                                : 0);
  }
  return lost_ranges;
}

/// Oldest first.
std::vector<StreamPosition> list_positions(const ConnectionKey& key, const AttachRows& rows) {
  const auto has_same_outbox_name = [&](const StreamRow& row) {
    return row.outbox_name.empty() || row.outbox_name == key.outbox_name;
  };
  std::vector<CachedStream> streams = rows.other_streams;
  std::ranges::stable_sort(streams, std::greater(), &CachedStream::get_index);
  streams.resize(std::min(streams.size(), kLatestStreamCount));
  // These must not displace a stream that the later attaches under the name will show.
  streams.insert(streams.end(), rows.unnamed_streams.begin(), rows.unnamed_streams.end());
  streams.insert(streams.end(), rows.listed_streams.begin(), rows.listed_streams.end());
  std::ranges::stable_sort(streams, {}, [](const CachedStream& stream) {
    return stream.find_row() != nullptr ? stream.find_row()->get_position_index() : 0;
  });
  std::vector<StreamPosition> positions;
  for (const CachedStream& stream : streams) {
    if (const StreamRow* row = stream.find_row();
        row != nullptr && row->receipts.settled_end != 0 &&
        (has_same_outbox_name(*row) || !rows.group.ignores_other_outboxes)) {
      positions.push_back({.index = row->get_position_index(),
                           .has_same_outbox_name = has_same_outbox_name(*row),
                           .settled_end = row->receipts.settled_end,
                           .max_tag = row->receipts.max_tag,
                           .tags = row->receipts.get_tags(stream.id),
                           .is_migrated = row->outbox_name.empty(),
                           .further_tags = row->receipts.get_further_tags()});
    }
  }
  // A report has only the latest streams, and the tags of all would not fit in a reply.
  std::size_t settled_count = 0;
  for (StreamPosition& position : std::views::reverse(positions)) {
    if (position.settled_end != 0 && ++settled_count > kLatestStreamCount) {
      position.further_tags = {.is_truncated = position.further_tags.is_truncated ||
                                               !position.tags.later_tags.empty()};
      position.tags.later_tags.clear();
    }
  }
  return positions;
}

/// Call it before `take_ownership`. A connection that gets an outbox name keeps its groups.
void update_group_fields(const AttachRequest& request, const AttachRows& rows, ConnectionRow& row) {
  const bool is_new = row.ownership.epoch == 0;
  // A row of release 0.2.0 has neither a group name nor an index, and is older than all others.
  if (is_new || (row.group_name != request.group_name && !request.is_group_assumed &&
                 (row.group_name || row.creation_index != 0))) {
    row.creation_index = rows.group.creation_index;
  }
  for (const FormerConnection& former : rows.former_connections) {
    if (const auto* former_row = former.connection->find_content<ConnectionRow>();
        former_row != nullptr && is_new) {
      row.group_name = former_row->group_name;
      row.former_groups = former_row->former_groups;
    }
  }
}

/// Updates the tag row and the tags of the former groups, and adds the tags to `result`.
void exchange_tags(const AttachOperation& operation, const AttachRows& rows,
                   const std::string& previous_group_name, ConnectionRow& row,
                   AttachResult& result) {
  const std::optional<std::uint64_t> max_tag = update_tag_row(rows);
  rows.open_streams->open_stream(operation, *rows.tags);
  if (!previous_group_name.empty() && previous_group_name != operation.request.group_name) {
    record_former_group({previous_group_name, max_tag.value_or(0)}, row);
  }
  for (const FormerGroupTag& group : operation.request.former_groups) {
    record_former_group(group, row);
  }
  result.tags = std::get<TagRow>(rows.tags->content);
  result.max_handed_tag = std::max(max_tag, rows.group.max_former_tag);
}

Result<AttachResult> attach_connection(const AttachOperation& operation, const AttachRows& rows,
                                       const LegacyNames& legacy_names, const UniqueId& store_id,
                                       std::uint64_t incarnation, IndexChanges& index_changes) {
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
      stored->attach_number >= request.attach_number &&
      stored->attach_id != make_attach_id(operation)) {
    return Error{ErrorCode::superseded, kNewerAttachText};
  }
  result.contest_mark = contest_owners(operation, rows, incarnation);
  if (result.contest_mark) {
    return result;
  }
  result.is_first_owner =
      stored == nullptr && std::ranges::all_of(rows.listed_streams, [](const CachedStream& stream) {
        return stream.cached->version == 0;
      });
  result.follows_unanswered_attach = follows_unanswered_attach(request, find_previous_row(rows));
  result.had_nontransactional_owner = record_owner_kind(operation, rows, store_id);
  const bool is_latest_owner =
      stored != nullptr && request.owner_token == stored->ownership.owner_token;
  const bool has_positions = needs_positions(request, rows);
  const bool is_returning =
      !request.is_first_attach && stored != nullptr && stored->instance_id != request.instance_id;
  if (rows.tags != nullptr) {
    // With `unnamed_tags`, `tags` has no row yet.
    result.fenced_key = rows.open_streams->close_stream(
        operation, rows.unnamed_tags != nullptr ? *rows.unnamed_tags : *rows.tags);
  }
  auto& row = rows.connection->change_content<ConnectionRow>();
  update_group_fields(request, rows, row);
  const std::string previous_group_name = row.group_name.value_or("");
  row.has_reported_behind = has_reported_behind(request, stored);
  result.unlisted_tag = update_unlisted_message(operation, row);
  const IntervalSet abandoned = record_moves(operation, rows, row, result);
  take_ownership(operation, incarnation, row, result);
  fence_earlier_starts(operation, rows);
  register_streams(operation, rows, is_returning, index_changes);
  update_reports(operation, compare_streams(operation, rows, abandoned, result.outcomes), row,
                 *rows.reports, result);
  for (const PagedVerdicts& verdicts : rows.trimmed_verdicts) {
    for (const Interval& range : verdicts.deferred_sequences) {
      result.deferred_sequences.insert(range);
    }
  }
  if (has_positions) {
    result.positions = list_positions(operation.key, rows);
  }
  if (rows.tags != nullptr) {
    exchange_tags(operation, rows, previous_group_name, row, result);
  }
  result.group_connections = rows.group.names;
  if (rows.urgent_lane != nullptr && rows.urgent_lane->version != 0) {
    result.group_connections = {make_urgent_lane_key(operation).value().connection_name};
  }
  result.has_damaged_stream = has_damaged_unlisted_stream(rows);
  if (result.has_damaged_stream && request.is_first_attach && !is_latest_owner) {
    result.unlisted_tag = std::max(result.unlisted_tag, result.max_handed_tag).value_or(0);
  }
  describe_streams(request, rows, result);
  for (const FormerConnection& former : rows.former_connections) {
    result.former_keys.push_back(former.key);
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
        OpenStreams open_streams(cache);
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
          for (const PendingMove& pending : operation.request.moves) {
            const StreamId& id = pending.move.stream_id;
            rows.back().former_streams.push_back({id, &cache.request_row(make_stream_key(id))});
          }
          if (const std::optional<ConnectionKey> lane = make_urgent_lane_key(operation)) {
            rows.back().urgent_lane = &cache.request_row(make_row_key(RowKind::connection, *lane));
          }
          if (operation.request.has_increasing_tags) {
            rows.back().tags = &(cache.*request_row)(make_tag_key(key));
            rows.back().open_streams = &open_streams;
          }
          rows.back().page_cache = store.is_durable() ? &cache : nullptr;
        }
        Status loaded = request_outbox_connections(transaction, operations, rows);
        loaded = loaded ? cache.load_rows() : loaded;
        loaded = loaded ? load_group_connections(transaction, operations, rows) : loaded;
        loaded = loaded ? open_streams.load_rows(transaction, operations) : loaded;
        loaded = loaded ? load_latest_streams(transaction, cache, operations, rows) : loaded;
        loaded = loaded ? load_unnamed_history(transaction, cache, operations, rows) : loaded;
        const Result<std::uint64_t> lineage = loaded ? transaction.read_lineage() : loaded.error();
        if (!lineage) {
          return lineage.error();
        }
        IndexChanges index_changes;
        std::optional<UniqueId> new_mark;
        for (std::size_t index = 0; index < operations.size(); ++index) {
          results.push_back(attach_connection(operations[index], rows[index], *legacy_names,
                                              store.get_id(), transaction.get_incarnation(),
                                              index_changes));
          if (results.back()) {
            results.back()->lineage = *lineage;
            // A contestant repeats its attach until the mark has expired.
            if (results.back()->contest_mark &&
                (rows[index].connection->is_changed || !rows[index].former_connections.empty())) {
              new_mark = results.back()->contest_mark;
            }
          }
        }
        const Status published = new_mark ? publish_contest(cache, *new_mark) : Status();
        return published ? apply_index_changes(cache, index_changes) : published;
      });
  return status ? Result(std::move(results)) : status.error();
}

}  // namespace pullwire
