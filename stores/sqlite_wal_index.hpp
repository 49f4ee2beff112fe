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
inline constexpr std::size_t kFirstWalReadMarkIndex = 26;
inline constexpr std::size_t kAttemptedCountIndex = 32;

// SQLite's "Database File Format" defines the WAL's layout.
inline constexpr sqlite3_int64 kWalHeaderSize = 32;
inline constexpr sqlite3_int64 kPageSizeOffset = 8;
inline constexpr sqlite3_int64 kFrameHeaderSize = 24;

inline constexpr int kWriteLockIndex = 0;
inline constexpr int kCheckpointLockIndex = 1;
/// Shared by the readers that ignore the WAL.
inline constexpr int kFileReadLockIndex = 3;
inline constexpr int kFirstWalReadLockIndex = 4;
inline constexpr int kWalReadLockCount = 4;

/// An exclusive lock on `count` of the WAL index's locks. It does not wait.
class IndexLock {
 public:
  IndexLock(sqlite3_file* file, int first_index, int count)
      : file_(file),
        first_index_(first_index),
        count_(count),
        is_held_(set_lock(SQLITE_SHM_LOCK)) {}
  IndexLock(const IndexLock&) = delete;
  IndexLock& operator=(const IndexLock&) = delete;
  ~IndexLock() {
    if (is_held_) {
      set_lock(SQLITE_SHM_UNLOCK);
    }
  }
  bool is_held() const { return is_held_; }

 private:
  bool set_lock(int action) const {
    return file_->pMethods->xShmLock(file_, first_index_, count_, action | SQLITE_SHM_EXCLUSIVE) ==
           SQLITE_OK;
  }

  sqlite3_file* file_;
  int first_index_;
  int count_;
  bool is_held_;
};

inline sqlite3_file* get_open_file(sqlite3* database, int operation) {
  sqlite3_file* file = nullptr;
  sqlite3_file_control(database, "main", operation, &file);
  return file;
}

/// Returns null after an error.
inline const volatile std::uint32_t* map_index_header(sqlite3_file* file) {
  constexpr int kRegionSize = 32768;
  volatile void* region = nullptr;
  if (file == nullptr || file->pMethods->xShmMap(file, 0, kRegionSize, 0, &region) != SQLITE_OK) {
    return nullptr;
  }
  return static_cast<const volatile std::uint32_t*>(region);
}

inline const volatile std::uint32_t* map_index_header(sqlite3* database) {
  return map_index_header(get_open_file(database, SQLITE_FCNTL_FILE_POINTER));
}

inline std::int64_t read_wal_salt(const volatile std::uint32_t* header) {
  return static_cast<std::int64_t>(std::uint64_t{header[kSaltIndex]} << 32U |
                                   header[kSaltIndex + 1]);
}

}  // namespace pullwire::sqlite
