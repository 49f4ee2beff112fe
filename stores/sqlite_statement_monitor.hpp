// Watches the statements of a connection of the library's own.
#pragma once

#include <sqlite3.h>

#include <string>
#include <vector>

#include "sql_connection.hpp"
#include "sqlite_foreign_keys.hpp"
#include "sqlite_violation_monitor.hpp"

namespace pullwire::sqlite {

inline constexpr const char* kAttachedWriteMessage =
    "an attached database file must be read-only, because it does not commit atomically with the "
    "receipts";

/// Returns whether a foreign key would fail the COMMIT of the current transaction.
bool has_deferred_violations(sqlite3* database);

/// Temporary and in-memory databases have no file name.
bool is_attached_file(sqlite3* database, const char* schema_name);

/// Refuses writes to attached files, pragmas that would have no effect, and a DROP TABLE or REPLACE
/// that would change other tables. It also tells what caused an SQLITE_ERROR. That code stands both
/// for a value that a function refuses and for a wrong schema. A wrong schema fails a compilation:
/// of the statement itself, or of a query that a virtual table prepares while it runs.
class StatementMonitor {
 public:
  /// The monitor must outlive `database`.
  void install_hooks(sqlite3* database);
  /// Makes `step_statement` keep `progress_time` current. Call it after `install_hooks`.
  /// `progress_time` is null unless the connection runs `apply`.
  void track_progress(std::shared_ptr<sql::ProgressTime> progress_time);
  /// Call it before `sqlite3_prepare_v2`.
  void begin_compilation() { dropped_table_name_.clear(); }
  /// See `ReplaceMonitor`.
  Status check_replacements(const StatementRunner& run_statement) {
    return database_ != nullptr ? replace_monitor_.check_replacements(database_, run_statement)
                                : Status();
  }
  ViolationMonitor& get_violation_monitor() { return violation_monitor_; }
  /// Explains the latest SQLITE_AUTH.
  const std::string& get_refusal_reason() const { return refusal_reason_; }
  /// Calls `sqlite3_step`.
  int step_statement(sqlite3_stmt* statement);
  /// Call it after `text` has failed with SQLITE_ERROR. It replaces the connection's last error.
  bool is_value_error(const char* text);

 private:
  /// These two return why the action is refused, or an empty string. `value` may be null.
  std::string check_write(std::string_view table_name, const char* schema_name) const;
  std::string check_pragma(const char* name, const char* value) const;
  void record_progress();

  sqlite3* database_ = nullptr;
  /// Empty if SQLite was built without its introspection pragmas.
  std::vector<std::string> pragma_names_;
  /// Empty unless a DROP TABLE is being compiled.
  std::string dropped_table_name_;
  ReplaceMonitor replace_monitor_;
  ViolationMonitor violation_monitor_;
  const void* outermost_statement_ = nullptr;
  std::string refusal_reason_;
  /// Whether the compilation of a query has begun, and no statement has started since.
  bool is_compiling_ = false;
  bool has_data_access_ = false;
  bool is_stepping_ = false;
  /// May be null.
  std::shared_ptr<sql::ProgressTime> progress_time_;
};

}  // namespace pullwire::sqlite
