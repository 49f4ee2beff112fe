// A receipt store for tests of store faults.
#pragma once

#include <atomic>

#include "pullwire/receipts.hpp"

namespace pullwire {

/// A durable, shared store whose calls can be made to fail, and whose reads to block.
class FaultyStore final : public ReceiptStore {
 public:
  static constexpr const char* kErrorText = "host=ledger.internal user=secret";

  UniqueId get_id() const override { return inner_->get_id(); }
  bool is_durable() const override { return true; }
  Result<std::unique_ptr<ReceiptTransaction>> begin_transaction(TransactionKind kind) override {
    if (kind == TransactionKind::read) {
      is_blocking_reads_.wait(true);
    }
    if (is_failing_) {
      return Error{error_code_, kErrorText};
    }
    return inner_->begin_transaction(kind);
  }

  void set_failing(bool is_failing) { is_failing_ = is_failing; }
  void set_error_code(ErrorCode code) { error_code_ = code; }
  void set_blocking_reads(bool is_blocking) {
    is_blocking_reads_ = is_blocking;
    is_blocking_reads_.notify_all();
  }

 private:
  std::shared_ptr<ReceiptStore> inner_ = ReceiptStore::in_memory();
  std::atomic<ErrorCode> error_code_ = ErrorCode::storage;
  std::atomic<bool> is_failing_ = false;
  std::atomic<bool> is_blocking_reads_ = false;
};

}  // namespace pullwire
