// Finds the violations of deferred foreign keys that SQLite's own count misses.
// See journal/sqlite-foreign-keys.md.
#pragma once

#include <sqlite3.h>

#include <map>
#include <string>
#include <vector>

#include "sqlite_commit_chain.hpp"

namespace pullwire::sqlite {

/// SQLite counts a transaction's violations, and subtracts one for each repair, even that of a
/// violation from before the transaction. The changed rows are therefore checked, but only in a
/// transaction whose count has been positive.
class ViolationMonitor {
 public:
  /// Call it in the pre-update hook.
  void record_change(sqlite3* database, int operation, const char* schema_name,
                     const char* table_name);
  /// Call it at the end of each outermost statement.
  void end_statement(sqlite3* database);
  /// Call it before a COMMIT. Fails if a recorded change has left a row without its parent.
  Status check_changes(sqlite3* database, const StatementRunner& run_statement);
  /// Call it at the start of a transaction.
  void clear_changes() { *this = {}; }

 private:
  /// A row is empty if the operation has none.
  struct Change {
    sql::Row old_row;
    sql::Row new_row;
  };

  /// By the table's name.
  std::map<std::string, std::vector<Change>> changes_;
  bool has_counted_violation_ = false;
};

}  // namespace pullwire::sqlite
