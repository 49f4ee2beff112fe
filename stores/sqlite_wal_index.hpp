// The header and the locks of the WAL index, which SQLite's "WAL-mode File Format" defines.
#pragma once

#include <sqlite3.h>

#include <cstddef>
#include <cstdint>

namespace pullwire::sqlite {

// These count 32-bit words.
inline constexpr std::size_t kFrameCountIndex = 4;
inline constexpr std::size_t kPageCountIndex = 5;
inline constexpr std::size_t kSaltIndex = 8;
inline constexpr std::size_t kCheckpointedCountIndex = 24;
inline constexpr std::size_t kAttemptedCountIndex = 32;

inline constexpr int kWriteLockIndex = 0;
/// A reader that ignores the WAL holds the lock before these.
inline constexpr int kFirstWalReadLockIndex = 4;
inline constexpr int kWalReadLockCount = 4;

/// Returns null after an error.
inline const volatile std::uint32_t* map_index_header(sqlite3* database) {
  constexpr int kRegionSize = 32768;
  sqlite3_file* file = nullptr;
  volatile void* region = nullptr;
  if (sqlite3_file_control(database, "main", SQLITE_FCNTL_FILE_POINTER, &file) != SQLITE_OK ||
      file->pMethods->xShmMap(file, 0, kRegionSize, 0, &region) != SQLITE_OK) {
    return nullptr;
  }
  return static_cast<const volatile std::uint32_t*>(region);
}

}  // namespace pullwire::sqlite
