// The entries of receipt logs in SQL.
#pragma once

#include "sql_transaction.hpp"
#include "store/receipt_log/log_table.hpp"

namespace pullwire::sql {

/// For a connection of the library's own. It has a LogTable if the dialect has LogStatements.
class LogTransaction : public RowTransaction, public LogTable {
 public:
  using RowTransaction::RowTransaction;

  LogTable* get_log_table() override { return get_dialect().has_receipt_log() ? this : nullptr; }

  Status append_entry(const LogId& log_id, LogEntry entry, std::uint64_t incarnation) override;
  Status append_at_end(const LogId& log_id, std::string bytes) override;
  Status commit_at_end(const LogId& log_id, std::string bytes) override;
  Result<std::vector<std::vector<LogEntry>>> read_entries(
      std::span<const LogRange> ranges) override;
  Status delete_entries(const LogRange& range) override;

 protected:
  /// Queues a commit that waits for neither the disk nor a replica.
  void queue_lazy_commit();
};

}  // namespace pullwire::sql
