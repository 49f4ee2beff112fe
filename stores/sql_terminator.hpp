// The thread that ends the stalled transactions which block a store's own.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>

#include "sql_connection_pool.hpp"

namespace pullwire::sql {

/// A termination may itself wait for a lock, such as one of `VACUUM FULL` that waits for the
/// requesting transaction. The server cannot see that cycle, so no transaction waits for its
/// termination. Thread-safe.
class Terminator {
 public:
  enum class Scope : std::uint8_t {
    all_blockers,
    /// The library's transactions in other processes, and those that this store has abandoned.
    /// This spares the application's own claims.
    library_blockers,
  };
  struct Request {
    /// That of the waiting transaction.
    std::int64_t marker = 0;
    Duration wait_time{};
    Scope scope = Scope::all_blockers;
    /// The rows that it is locking.
    std::vector<std::string> keys;
  };

  /// The arguments outlive it.
  Terminator(const Database& database, ConnectionPool& pool, StoreActivity& activity)
      : database_(database), pool_(pool), activity_(activity) {}

  /// Call it as a WaitCallback: a request that is not repeated expires. It does not wait, and
  /// returns the error of an earlier request with this marker and at least `takeover_timeout`.
  Status request_termination(Request request);

 private:
  using Clock = std::chrono::steady_clock;
  using MarkedError = std::pair<std::int64_t, Error>;
  struct QueuedRequest {
    Request request;
    Clock::time_point expiry_time;
  };

  void run_thread(const std::stop_token& stop_token);
  /// Returns the oldest request that has not expired.
  std::optional<Request> take_request();
  Status run_request(ConnectionPool::Lease& lease, Request request) const;

  const Database& database_;
  ConnectionPool& pool_;
  StoreActivity& activity_;
  /// Guards the members below.
  std::mutex mutex_;
  std::condition_variable_any changed_;
  /// At most one for each marker.
  std::deque<QueuedRequest> requests_;
  /// The latest ones.
  std::deque<MarkedError> errors_;
  /// Starts with the first request.
  std::jthread thread_;
};

}  // namespace pullwire::sql
