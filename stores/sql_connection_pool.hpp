// The database connections of one SQL receipt store in one process.
#pragma once

#include <array>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "sql_activity.hpp"
#include "sql_connection.hpp"

namespace pullwire::sql {

/// A connection that leads to the complete store, and not to a copy of it.
struct VerifiedConnection {
  std::unique_ptr<Connection> connection;
  bool has_legacy_tables = false;
  /// The session's default.
  IsolationLevel isolation_level = IsolationLevel::read_committed;
  std::chrono::steady_clock::time_point use_time;
  std::chrono::steady_clock::time_point verification_time;
};

/// Has at most `Database::max_connections_per_kind` connections for each TransactionKind, so that
/// writes that wait for locks delay neither a read nor the takeover that frees those locks. If the
/// server allows fewer, callers share the ones that it has allowed. Of two or more, one is always
/// left for reads, and so for the termination of a blocker. Thread-safe.
class ConnectionPool {
 public:
  /// The exclusive use of a connection. Unless it is marked reusable, its end closes the
  /// connection, which rolls its transaction back.
  class Lease {
   public:
    Lease(Lease&& other) noexcept = default;
    Lease& operator=(Lease&&) = delete;
    ~Lease();

    const VerifiedConnection* operator->() const { return &verified_; }
    /// The connection has no open transaction and has had no error.
    void mark_reusable() { ending_ = Ending::reuse; }
    /// The idle connections are closed too, because a restart of the server breaks all of them.
    void mark_failed() { ending_ = Ending::close_all; }

   private:
    friend ConnectionPool;
    enum class Ending : std::uint8_t { close, close_all, reuse };

    Lease(ConnectionPool& pool, TransactionKind kind, VerifiedConnection verified)
        : pool_(pool), kind_(kind), verified_(std::move(verified)) {}

    ConnectionPool& pool_;
    TransactionKind kind_;
    VerifiedConnection verified_;
    Ending ending_ = Ending::close;
  };

  /// `database` and `activity` outlive the pool.
  ConnectionPool(const Database& database, const UniqueId& store_id, StoreActivity& activity)
      : database_(database), store_id_(store_id), activity_(activity) {}

  /// Adds the connection that has opened the store.
  Status add_connection(std::unique_ptr<Connection> connection);
  /// Waits while other callers use all connections that `kind` may have. That alone is no error:
  /// it fails after `timeout` only if a connection has failed during the wait.
  Result<Lease> take_connection(TransactionKind kind, Duration timeout);
  /// Opens a connection outside the pool. If the server refuses it, the pool closes all but one of
  /// its own, because the server may have no free slot.
  Result<VerifiedConnection> open_worker_connection();
  /// For a database that is a file. While any process has a stale connection, even an idle one,
  /// none can open the database again.
  Status start_stale_connection_closer();

 private:
  using Clock = std::chrono::steady_clock;

  /// Whether a caller of `kind` would take the last connection that no write or takeover has.
  /// Requires `mutex_`.
  bool would_take_spare(TransactionKind kind) const;
  /// Runs `grow_pool` in `opener_`. For a file, which needs no login, it calls it without `lock`.
  Status start_growth(std::unique_lock<std::mutex>& lock);
  /// Opens a connection, and adds it to the idle ones. A refusal is no error if the pool has
  /// another connection.
  void grow_pool();
  Result<VerifiedConnection> adopt_connection(std::unique_ptr<Connection> connection);
  /// A commit that waits for a replica notices neither `statement_timeout` nor its closed socket.
  /// Without this, each timeout would add a session at the server.
  Status terminate_abandoned_commits(Connection& connection) const;
  /// Checks the store, and then calls `verify_session`.
  Status verify_connection(VerifiedConnection& verified);
  Status verify_session(VerifiedConnection& verified) const;
  /// Returns whether an idle connection can still be used.
  bool check_idle_connection(VerifiedConnection& verified);
  void end_lease(Lease& lease);
  /// Closes the oldest idle connections until the pool has at most `max_count` connections or no
  /// idle one. Returns whether it has closed any.
  bool close_idle_connections(std::size_t max_count);
  void close_stale_connections(const std::stop_token& stop_token);

  const Database& database_;
  const UniqueId store_id_;
  StoreActivity& activity_;

  /// Guards the members below.
  std::mutex mutex_;
  std::condition_variable changed_;
  /// The most recently used one is last.
  std::vector<VerifiedConnection> idle_connections_;
  /// The idle and the leased connections.
  std::size_t open_count_ = 0;
  bool is_opening_ = false;
  /// The latest error of `grow_pool`, which fails the callers that were waiting at its time.
  Error open_error_;
  Clock::time_point open_error_time_;
  /// When any connection last checked the store, and what it found. That check costs a server more
  /// than a batch of messages, and a slow server makes the pool use all its connections.
  Clock::time_point verification_time_;
  bool has_legacy_tables_ = false;
  /// When a connection last failed.
  Clock::time_point failure_time_;
  /// By TransactionKind, the callers that have a lease.
  std::array<std::size_t, 3> user_counts_{};
  /// After a refusal, the pool opens no connection before this time unless it has none.
  Clock::time_point growth_time_;
  /// After a refusal of a worker, the pool keeps only one connection until this time.
  Clock::time_point worker_priority_end_time_;
  /// A saturated server takes ten times as long for a login as for a transaction. So the pool opens
  /// one connection at a time, in this thread, while its callers take any that becomes idle.
  std::jthread opener_;
  std::jthread stale_connection_closer_;
};

}  // namespace pullwire::sql
