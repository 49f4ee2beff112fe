// Watches the statements of a connection of the library's own.
#pragma once

#include <sqlite3.h>

#include "sql_connection.hpp"

namespace pullwire::sqlite {

/// Temporary and in-memory databases have no file name.
bool is_attached_file(sqlite3* database, const char* schema_name);

/// Refuses writes to attached files, and tells what caused an SQLITE_ERROR. That code stands both
/// for a value that a function refuses and for a wrong schema. A wrong schema fails a compilation:
/// of the statement itself, or of a query that a virtual table prepares while it runs.
class StatementMonitor {
 public:
  /// The monitor must outlive `database`.
  void install_hooks(sqlite3* database);
  /// Makes `step_statement` keep `progress_time` current. Call it after `install_hooks`.
  void track_progress(std::shared_ptr<sql::ProgressTime> progress_time);
  /// Calls `sqlite3_step`.
  int step_statement(sqlite3_stmt* statement);
  /// Call it after `text` has failed with SQLITE_ERROR. It replaces the connection's last error.
  bool is_value_error(const char* text);

 private:
  void record_progress();

  sqlite3* database_ = nullptr;
  /// Whether the compilation of a query has begun, and no statement has started since.
  bool is_compiling_ = false;
  bool has_data_access_ = false;
  bool is_stepping_ = false;
  /// May be null.
  std::shared_ptr<sql::ProgressTime> progress_time_;
};

}  // namespace pullwire::sqlite
