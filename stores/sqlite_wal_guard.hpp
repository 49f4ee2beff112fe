// Prevents SQLite's WAL-reset race, whichever version the other clients of a database use.
//
// Before SQLite 3.51.3, a passive checkpoint does not notice that a writer has reset the WAL since
// the checkpoint read the WAL index. Such a stale checkpoint copies the wrong frames, and marks the
// first frames of the new WAL as copied, so that their commits are lost. Each checkpoint holds the
// checkpoint lock from before that read until its end, which permits three rules:
//
// 1. A guarded connection resets the WAL only while it holds the checkpoint lock. Otherwise it
//    appends, as it does beside a reader.
// 2. A guarded connection's checkpoint without the write lock copies nothing if the WAL was reset
//    after it took the checkpoint lock.
// 3. After another client's reset, a guarded connection commits only once that lock was free.
//
// The functions that take a `sqlite3_file` need no symbol of SQLite, so that the Python binding can
// use them without linking it. See journal/sqlite-wal-reset.md.
#pragma once

#include <sqlite3.h>

#include <cstdint>

#include "sqlite_wal_index.hpp"

namespace pullwire::sqlite {

/// Enforces the first two rules on `file`, which may be null, until it is closed. Further calls do
/// nothing.
void install_wal_guard(sqlite3_file* file);

inline void install_wal_guard(sqlite3* database) {
  install_wal_guard(get_open_file(database, SQLITE_FCNTL_FILE_POINTER));
}

enum class WalState : std::uint8_t {
  safe,
  /// A checkpoint is running, and may have begun before another client reset the WAL.
  unverified,
  /// A stale checkpoint has marked frames as copied that are not written yet.
  damaged,
};

/// Checks the third rule without waiting. `file` has a guard, and holds the write lock.
WalState check_wal_state(sqlite3_file* file, sqlite3_file* wal);

inline WalState check_wal_state(sqlite3* database) {
  return check_wal_state(get_open_file(database, SQLITE_FCNTL_FILE_POINTER),
                         get_open_file(database, SQLITE_FCNTL_JOURNAL_POINTER));
}

}  // namespace pullwire::sqlite
