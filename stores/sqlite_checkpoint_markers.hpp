// Detects a database file that has lost pages which a partial checkpoint had copied into it.
//
// SQLite never copies those pages again, so the result has the later commits without the earlier
// ones. Each commit of the library therefore writes a marker, which is a row on a page of its own,
// with the sum of all markers' commit numbers. Every state that a commit has produced has that sum.
// A commit spares the last marker before each frame at which a checkpoint has stopped or can stop.
// No later frame has that page, so an older file breaks the sum, also after further checkpoints.
#pragma once

#include <sqlite3.h>

#include "sqlite_commit_chain.hpp"

namespace pullwire::sqlite {

/// Returns whether the markers have their sum. So does a database without markers.
Result<bool> has_consistent_markers(const StatementRunner& run_statement);
/// Adds a marker to the current transaction, which holds the write lock. Returns false, and adds
/// none, if the existing ones lack their sum. `header` is that of the WAL index.
Result<bool> write_marker(const volatile std::uint32_t* header, const sql::Value& page_size,
                          const StatementRunner& run_statement);

}  // namespace pullwire::sqlite
