// Lets a store tell its receivers that a slow application, and no fault, delays a request.
#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace pullwire {

/// The rows that the transactions of this process's application have locked, and the writes that
/// wait to run between two such transactions. Thread-safe.
class ApplicationLocks {
 public:
  /// `keys` are sorted, and empty once the transaction of `owner` has ended.
  void set_keys(const void* owner, std::span<const std::string> keys) {
    is_used_ = true;
    const std::scoped_lock lock(mutex_);
    locked_keys_[owner].assign(keys.begin(), keys.end());
  }
  bool is_used() const { return is_used_; }
  /// A hint: a transaction may have its locks shortly before it calls `set_keys`.
  bool is_locked(const std::string& key) const {
    const std::scoped_lock lock(mutex_);
    return std::ranges::any_of(locked_keys_, [&](const auto& transaction) {
      return std::ranges::binary_search(transaction.second, key);
    });
  }

  /// Asks the application to begin no transaction that locks `key` until `end_pause(writer)`.
  void request_pause(const void* writer, const std::string& key) {
    const std::scoped_lock lock(mutex_);
    paused_keys_.try_emplace(writer, key);
  }
  void end_pause(const void* writer) {
    const std::scoped_lock lock(mutex_);
    if (paused_keys_.erase(writer) != 0) {
      pause_ended_.notify_all();
    }
  }
  /// Call it before a transaction that locks the sorted `keys`. After `timeout` it drops the
  /// requests for them, so that a write which hangs delays the application only once.
  void wait_for_writes(std::span<const std::string> keys, Duration timeout) {
    const auto is_relevant = [keys](const auto& request) {
      return std::ranges::binary_search(keys, request.second);
    };
    std::unique_lock lock(mutex_);
    if (!paused_keys_.empty() && !pause_ended_.wait_for(lock, timeout, [&] {
          return std::ranges::none_of(paused_keys_, is_relevant);
        })) {
      std::erase_if(paused_keys_, is_relevant);
    }
  }

  /// Only the holder of this slot lets blocked writes wait in the database, so that they occupy at
  /// most one connection of the store.
  bool try_acquire_wait_slot() { return !is_wait_slot_taken_.exchange(true); }
  void release_wait_slot() { is_wait_slot_taken_ = false; }

 private:
  std::atomic<bool> is_used_ = false;
  std::atomic<bool> is_wait_slot_taken_ = false;
  mutable std::mutex mutex_;
  std::condition_variable pause_ended_;
  /// By owner.
  std::map<const void*, std::vector<std::string>> locked_keys_;
  /// By writer.
  std::map<const void*, std::string> paused_keys_;
};

/// What a store knows of the transactions that the application runs in this process.
struct PULLWIRE_API ApplicationWaitSource {
  /// When a transaction last waited while this process's application held the only write lock.
  const std::shared_ptr<std::atomic<Instant>> application_wait_time =
      std::make_shared<std::atomic<Instant>>();
  /// Unused if the database has only one write lock.
  const std::shared_ptr<ApplicationLocks> application_locks = std::make_shared<ApplicationLocks>();
};

}  // namespace pullwire
