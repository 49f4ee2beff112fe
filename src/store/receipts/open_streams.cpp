#include "store/receipts/open_streams.hpp"

namespace pullwire {
namespace {

bool is_unnamed(const ConnectionKey& key) {
  return key.outbox_name.starts_with(kUnnamedOutboxPrefix);
}

/// Programs with unnamed outboxes in memory often run side by side, and would fence each other.
bool may_open_stream(const AttachOperation& operation) {
  return operation.is_transactional &&
         (operation.request.has_durable_outbox || !is_unnamed(operation.key));
}

const OpenStream* find_open_stream(CachedRow& tags) {
  const auto* row = tags.find_content<TagRow>();
  return row != nullptr && row->open_stream ? &*row->open_stream : nullptr;
}

ConnectionKey make_connection_key(const ConnectionKey& key, const OpenStream& stream) {
  return {key.sender_name, stream.outbox_name, key.connection_name};
}

}  // namespace

Status OpenStreams::load_rows(ReceiptTransaction& transaction,
                              std::span<const AttachOperation> operations) {
  std::map<const CachedRow*, const AttachOperation*> first_operations;
  std::vector<const AttachOperation*> candidates;
  for (const AttachOperation& operation : operations) {
    if (!operation.request.has_increasing_tags || operation.request.is_diagnostic) {
      continue;
    }
    CachedRow& tags = cache_.request_row(make_tag_key(operation.key));
    if (const auto [first, is_first] = first_operations.emplace(&tags, &operation); !is_first) {
      sharing_operations_.insert({first->second, &operation});
    }
    if (!request_stream_rows(operation, tags) && is_unnamed(operation.key) &&
        may_open_stream(operation)) {
      candidates.push_back(&operation);
    }
  }
  const Status status = cache_.load_rows();
  return status ? find_other_owners(transaction, candidates) : status;
}

bool OpenStreams::request_stream_rows(const AttachOperation& operation, CachedRow& tags) {
  const OpenStream* stream = find_open_stream(tags);
  if (stream == nullptr) {
    return false;
  }
  if (stream->outbox_name != operation.key.outbox_name) {
    cache_.request_locked_row(
        make_row_key(RowKind::connection, make_connection_key(operation.key, *stream)));
  }
  cache_.request_row(make_stream_key(stream->stream_id));
  return true;
}

Status OpenStreams::find_other_owners(ReceiptTransaction& transaction,
                                      std::span<const AttachOperation* const> operations) {
  std::vector<RowRange> ranges;
  for (const AttachOperation* operation : operations) {
    ranges.push_back(make_prefix_range(make_unnamed_prefix(operation->key), INT32_MAX));
  }
  const auto listed = list_ranges(transaction, ranges);
  if (!listed) {
    return listed.error();
  }
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const ConnectionKey& key = operations[index]->key;
    const std::string own_key = make_row_key(RowKind::connection, key);
    for (const StoredRow& stored : (*listed)[index]) {
      if (stored.key == own_key ||
          decode_connection_key(stored.key).connection_name != key.connection_name) {
        continue;
      }
      // A damaged row grants no claim.
      const RowContent content = decode_row(stored.key, stored).value_or(RowContent());
      if (const auto* row = std::get_if<ConnectionRow>(&content);
          row != nullptr && !row->drained_sequences &&
          row->ownership.incarnation == transaction.get_incarnation()) {
        sharing_operations_.insert(operations[index]);
      }
    }
  }
  return {};
}

std::optional<ConnectionKey> OpenStreams::close_stream(const AttachOperation& operation,
                                                       CachedRow& tags) {
  const OpenStream* found = find_open_stream(tags);
  if (found == nullptr) {
    return std::nullopt;
  }
  const OpenStream stream = *found;
  const bool is_own = stream.outbox_name == operation.key.outbox_name;
  if (is_own && may_open_stream(operation) && !operation.request.is_first_attach &&
      stream.stream_id == operation.request.streams.back().stream_id) {
    return std::nullopt;
  }
  const auto* row = cache_.request_row(make_stream_key(stream.stream_id)).find_content<StreamRow>();
  tags.change_content<TagRow>().close_stream(row != nullptr ? row->receipts.max_tag : UINT64_MAX);
  if (is_own) {
    return std::nullopt;
  }
  // A new outbox usually replaces a lost one. If a former one returns, two are running.
  if (cache_.request_row(make_row_key(RowKind::connection, operation.key)).version != 0) {
    sharing_operations_.insert(&operation);
  }
  ConnectionKey key = make_connection_key(operation.key, stream);
  CachedRow& cached = cache_.request_row(make_row_key(RowKind::connection, key));
  if (const auto* other = cached.find_content<ConnectionRow>();
      other == nullptr || other->drained_sequences) {
    return std::nullopt;
  }
  // The instance and its token stay, so that a copy of that outbox still needs a contest.
  ++cached.change_content<ConnectionRow>().ownership.epoch;
  return key;
}

void OpenStreams::open_stream(const AttachOperation& operation, CachedRow& tags) const {
  if (find_open_stream(tags) == nullptr && may_open_stream(operation) &&
      !sharing_operations_.contains(&operation)) {
    tags.change_content<TagRow>().open_stream = {operation.key.outbox_name,
                                                 operation.request.streams.back().stream_id};
  }
}

}  // namespace pullwire
