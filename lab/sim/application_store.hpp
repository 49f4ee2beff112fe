// Receipts in the application's own database, which several receivers share.
#pragma once

#include "lab/sim/observed_store.hpp"
#include "lab/sim/random_source.hpp"
#include "store/backends/memory_receipts.hpp"
#include "store/receipt_log/log_writer.hpp"

namespace pullwire::sim {

/// Each is a probability for one transaction.
struct DatabaseFaults {
  double refusal = 0;
  double rollback = 0;
  /// The commit is visible and not yet replicated, and its client gets an error.
  double commit_in_doubt = 0;
};

/// Survives every process. It has a synchronous replica, and incarnations as PostgreSQL has.
class ApplicationStore final : public ObservedStore {
 public:
  explicit ApplicationStore(const SeededSource& random);

  Result<std::unique_ptr<ReceiptTransaction>> begin_transaction(TransactionKind kind) override;

  /// The application's transaction, which claims `receipts`, each of one message, and applies their
  /// messages. It rolls back at the first claim that is not granted, and returns that result. With
  /// `extends_receipts`, one receipt covers each run of consumed messages without replies.
  /// With `log`, the claims go there, and the error `superseded` means that only the append failed.
  /// Fails with `invalid_argument` if a claim is granted although the database has that effect.
  Result<ClaimResult> commit_transaction(std::span<const Receipt> receipts,
                                         bool extends_receipts = false, LogWriter* log = nullptr);
  Result<ClaimResult> commit_transaction(const Receipt& receipt) {
    return commit_transaction({&receipt, 1});
  }
  /// Returns whether `ownership` has ended. No fault affects this call.
  bool is_fenced(const ConnectionKey& key, const Ownership& ownership) const;

  bool is_shared() const override { return is_shared_; }
  /// Takes effect at a receiver's next start.
  void set_shared(bool is_shared) { is_shared_ = is_shared; }
  void set_faults(const DatabaseFaults& faults) { faults_ = faults; }
  /// Begins a new incarnation with the same rows.
  void restart() { memory_->set_incarnation(++incarnation_); }
  /// Begins a new incarnation without the commits that no acknowledged one has followed.
  void promote_replica();
  RowMap take_backup() const { return memory_->copy_rows(); }
  /// Keeps the incarnation, as the snapshot of a virtual machine does. Call `restart` to end it.
  void restore_backup(RowMap rows);

 private:
  ApplicationStore(SeededSource random, std::shared_ptr<MemoryReceiptStore> memory);

  /// A checkout commits `transaction`, and then begins another if all claims are granted.
  Result<std::vector<ClaimResult>> claim_in_log(LogWriter& log, std::span<const Receipt> receipts,
                                                std::unique_ptr<ReceiptTransaction>& transaction);

  SeededSource random_;
  std::shared_ptr<MemoryReceiptStore> memory_;
  DatabaseFaults faults_;
  bool is_shared_ = true;
  std::uint64_t incarnation_ = 0;
  /// Valid while `has_failed_commit()`.
  RowMap replica_;
};

}  // namespace pullwire::sim
