// A receipt store whose acknowledged commits an observer sees.
#pragma once

#include <functional>

#include "pullwire/receipts.hpp"

namespace pullwire::sim {

/// Gets the rows that a commit has changed, or with `is_whole_store` all rows. The rows of a commit
/// that returned an error come with the next one that succeeds, which makes them durable.
using StoreObserver = std::function<void(std::span<const StoredRow> rows, bool is_whole_store)>;

class ObservedStore : public ReceiptStore {
 public:
  explicit ObservedStore(std::shared_ptr<ReceiptStore> inner) : inner_(std::move(inner)) {}

  UniqueId get_id() const override { return inner_->get_id(); }
  bool is_durable() const override { return inner_->is_durable(); }
  bool is_shared() const override { return inner_->is_shared(); }
  Result<std::unique_ptr<ReceiptTransaction>> begin_transaction(TransactionKind kind) override {
    return begin_with_fault(kind, CommitFault::none);
  }

  /// Counts the keys that were read, and the rows that were listed.
  std::uint64_t get_read_row_count() const { return read_row_count_; }
  /// `observer` first gets all rows.
  void set_observer(StoreObserver observer);

 protected:
  enum class CommitFault : std::uint8_t {
    none,
    rollback,
    /// The commit takes effect, and returns an error.
    lost_reply,
  };

  static Error make_store_error();
  Result<std::unique_ptr<ReceiptTransaction>> begin_with_fault(TransactionKind kind,
                                                               CommitFault fault);
  /// Takes the present rows as durable, and passes them to the observer.
  void acknowledge_all_rows();
  /// Passes `rows` to the observer, each stream row as it is now and with its logged claims.
  void observe_rows(std::vector<StoredRow> rows, bool is_whole_store);
  /// Call it when the store may have lost a commit.
  void end_lineage() { ++lineage_; }
  /// Whether a commit has failed since the last one that wrote rows and succeeded.
  bool has_failed_commit() const { return has_failed_commit_; }

 private:
  class Transaction;

  std::shared_ptr<ReceiptStore> inner_;
  StoreObserver observer_;
  bool has_failed_commit_ = false;
  std::uint64_t lineage_ = 1;
  std::uint64_t read_row_count_ = 0;
};

}  // namespace pullwire::sim
