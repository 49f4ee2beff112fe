// Keeps the actions of foreign keys from changing rows that no statement has asked to change.
// See journal/sqlite-foreign-keys.md.
#pragma once

#include <sqlite3.h>

#include <map>
#include <set>
#include <string>
#include <utility>

#include "sqlite_commit_chain.hpp"

namespace pullwire::sqlite {

/// SQLite cannot check a reference to columns that are no key, nor a key that needs a collation or
/// a function of the application's own connections. It refuses writes to such a key too.
bool is_uncheckable_key(const Error& error);

/// Runs `schema` in the current write transaction, and fails if more rows violate a foreign key
/// afterwards. Foreign keys must be off, so that no action runs. `schema` may run twice.
Status run_checked_schema(sqlite3* database, const StatementRunner& run_statement,
                          std::span<const std::string> schema);

/// Finds the REPLACE conflict resolutions that have run an ON DELETE action. SQLite reports one as
/// the deletion of a row, changes at a greater depth, and then the write of a row to that table.
class ReplaceMonitor {
 public:
  /// Call it in the pre-update hook.
  void record_change(int operation, const char* table_name, int depth);
  /// Call it at the end of each outermost statement.
  void end_statement() { deletions_.clear(); }
  /// Fails from such a REPLACE until the end of its transaction. Call it after each statement.
  Status check_replacements(sqlite3* database, const StatementRunner& run_statement);

 private:
  /// By the depth and the table of a deletion, the tables that have since changed one level deeper.
  std::map<std::pair<int, std::string>, std::set<std::string>> deletions_;
  /// The table of a replaced row, and a table that an action or a trigger changed meanwhile.
  std::set<std::pair<std::string, std::string>> replacements_;
};

}  // namespace pullwire::sqlite
