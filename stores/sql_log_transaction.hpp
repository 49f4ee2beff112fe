// The entries of receipt logs in SQL.
#pragma once

#include "sql_transaction.hpp"
#include "store/receipt_log/log_table.hpp"

namespace pullwire::sql {

/// For a connection of the library's own. It has a LogTable if the dialect has LogStatements.
class LogTransaction : public RowTransaction, public LogTable {
 public:
  /// `marker` is from `StoreActivity::create_marker`.
  LogTransaction(const Dialect& dialect, Connection& connection, std::int64_t marker)
      : RowTransaction(dialect, connection, {}), marker_(marker) {}

  LogTable* get_log_table() override { return get_dialect().has_receipt_log() ? this : nullptr; }

  void limit_lock_waits(const LockTimeouts& timeouts) override { timeouts_ = timeouts; }
  Result<std::vector<std::string>> list_locked_rows(
      std::span<const RowCondition> conditions) override;
  Status lock_selected_rows(std::span<const RowCondition> conditions) override;
  Status append_entry(const LogId& log_id, LogEntry entry, std::uint64_t incarnation) override;
  Status append_at_end(const LogId& log_id, std::string bytes) override;
  Status commit_at_end(const LogId& log_id, std::string bytes) override;
  Result<std::vector<std::vector<LogEntry>>> read_entries(
      std::span<const LogRange> ranges) override;
  Status delete_entries(const LogRange& range) override;

 protected:
  /// Queues a commit that waits for neither the disk nor a replica.
  void queue_lazy_commit();
  /// Queues the start of a transaction that has the marker.
  void queue_begin();
  std::int64_t get_marker() const { return marker_; }
  /// Whether `limit_lock_waits` was called.
  bool has_lock_timeouts() const { return timeouts_.append_timeout.count() != 0; }

 private:
  void queue_append_at_end(const LogId& log_id, std::string bytes);
  /// With a timeout, it sends the queued append at once, so that the caller learns which log is
  /// blocked.
  Status finish_append();

  std::int64_t marker_;
  /// 0 is no limit.
  LockTimeouts timeouts_;
};

}  // namespace pullwire::sql
