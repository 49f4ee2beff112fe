// Lets a store tell its receivers that a slow application, and no fault, delays a request.
#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace pullwire {

/// The rows that the transactions of this process's application have locked. Thread-safe.
class ApplicationLocks {
 public:
  /// `keys` are sorted, and empty once the transaction of `owner` has ended.
  void set_keys(const void* owner, std::span<const std::string> keys, Instant now) {
    is_used_ = true;
    const std::scoped_lock lock(mutex_);
    transactions_[owner] = {{keys.begin(), keys.end()}, now};
  }
  bool is_used() const { return is_used_; }
  /// Returns when the transaction that has `key` began, if there is one.
  std::optional<Instant> find_lock_time(const std::string& key) const {
    const std::scoped_lock lock(mutex_);
    for (const auto& [owner, transaction] : transactions_) {
      if (std::ranges::binary_search(transaction.keys, key)) {
        return transaction.start_time;
      }
    }
    return std::nullopt;
  }

 private:
  struct LockingTransaction {
    std::vector<std::string> keys;
    Instant start_time;
  };

  std::atomic<bool> is_used_ = false;
  mutable std::mutex mutex_;
  std::map<const void*, LockingTransaction> transactions_;
};

/// What a store knows of the transactions that the application runs in this process.
struct PULLWIRE_API ApplicationWaitSource {
  /// When a transaction last waited for a lock that this process's application held.
  const std::shared_ptr<std::atomic<Instant>> application_wait_time =
      std::make_shared<std::atomic<Instant>>();
  /// Unused if the database has only one write lock.
  const std::shared_ptr<ApplicationLocks> application_locks = std::make_shared<ApplicationLocks>();
};

}  // namespace pullwire
