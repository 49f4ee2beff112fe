#include "store/backends/memory_receipts.hpp"

#include <ranges>

#include "crypto/system_random.hpp"

namespace pullwire {

/// Writes in place, and keeps the replaced rows for a rollback.
class MemoryReceiptStore::Transaction final : public ReceiptTransaction {
 public:
  explicit Transaction(MemoryReceiptStore& store) : lock_(store.streams_), store_(store) {}
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;

  ~Transaction() override {
    for (StoredRow& row : std::views::reverse(replaced_rows_)) {
      exchange_row(store_.rows_.try_emplace(row.key).first, row);
    }
  }

  Status lock_rows(std::span<const std::string> /*keys*/) override { return {}; }

  Result<std::vector<StoredRow>> read_rows(std::span<const std::string> keys) override {
    std::vector<StoredRow> rows;
    rows.reserve(keys.size());
    for (const std::string& key : keys) {
      store_.streams_.flush_row(key);
      if (const auto found = store_.rows_.find(key); found != store_.rows_.end()) {
        rows.push_back({key, found->second.version, found->second.value});
      }
    }
    return rows;
  }

  Result<std::vector<std::vector<StoredRow>>> list_rows(std::span<const RowRange> ranges) override {
    std::vector<std::vector<StoredRow>> results;
    for (const RowRange& range : ranges) {
      if (range.end > std::string(1, static_cast<char>(RowKind::stream))) {
        store_.streams_.flush_rows();
      }
      std::vector<StoredRow>& rows = results.emplace_back();
      for (auto row = store_.rows_.lower_bound(range.begin);
           row != store_.rows_.end() && row->first < range.end && rows.size() < range.max_count;
           ++row) {
        rows.push_back({row->first, row->second.version, row->second.value});
      }
    }
    return results;
  }

  Status write_rows(std::vector<StoredRow> rows) override {
    for (StoredRow& row : rows) {
      store_.streams_.flush_row(row.key);
      if (row.value.empty() && row.key.starts_with(static_cast<char>(RowKind::connection))) {
        store_.streams_.flush_rows();
      }
      const auto entry = store_.rows_.try_emplace(row.key).first;
      const std::uint64_t stored_version = entry->second.version;
      if (stored_version + 1 != row.version) {
        if (stored_version == 0) {
          store_.rows_.erase(entry);
        }
        return make_version_conflict(row, stored_version);
      }
      exchange_row(entry, row);
      replaced_rows_.push_back(std::move(row));
    }
    return {};
  }

  Status commit() override {
    replaced_rows_.clear();
    return {};
  }

  std::uint64_t get_incarnation() const override { return store_.incarnation_; }

 private:
  void exchange_row(RowMap::iterator entry, StoredRow& row) {
    std::swap(entry->second.version, row.version);
    std::swap(entry->second.value, row.value);
    if (entry->second.value.empty()) {
      store_.rows_.erase(entry);
    }
  }

  std::scoped_lock<DecodedStreams> lock_;
  MemoryReceiptStore& store_;
  std::vector<StoredRow> replaced_rows_;
};

Result<std::unique_ptr<ReceiptTransaction>> MemoryReceiptStore::begin_transaction(
    TransactionKind /*kind*/) {
  return std::unique_ptr<ReceiptTransaction>(std::make_unique<Transaction>(*this));
}

RowMap MemoryReceiptStore::copy_rows() const {
  const std::scoped_lock lock(streams_);
  streams_.flush_rows();
  return rows_;
}

void MemoryReceiptStore::restore_rows(RowMap rows) {
  const std::scoped_lock lock(streams_);
  streams_.flush_rows();
  rows_ = std::move(rows);
}

void MemoryReceiptStore::set_incarnation(std::uint64_t incarnation) {
  const std::scoped_lock lock(streams_);
  incarnation_ = incarnation;
}

std::shared_ptr<ReceiptStore> make_memory_receipts(RandomSource& random) {
  return std::make_shared<MemoryReceiptStore>(random.draw_value<UniqueId>());
}

std::shared_ptr<ReceiptStore> ReceiptStore::in_memory() {
  SystemRandom random;
  return make_memory_receipts(random);
}

}  // namespace pullwire
