// A consumer's worker that writes its claims to a receipt log.
#pragma once

#include "lab/sim/application_store.hpp"

namespace pullwire::sim {

/// Folds and retires its logs at random moments, and so may leave either undone for long.
class LogWorker {
 public:
  LogWorker(ApplicationStore& store, SeededSource random)
      : store_(store), random_(std::move(random)) {}

  /// As `ApplicationStore::commit_transaction`. Like a consumer, it repeats a failed append.
  Result<ClaimResult> commit_transaction(std::span<const Receipt> receipts, bool extends_receipts);
  /// Its process has stopped, or its database connection is lost.
  void abandon_log();

 private:
  void maintain_logs();

  ApplicationStore& store_;
  SeededSource random_;
  std::unique_ptr<LogWriter> writer_;
  /// Of a fold that the writer has requested.
  std::uint64_t fold_index_ = 0;
  std::vector<LogId> former_logs_;
};

}  // namespace pullwire::sim
