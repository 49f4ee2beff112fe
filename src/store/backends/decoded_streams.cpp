#include "store/backends/decoded_streams.hpp"

namespace pullwire {

DecodedStreams::LockedRows DecodedStreams::lock_rows(const ConnectionKey& key,
                                                     const StreamId& stream_id) {
  Stripe& stripe = get_stripe(stream_id);
  std::unique_lock lock(stripe.mutex);
  const auto [found, is_new] = stripe.entries.try_emplace(stream_id);
  Entry& entry = found->second;
  if (is_new && load_row(make_stream_key(stream_id), entry.stream) == nullptr) {
    stripe.entries.erase(found);
    return {};
  }
  if (entry.stored_connection == nullptr || entry.key != key ||
      entry.stored_connection->version != entry.connection.version) {
    entry.key = key;
    entry.stored_connection = load_row(make_row_key(RowKind::connection, key), entry.connection);
  }
  return entry.stored_connection == nullptr
             ? LockedRows()
             : LockedRows{std::move(lock), &entry.connection, &entry.stream};
}

void DecodedStreams::lock() {
  for (Stripe& stripe : stripes_) {
    stripe.mutex.lock();
  }
}

void DecodedStreams::unlock() {
  for (Stripe& stripe : stripes_) {
    stripe.mutex.unlock();
  }
}

void DecodedStreams::flush_row(std::string_view key) {
  if (key.starts_with(static_cast<char>(RowKind::stream))) {
    const StreamId id = get_key_stream_id(key);
    if (const auto node = get_stripe(id).entries.extract(id)) {
      store_stream(id, node.mapped().stream);
    }
  }
}

void DecodedStreams::flush_rows() {
  for (Stripe& stripe : stripes_) {
    for (const auto& [id, entry] : stripe.entries) {
      store_stream(id, entry.stream);
    }
    stripe.entries.clear();
  }
}

const VersionedValue* DecodedStreams::load_row(const std::string& key, CachedRow& row) const {
  const auto found = rows_.find(key);
  std::optional<RowContent> content =
      found == rows_.end() ? std::nullopt
                           : decode_row(key, {{}, found->second.version, found->second.value});
  if (!content) {
    return nullptr;
  }
  row = {std::move(*content), found->second.version};
  return &found->second;
}

void DecodedStreams::store_stream(const StreamId& id, const CachedRow& stream) {
  if (stream.is_changed) {
    StoredRow row = encode_row(make_stream_key(id), stream.version + 1, stream.content);
    rows_.at(row.key) = {row.version, std::move(row.value)};
  }
}

}  // namespace pullwire
