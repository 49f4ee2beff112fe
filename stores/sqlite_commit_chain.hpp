// Detects a database file that was combined with the WAL of a later state of that file.
//
// SQLite applies a WAL to whichever content the file has, and the result lacks the commits between
// the two. So each commit of the library writes its number to one of four rows, each on a page of
// its own, and spares the row of the last commit before the current WAL. Only the database file has
// that page, so an older file lacks that number, even after a checkpoint. A file from before those
// rows existed has pullwire_store, so each WAL also gets that table's page, with a negative rowid.
// sqlite_checkpoint_markers.hpp covers the commits of the current WAL that a checkpoint has copied.
#pragma once

#include <sqlite3.h>

#include "sql_connection.hpp"

namespace pullwire::sqlite {

using StatementRunner = std::function<Result<std::vector<sql::Row>>(const sql::Statement&)>;

/// Returns 0 if column `index` has another type.
inline std::int64_t get_integer(const sql::Row& row, std::size_t index) {
  const auto* value = std::get_if<std::int64_t>(&row.at(index));
  return value != nullptr ? *value : 0;
}

/// Fails with `corrupt_storage` if a commit is missing. `run_statement` uses `database`.
Status verify_commit_chain(sqlite3* database, const StatementRunner& run_statement);
/// Returns whether nothing has changed the database file since the last commit in the chain.
bool is_file_unchanged(sqlite3* database, const StatementRunner& run_statement);
/// Returns whether a checkpoint has ended a WAL since the last commit in the chain. The file may
/// then have later commits of the application. The current transaction holds the write lock.
bool has_wal_ended(sqlite3* database, const StatementRunner& run_statement);
/// Returns whether a transaction in the chain began with the current WAL.
bool has_commit_in_wal(sqlite3* database, const StatementRunner& run_statement);
/// Returns the number of commits in the chain. The chain proves nothing until the first one has
/// left the WAL.
Result<std::int64_t> count_chain_commits(sqlite3* database, const StatementRunner& run_statement);
/// Verifies the chain, and adds the current transaction, which holds the write lock.
Status extend_commit_chain(sqlite3* database, const StatementRunner& run_statement);

}  // namespace pullwire::sqlite
