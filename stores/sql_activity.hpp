// What the connections of one store and of its consumer know about each other.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "pullwire/types.hpp"

namespace pullwire::sql {

/// Thread-safe.
class StoreActivity {
 public:
  /// A server process is active while it runs a transaction of the store's pool.
  void mark_active(std::int64_t process_id);
  void mark_idle(std::int64_t process_id);
  /// Its connection was closed after an error. A pooler that has not noticed this keeps its
  /// transaction open.
  void mark_abandoned(std::int64_t process_id);
  /// These two return the text of a PostgreSQL array.
  std::string format_active_ids() const;
  std::string format_abandoned_ids() const;

  /// Records the keys whose recalls wait for the open transaction of `worker`.
  void set_worker_keys(const void* worker, std::span<const std::string> keys);
  bool is_locked_by_worker(std::span<const std::string> keys) const;
  /// Records whether `worker` can use the database.
  void set_worker_status(const void* worker, const Status& status);
  /// Fails while any worker cannot.
  Status get_worker_status() const;

 private:
  struct WorkerState {
    /// Sorted.
    std::vector<std::string> keys;
    Status status;
  };

  mutable std::mutex mutex_;
  std::set<std::int64_t> active_ids_;
  /// The latest ones.
  std::deque<std::int64_t> abandoned_ids_;
  std::map<const void*, WorkerState> workers_;
};

}  // namespace pullwire::sql
