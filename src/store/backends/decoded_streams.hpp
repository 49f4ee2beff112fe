// The stream rows that an in-memory store updates in place. journal/receipt-rows.md has the gain.
#pragma once

#include <mutex>
#include <unordered_map>

#include "base/id_hash.hpp"
#include "store/backends/row_map.hpp"
#include "store/receipts/row_cache.hpp"

namespace pullwire {

/// A write-back cache over a RowMap, in stripes with one mutex each. The map may be read under any
/// stripe's mutex. To change it, lock this object, which locks all stripes.
class DecodedStreams {
 public:
  /// The rows are null if one of them does not exist or is damaged.
  struct LockedRows {
    std::unique_lock<std::mutex> lock;
    CachedRow* connection = nullptr;
    /// The only one that may be changed.
    CachedRow* stream = nullptr;
  };

  explicit DecodedStreams(RowMap& rows) : rows_(rows) {}

  LockedRows lock_rows(const ConnectionKey& key, const StreamId& stream_id);

  void lock();
  void unlock();
  /// These two need the lock. They return rows to the map: that of `key`, or all. The second must
  /// precede the removal of a connection row.
  void flush_row(std::string_view key);
  void flush_rows();

 private:
  struct Entry {
    ConnectionKey key;
    const VersionedValue* stored_connection = nullptr;
    CachedRow connection;
    CachedRow stream;
  };

  struct alignas(64) Stripe {
    std::mutex mutex;
    std::unordered_map<StreamId, Entry, IdHash> entries;
  };

  Stripe& get_stripe(const StreamId& id) { return stripes_[id.bytes[0] % stripes_.size()]; }
  /// Returns the stored row, or null if it does not exist or is damaged.
  const VersionedValue* load_row(const std::string& key, CachedRow& row) const;
  void store_stream(const StreamId& id, const CachedRow& stream);

  RowMap& rows_;
  std::array<Stripe, 32> stripes_;
};

}  // namespace pullwire
