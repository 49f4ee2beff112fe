// Keeps a receiver's revocation lists in its receipt store, so that no restart loses one.
#pragma once

#include "handshake/openssl_engine.hpp"
#include "pullwire/receipts.hpp"
#include "runtime/logger.hpp"
#include "runtime/os/task_pool.hpp"

namespace pullwire {

/// The error of a `set_credentials` that has taken effect, but would not outlast a restart.
Error make_unstored_lists_error(const std::string& cause);

/// Thread-safe. Does nothing for a store that is not durable.
class RevocationStore {
 public:
  /// Calls `verify_peers` on its own thread when a stored list has begun to apply.
  RevocationStore(const std::shared_ptr<ReceiptStore>& store, OpenSslEngine& engine,
                  const Logger& logger, std::function<void()> verify_peers);

  /// Waits a few seconds for the first read. Throws std::system_error without a thread.
  void start();
  /// Fails until the engine has the stored lists; no sender may be admitted before.
  Status get_load_status() const;
  /// Exchanges the lists of the engine and the store in the background, until that succeeds.
  void synchronize_lists();
  /// As `synchronize_lists`, and waits a few seconds if the store lacks a list of the engine.
  Status store_lists();
  /// Waits a few seconds, and at most until `deadline`, for an exchange that has not failed yet,
  /// and releases the store.
  void close(Instant deadline);

 private:
  /// These two require `mutex_`.
  void start_read(Duration delay);
  void start_write(const StoredRow& row);
  void apply_row(const Result<StoredRow>& row);
  void finish_attempt(const Status& status);

  OpenSslEngine& engine_;
  const Logger& logger_;
  std::function<void()> verify_peers_;
  mutable std::mutex mutex_;
  std::condition_variable condition_;
  std::shared_ptr<ReceiptStore> store_;
  Status load_status_;
  /// Of the last attempt.
  Status attempt_status_;
  /// The value that the row is known to have had.
  std::string stored_value_;
  bool is_running_ = false;
  /// Whether the engine's lists may have changed since the running attempt began.
  bool is_outdated_ = false;
  bool has_failed_ = false;
  TaskPool pool_{"pullwire-store", 1};
};

}  // namespace pullwire
