// Moves the claims of receipt logs into the rows of their streams, and deletes the logs' entries.
#pragma once

#include <map>

#include "base/time.hpp"
#include "store/receipt_log/log_table.hpp"

namespace pullwire {

/// The writer of a log folds it at least this often, even without new entries.
inline constexpr Duration kMaxFoldInterval = std::chrono::seconds(10);

/// Folds the entries up to `last_index`, which is from `LogWriter::prepare_fold`.
PULLWIRE_API Status fold_log(ReceiptStore& store, const LogId& log_id, std::uint64_t last_index);
/// Fences the log's writer, folds all entries, and deletes the log. After an error, call it again.
PULLWIRE_API Status retire_log(ReceiptStore& store, const LogId& log_id);

/// Retires the logs whose writers have stopped. If it mistakes one, that writer opens a new log.
class PULLWIRE_API DeadLogCollector {
 public:
  /// Retires each log whose row is as in a call that was at least `6 * kMaxFoldInterval` earlier.
  Status retire_dead_logs(ReceiptStore& store, Instant now);

 private:
  /// By key, the version of a log's row, and when it was first seen.
  std::map<std::string, std::pair<std::uint64_t, Instant>> observations_;
};

}  // namespace pullwire
