// Receipts in the application's own database, which several receivers share.
#pragma once

#include "lab/sim/observed_store.hpp"
#include "lab/sim/random_source.hpp"
#include "store/backends/memory_receipts.hpp"
#include "store/receipt_log/log_writer.hpp"
#include "store/receipts/store_generation.hpp"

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
  /// Commits the effect of the message with `tag` without a receipt, unless the database already
  /// has it.
  Status commit_effect(std::uint64_t tag);
  /// Returns whether `ownership` has ended. No fault affects this call.
  bool is_fenced(const ConnectionKey& key, const Ownership& ownership) const;

  bool is_shared() const override { return is_shared_; }
  /// Takes effect at a receiver's next start.
  void set_shared(bool is_shared) { is_shared_ = is_shared; }
  void set_faults(const DatabaseFaults& faults) { faults_ = faults; }
  /// While it is set, every transaction fails, as on a PostgreSQL server with a new timeline.
  void set_needs_promotion(bool needs_promotion) { needs_promotion_ = needs_promotion; }
  bool needs_promotion() const { return needs_promotion_; }
  /// As `pullwire store promote`, at the time `now`. The faults apply to it.
  Status promote(PromotionMode mode, WallTime now);
  /// Begins a new incarnation with the same rows.
  void restart() { memory_->set_incarnation(++incarnation_); }
  /// Begins a new incarnation without the commits that no acknowledged one has followed.
  void promote_replica();
  RowMap take_backup() const { return memory_->copy_rows(); }
  /// Returns a server with the same id, rows and incarnation, which then runs by itself.
  std::shared_ptr<ApplicationStore> clone_server(const SeededSource& random) const;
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
  bool needs_promotion_ = false;
  std::uint64_t incarnation_ = 0;
  /// Shared with the clones. See Effect::index.
  std::shared_ptr<std::uint64_t> effect_count_ = std::make_shared<std::uint64_t>();
  /// Valid while `has_failed_commit()`.
  RowMap replica_;
};

}  // namespace pullwire::sim
