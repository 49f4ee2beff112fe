// What the connections of one store and of its consumer know about each other.
#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "pullwire/types.hpp"

namespace pullwire::sql {

/// Serializes the transactions of this process that lock the same keys, in the order of arrival.
/// Above READ COMMITTED, a worker takes its snapshot before its locks, and so fails if it has had
/// to wait for a write of its receiver. Thread-safe.
class KeyLockQueue {
 private:
  struct Entry {
    std::vector<std::string> keys;
    bool is_worker = false;
  };

 public:
  /// A worker holds it until it has its row locks, and a write until it has ended.
  class Lock {
   public:
    /// Waits for the earlier locks of the other kind that share one of the sorted `keys`.
    Lock(KeyLockQueue& queue, std::span<const std::string> keys, bool is_worker);
    Lock(const Lock&) = delete;
    Lock& operator=(const Lock&) = delete;
    ~Lock();

   private:
    KeyLockQueue& queue_;
    std::list<Entry>::iterator entry_;
  };

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::list<Entry> entries_;
};

/// Thread-safe.
class StoreActivity {
 public:
  KeyLockQueue& get_key_lock_queue() { return key_lock_queue_; }

  /// A server process is active while it runs a transaction of the store's pool.
  void mark_active(std::int64_t process_id);
  void mark_idle(std::int64_t process_id);
  /// Its connection was closed after an error. A pooler that has not noticed this keeps its
  /// transaction open.
  void mark_abandoned(std::int64_t process_id);
  /// These two return the text of a PostgreSQL array.
  std::string format_active_ids() const;
  std::string format_abandoned_ids() const;

  /// Records the keys that the transaction of `worker` has locked.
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

  KeyLockQueue key_lock_queue_;
  mutable std::mutex mutex_;
  std::set<std::int64_t> active_ids_;
  /// The latest ones.
  std::deque<std::int64_t> abandoned_ids_;
  std::map<const void*, WorkerState> workers_;
};

}  // namespace pullwire::sql
