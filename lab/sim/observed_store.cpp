#include "lab/sim/observed_store.hpp"

#include <array>

#include "base/check.hpp"
#include "lab/sim/log_store.hpp"

namespace pullwire::sim {

class ObservedStore::Transaction final : public ReceiptTransaction {
 public:
  Transaction(ObservedStore& store, std::unique_ptr<ReceiptTransaction> inner, CommitFault fault)
      : store_(store), inner_(std::move(inner)), fault_(fault) {}

  Status lock_rows(std::span<const std::string> keys) override { return inner_->lock_rows(keys); }
  Result<std::vector<StoredRow>> read_rows(std::span<const std::string> keys) override {
    store_.read_row_count_ += keys.size();
    return inner_->read_rows(keys);
  }
  Result<std::vector<std::vector<StoredRow>>> list_rows(std::span<const RowRange> ranges) override {
    auto rows = inner_->list_rows(ranges);
    for (std::size_t index = 0; rows && index < rows->size(); ++index) {
      store_.read_row_count_ += (*rows)[index].size();
    }
    return rows;
  }
  std::uint64_t get_incarnation() const override { return inner_->get_incarnation(); }
  LogTable* get_log_table() override { return inner_->get_log_table(); }
  Result<std::uint64_t> read_lineage() override { return store_.lineage_; }

  Status write_rows(std::vector<StoredRow> rows) override {
    written_rows_.insert(written_rows_.end(), rows.begin(), rows.end());
    return inner_->write_rows(std::move(rows));
  }

  Status commit() override {
    Status status = fault_ == CommitFault::rollback ? Status() : inner_->commit();
    // The inner store runs one transaction at a time, and may be read below.
    inner_.reset();
    if (!status || fault_ != CommitFault::none) {
      store_.has_failed_commit_ = true;
      return status ? make_store_error() : status;
    }
    if (!written_rows_.empty() && store_.has_failed_commit_) {
      store_.acknowledge_all_rows();
    } else if (store_.observer_) {
      store_.observe_rows(std::move(written_rows_), false);
    }
    return {};
  }

 private:
  ObservedStore& store_;
  std::unique_ptr<ReceiptTransaction> inner_;
  CommitFault fault_;
  std::vector<StoredRow> written_rows_;
};

void ObservedStore::set_observer(StoreObserver observer) {
  observer_ = std::move(observer);
  acknowledge_all_rows();
}

Error ObservedStore::make_store_error() {
  return {ErrorCode::storage, "the application's database is unavailable"};
}

Result<std::unique_ptr<ReceiptTransaction>> ObservedStore::begin_with_fault(TransactionKind kind,
                                                                            CommitFault fault) {
  Result<std::unique_ptr<ReceiptTransaction>> inner = inner_->begin_transaction(kind);
  if (!inner || (!observer_ && fault == CommitFault::none && !has_failed_commit_)) {
    return inner;
  }
  return std::unique_ptr<ReceiptTransaction>(
      std::make_unique<Transaction>(*this, *std::move(inner), fault));
}

void ObservedStore::acknowledge_all_rows() {
  has_failed_commit_ = false;
  if (!observer_) {
    return;
  }
  std::vector<StoredRow> rows;
  {
    const auto transaction = inner_->begin_transaction(TransactionKind::read);
    PW_CHECK(transaction);
    auto listed = (*transaction)->list_rows(std::array{RowRange{"", "\xff", SIZE_MAX}});
    PW_CHECK(listed);
    rows = std::move(listed->front());
  }
  observe_rows(std::move(rows), true);
}

void ObservedStore::observe_rows(std::vector<StoredRow> rows, bool is_whole_store) {
  if (observer_) {
    add_logged_claims(*inner_, rows);
    observer_(rows, is_whole_store);
  }
}

}  // namespace pullwire::sim
