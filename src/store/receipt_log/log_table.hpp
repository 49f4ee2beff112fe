// What the receipt log needs from a database. docs/contributors/receipt-log.md has its rules.
#pragma once

#include <chrono>

#include "pullwire/receipts.hpp"

namespace pullwire {

/// Random.
using LogId = UniqueId;

/// The first byte of an entry. The values are stored and must not change.
enum class LogEntryKind : char {
  /// Only the log's writer appends this kind.
  claims = 'c',
  recall = 'r',
  /// The log is being retired.
  closing = 'x',
};

struct LogEntry {
  bool has_kind(LogEntryKind kind) const { return bytes.starts_with(static_cast<char>(kind)); }

  std::uint64_t index = 0;
  std::string bytes;
};

/// The entries with `begin <= index < end`.
struct LogRange {
  LogId log_id;
  std::uint64_t begin = 0;
  std::uint64_t end = INT64_MAX;
};

/// Selects the row of `key` if its value contains `token`.
struct RowCondition {
  std::string key;
  std::string token;
};

/// How long a transaction waits for the locks of others.
struct LockTimeouts {
  /// In `LogTable::lock_selected_rows`.
  std::chrono::milliseconds row_timeout{};
  /// In `LogTable::append_at_end` and `LogTable::commit_at_end`.
  std::chrono::milliseconds append_timeout{};
};

/// The entries of all logs, in one ReceiptTransaction. An append waits for an open transaction that
/// has inserted or deleted its index. A method may leave its error to a later read or the commit.
class PULLWIRE_API LogTable {
 public:
  virtual ~LogTable() = default;

  /// A wait that reaches its timeout rolls the transaction back, and fails with `would_block`. An
  /// append returns that error itself. A store whose transactions never overlap has nothing to do.
  virtual void limit_lock_waits(const LockTimeouts& /*timeouts*/) {}
  /// Follows such a failure. Returns the keys of the selected rows that others have locked.
  virtual Result<std::vector<std::string>> list_locked_rows(
      std::span<const RowCondition> /*conditions*/) {
    return std::vector<std::string>();
  }
  /// Like `ReceiptTransaction::lock_rows`, but need not lock a row that no condition selects. The
  /// database evaluates `conditions` in the same statement.
  virtual Status lock_selected_rows(std::span<const RowCondition> conditions) = 0;
  /// Fails unless `index` is free, the database has `incarnation`, and the previous entry, if
  /// `index` is not 0, is of the kind `claims`.
  virtual Status append_entry(const LogId& log_id, LogEntry entry, std::uint64_t incarnation) = 0;
  /// Appends `bytes` directly after the log's last entry. Does nothing if the log has no entry.
  virtual Status append_at_end(const LogId& log_id, std::string bytes) = 0;
  /// Commits the transaction, which frees its locks, runs `append_at_end` in a transaction of its
  /// own, and continues in a new one. Only the last commit makes all three durable.
  virtual Status commit_at_end(const LogId& log_id, std::string bytes) = 0;
  /// Returns the entries of each of `ranges`, ascending and as of one moment.
  virtual Result<std::vector<std::vector<LogEntry>>> read_entries(
      std::span<const LogRange> ranges) = 0;
  virtual Status delete_entries(const LogRange& range) = 0;
};

}  // namespace pullwire
