#include "lab/sim/metered_store.hpp"

#include "store/receipt_log/log_table.hpp"

namespace pullwire::sim {
namespace {

/// As in the SQL stores, a read and a commit need a round trip, and other statements travel with
/// the next of those.
class MeteredTransaction final : public ReceiptTransaction, public LogTable {
 public:
  MeteredTransaction(std::unique_ptr<ReceiptTransaction> inner, StoreUsage& usage)
      : inner_(std::move(inner)), log_(*inner_->get_log_table()), usage_(usage) {}

  std::uint64_t get_incarnation() const override { return inner_->get_incarnation(); }
  Result<std::uint64_t> read_lineage() override { return inner_->read_lineage(); }
  LogTable* get_log_table() override { return this; }

  Status lock_rows(std::span<const std::string> keys) override {
    ++usage_.statement_count;
    for (const std::string& key : keys) {
      add_lock(key);
    }
    return inner_->lock_rows(keys);
  }

  Status lock_selected_rows(std::span<const RowCondition> conditions) override {
    ++usage_.statement_count;
    for (const RowCondition& condition : conditions) {
      add_lock(condition.key);
    }
    return log_.lock_selected_rows(conditions);
  }

  Result<std::vector<StoredRow>> read_rows(std::span<const std::string> keys) override {
    add_round_trip();
    usage_.read_row_count += keys.size();
    return inner_->read_rows(keys);
  }

  Result<std::vector<std::vector<StoredRow>>> list_rows(std::span<const RowRange> ranges) override {
    return add_range_read(inner_->list_rows(ranges), usage_.read_row_count);
  }

  Result<std::vector<std::vector<LogEntry>>> read_entries(
      std::span<const LogRange> ranges) override {
    return add_range_read(log_.read_entries(ranges), usage_.read_entry_count);
  }

  Status write_rows(std::vector<StoredRow> rows) override {
    add_write(rows.size());
    return inner_->write_rows(std::move(rows));
  }

  Status append_entry(const LogId& log_id, LogEntry entry, std::uint64_t incarnation) override {
    add_write(1);
    add_lock(to_string(log_id));
    return log_.append_entry(log_id, std::move(entry), incarnation);
  }

  Status append_at_end(const LogId& log_id, std::string bytes) override {
    add_write(1);
    add_lock(to_string(log_id));
    return log_.append_at_end(log_id, std::move(bytes));
  }

  Status commit_at_end(const LogId& log_id, std::string bytes) override {
    add_write(1);
    usage_.statement_count += 4;
    usage_.awaited_keys.insert(to_string(log_id));
    return log_.commit_at_end(log_id, std::move(bytes));
  }

  Status delete_entries(const LogRange& range) override {
    add_write(1);
    return log_.delete_entries(range);
  }

  Status commit() override {
    add_round_trip();
    return inner_->commit();
  }

 private:
  void add_round_trip() {
    ++usage_.round_trip_count;
    ++usage_.statement_count;
  }

  void add_write(std::size_t row_count) {
    ++usage_.statement_count;
    usage_.written_row_count += row_count;
  }

  void add_lock(const std::string& key) {
    ++usage_.locked_row_count;
    usage_.awaited_keys.insert(key);
    usage_.held_keys.insert(key);
  }

  template <typename Row>
  Result<std::vector<std::vector<Row>>> add_range_read(Result<std::vector<std::vector<Row>>> ranges,
                                                       std::uint32_t& count) {
    if (ranges && !ranges->empty()) {
      add_round_trip();
      for (const std::vector<Row>& rows : *ranges) {
        count += std::max<std::size_t>(rows.size(), 1);
      }
    }
    return ranges;
  }

  std::unique_ptr<ReceiptTransaction> inner_;
  LogTable& log_;
  StoreUsage& usage_;
};

}  // namespace

Result<std::unique_ptr<ReceiptTransaction>> MeteredStore::begin_transaction(TransactionKind kind) {
  auto inner = inner_.begin_transaction(kind);
  if (!inner) {
    return inner;
  }
  return std::unique_ptr<ReceiptTransaction>(
      std::make_unique<MeteredTransaction>(*std::move(inner), usage_));
}

}  // namespace pullwire::sim
