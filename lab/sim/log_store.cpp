#include "lab/sim/log_store.hpp"

#include <fmt/core.h>

#include <array>
#include <set>

#include "base/check.hpp"
#include "store/receipt_log/log_table.hpp"
#include "store/receipts/row_cache.hpp"

namespace pullwire::sim {
namespace {

constexpr std::size_t kIndexDigitCount = 16;

std::string make_entry_key(const LogId& log_id, std::uint64_t index) {
  return fmt::format("L{}{:0{}x}", to_string(log_id), index, kIndexDigitCount);
}

class LogTransaction final : public ReceiptTransaction, public LogTable {
 public:
  LogTransaction(ReceiptStore& store, std::unique_ptr<ReceiptTransaction> inner)
      : store_(store), inner_(std::move(inner)) {}

  Status lock_rows(std::span<const std::string> keys) override { return inner_->lock_rows(keys); }
  Result<std::vector<StoredRow>> read_rows(std::span<const std::string> keys) override {
    return inner_->read_rows(keys);
  }
  Result<std::vector<std::vector<StoredRow>>> list_rows(std::span<const RowRange> ranges) override {
    return inner_->list_rows(ranges);
  }
  Status write_rows(std::vector<StoredRow> rows) override {
    return inner_->write_rows(std::move(rows));
  }
  Status commit() override { return inner_->commit(); }
  std::uint64_t get_incarnation() const override { return inner_->get_incarnation(); }
  LogTable* get_log_table() override { return this; }

  Status lock_selected_rows(std::span<const RowCondition> conditions) override {
    std::set<std::string> keys;
    for (const RowCondition& condition : conditions) {
      keys.insert(condition.key);
    }
    return lock_rows(std::vector(keys.begin(), keys.end()));
  }

  Status append_entry(const LogId& log_id, LogEntry entry, std::uint64_t incarnation) override {
    const std::vector<LogEntry> previous = list_entries({log_id, entry.index - 1, entry.index});
    const bool has_predecessor = !previous.empty() && previous[0].has_kind(LogEntryKind::claims);
    if (incarnation != get_incarnation() || (entry.index != 0 && !has_predecessor) ||
        !write_rows({{make_entry_key(log_id, entry.index), 1, std::move(entry.bytes)}})) {
      return Error{ErrorCode::storage, "the receipt log has another end"};
    }
    return {};
  }

  Status append_at_end(const LogId& log_id, std::string bytes) override {
    const std::vector<LogEntry> entries = list_entries({log_id});
    return entries.empty()
               ? Status()
               : write_rows({{make_entry_key(log_id, entries.back().index + 1), 1, bytes}});
  }

  Status commit_at_end(const LogId& log_id, std::string bytes) override {
    PW_CHECK(append_at_end(log_id, std::move(bytes)) && commit());
    inner_.reset();
    inner_ = *store_.begin_transaction(TransactionKind::write);
    return {};
  }

  Result<std::vector<std::vector<LogEntry>>> read_entries(
      std::span<const LogRange> ranges) override {
    std::vector<std::vector<LogEntry>> entries;
    for (const LogRange& range : ranges) {
      entries.push_back(list_entries(range));
    }
    return entries;
  }

  Status delete_entries(const LogRange& range) override {
    std::vector<StoredRow> deletions;
    for (const LogEntry& entry : list_entries(range)) {
      deletions.push_back({make_entry_key(range.log_id, entry.index), 2});
    }
    return write_rows(std::move(deletions));
  }

 private:
  std::vector<LogEntry> list_entries(const LogRange& range) {
    auto rows = list_rows(std::array{RowRange{make_entry_key(range.log_id, range.begin),
                                              make_entry_key(range.log_id, range.end), SIZE_MAX}});
    std::vector<LogEntry> entries;
    for (StoredRow& row : rows->front()) {
      entries.push_back(
          {std::stoull(row.key.substr(row.key.size() - kIndexDigitCount), nullptr, 16),
           std::move(row.value)});
    }
    return entries;
  }

  ReceiptStore& store_;
  std::unique_ptr<ReceiptTransaction> inner_;
};

}  // namespace

Result<std::unique_ptr<ReceiptTransaction>> LogStore::begin_transaction(TransactionKind kind) {
  auto inner = inner_->begin_transaction(kind);
  if (!inner) {
    return inner;
  }
  return std::unique_ptr<ReceiptTransaction>(
      std::make_unique<LogTransaction>(*inner_, std::move(*inner)));
}

void add_logged_claims(ReceiptStore& store, std::span<StoredRow> rows) {
  if (dynamic_cast<LogStore*>(&store) == nullptr) {
    return;
  }
  PW_CHECK(run_transaction(store, TransactionKind::read, [&](ReceiptTransaction&, RowCache& cache) {
    std::vector<std::pair<StoredRow*, CachedRow*>> streams;
    for (StoredRow& row : rows) {
      if (row.key.starts_with(static_cast<char>(RowKind::stream))) {
        streams.emplace_back(&row, &cache.request_row(row.key));
      }
    }
    Status status = cache.load_rows();
    for (const auto& [row, cached] : streams) {
      *row = encode_row(row->key, cached->version, cached->content);
    }
    return status;
  }));
}

}  // namespace pullwire::sim
