// What the connections of one store and of its consumer know about each other.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "pullwire/types.hpp"

namespace pullwire::sql {

/// A marker names a transaction to other sessions of the database. Its bits are this prefix, a
/// random number of the store in this process, and 32 bits of a counter.
inline constexpr std::int64_t kMarkerPrefix = 0x707;
inline constexpr int kMarkerStoreBits = 20;

/// Thread-safe.
class StoreActivity {
 public:
  StoreActivity();

  /// For one transaction of the pool, or for all transactions of one connection of a worker.
  std::int64_t create_marker() { return marker_base_ | marker_counter_++; }
  /// A marker is active while its transaction runs on a connection of the store's pool.
  void mark_active(std::int64_t marker);
  void mark_idle(std::int64_t marker);
  /// Its connection was closed after an error. A pooler that has not noticed this keeps its
  /// transaction open.
  void mark_abandoned(std::int64_t marker);
  /// These two return the text of a PostgreSQL array.
  std::string format_active_markers() const;
  std::string format_abandoned_markers() const;

  /// Records whether `worker` can use the database.
  void set_worker_status(const void* worker, const Status& status);
  /// Fails while any worker cannot.
  Status get_worker_status() const;

 private:
  std::int64_t marker_base_;
  std::atomic<std::uint32_t> marker_counter_;
  /// Guards the members below.
  mutable std::mutex mutex_;
  std::set<std::int64_t> active_markers_;
  /// The latest ones.
  std::deque<std::int64_t> abandoned_markers_;
  std::map<const void*, Status> worker_statuses_;
};

}  // namespace pullwire::sql
