#include "sqlite_wal_guard.hpp"

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <utility>

namespace pullwire::sqlite {
namespace {

constexpr int kLockFlags = SQLITE_SHM_LOCK | SQLITE_SHM_EXCLUSIVE;
constexpr int kUnlockFlags = SQLITE_SHM_UNLOCK | SQLITE_SHM_EXCLUSIVE;

/// Holds the salt of a WAL that a guard of this process has verified, or 0. A salt is random, and
/// so identifies its WAL among those of all files. A replaced entry only costs another
/// verification.
std::atomic<std::int64_t>& get_verified_salt(std::int64_t salt) {
  constexpr std::size_t kEntryCount = 251;
  static std::array<std::atomic<std::int64_t>, kEntryCount> salts{};
  return salts[static_cast<std::uint64_t>(salt) % kEntryCount];
}

/// Replaces the method table of one open database file. A VFS could not do this, because the
/// application opens its connections itself.
class WalGuard : public sqlite3_io_methods {
 public:
  explicit WalGuard(sqlite3_file* file)
      : sqlite3_io_methods(*file->pMethods), file_(file), original_methods_(file->pMethods) {
    xClose = close_file;
    xShmLock = handle_lock_request;
  }

  /// Returns null if `file` has no guard.
  static WalGuard* find_guard(sqlite3_file* file) {
    return file->pMethods->xClose == close_file ? &get_guard(file) : nullptr;
  }

  /// Returns whether each checkpoint from before the WAL's last reset has ended.
  bool verify_wal(bool is_wal_empty) {
    // Only a checkpoint empties the WAL's file, and it holds the checkpoint lock for that reset.
    is_wal_verified_ = is_wal_verified_ || is_wal_empty || has_verified_salt() ||
                       IndexLock(file_, kCheckpointLockIndex, 1).is_held();
    return is_wal_verified_;
  }

 private:
  static WalGuard& get_guard(sqlite3_file* file) {
    return static_cast<WalGuard&>(const_cast<sqlite3_io_methods&>(*file->pMethods));
  }

  static int close_file(sqlite3_file* file) {
    const std::unique_ptr<WalGuard> guard(&get_guard(file));
    file->pMethods = guard->original_methods_;
    return file->pMethods->xClose(file);
  }

  static int handle_lock_request(sqlite3_file* file, int first_index, int count, int flags) {
    WalGuard& guard = get_guard(file);
    // The original method may find its own state through `pMethods` too.
    file->pMethods = guard.original_methods_;
    int code = SQLITE_OK;
    if (flags == kLockFlags) {
      code = guard.acquire_locks(first_index, count);
    } else if (flags == kUnlockFlags) {
      code = guard.release_locks(first_index, count);
    } else {
      code = guard.set_locks(first_index, count, flags);
    }
    file->pMethods = &guard;
    return code;
  }

  /// A writer takes all locks of the WAL's readers at once only to reset the WAL.
  bool is_writer_reset(int first_index, int count) const {
    return first_index == kFirstWalReadLockIndex && count == kWalReadLockCount &&
           !is_checkpointing_;
  }

  int acquire_locks(int first_index, int count) {
    if (is_writer_reset(first_index, count)) {
      return acquire_reset_locks();
    }
    const int code = set_locks(first_index, count, kLockFlags);
    if (code != SQLITE_OK || count != 1) {
      return code;
    }
    if (first_index == kWriteLockIndex) {
      is_writing_ = true;
      is_wal_verified_ = has_verified_salt();
    } else if (first_index == kCheckpointLockIndex) {
      is_checkpointing_ = true;
      checkpoint_salt_ = read_salt();
    } else if (first_index == kFileReadLockIndex && is_checkpointing_ && !is_writing_ &&
               checkpoint_salt_ != read_salt()) {
      // A checkpoint takes this lock before it copies. A writer shares it during a reset. One that
      // has the write lock has read the index under it, and would retry with that lock held.
      set_locks(first_index, count, kUnlockFlags);
      return SQLITE_BUSY;
    }
    return SQLITE_OK;
  }

  int acquire_reset_locks() {
    int code = set_locks(kCheckpointLockIndex, 1, kLockFlags);
    if (code == SQLITE_OK) {
      is_wal_verified_ = true;
      code = set_locks(kFirstWalReadLockIndex, kWalReadLockCount, kLockFlags);
      if (code != SQLITE_OK) {
        set_locks(kCheckpointLockIndex, 1, kUnlockFlags);
      }
    }
    return code;
  }

  int release_locks(int first_index, int count) {
    if (first_index == kWriteLockIndex) {
      is_writing_ = false;
      // Only this connection can have changed the salt since it took the write lock.
      if (const auto salt = std::exchange(is_wal_verified_, false) ? read_salt() : std::nullopt) {
        get_verified_salt(*salt) = *salt;
      }
    }
    const int code = set_locks(first_index, count, kUnlockFlags);
    if (is_writer_reset(first_index, count)) {
      set_locks(kCheckpointLockIndex, 1, kUnlockFlags);
    } else if (first_index == kCheckpointLockIndex) {
      is_checkpointing_ = false;
    }
    return code;
  }

  int set_locks(int first_index, int count, int flags) const {
    return original_methods_->xShmLock(file_, first_index, count, flags);
  }

  /// Each reset changes the salt.
  std::optional<std::int64_t> read_salt() const {
    const volatile std::uint32_t* header = map_index_header(file_);
    return header != nullptr ? std::optional(read_wal_salt(header)) : std::nullopt;
  }

  bool has_verified_salt() const {
    const std::int64_t salt = read_salt().value_or(0);
    return salt != 0 && get_verified_salt(salt) == salt;
  }

  sqlite3_file* file_;
  const sqlite3_io_methods* original_methods_;
  /// Whether SQLite holds the checkpoint lock, and the salt when it took that lock.
  bool is_checkpointing_ = false;
  std::optional<std::int64_t> checkpoint_salt_;
  /// Whether SQLite holds the write lock.
  bool is_writing_ = false;
  /// The result of `verify_wal` during a write transaction.
  bool is_wal_verified_ = false;
};

}  // namespace

void install_wal_guard(sqlite3_file* file) {
  constexpr int kFirstVersionWithWal = 2;
  if (file != nullptr && file->pMethods != nullptr &&
      file->pMethods->iVersion >= kFirstVersionWithWal && WalGuard::find_guard(file) == nullptr) {
    // Closing the file deletes it.
    file->pMethods = new WalGuard(file);
  }
}

WalState check_wal_state(sqlite3_file* file, sqlite3_file* wal) {
  const volatile std::uint32_t* header = map_index_header(file);
  WalGuard* guard = header != nullptr ? WalGuard::find_guard(file) : nullptr;
  sqlite3_int64 wal_size = 0;
  const bool is_wal_empty = guard != nullptr && header[kFrameCountIndex] == 0 && wal != nullptr &&
                            wal->pMethods != nullptr &&
                            wal->pMethods->xFileSize(wal, &wal_size) == SQLITE_OK && wal_size == 0;
  if (guard == nullptr || !guard->verify_wal(is_wal_empty)) {
    return WalState::unverified;
  }
  return header[kCheckpointedCountIndex] > header[kFrameCountIndex] ? WalState::damaged
                                                                    : WalState::safe;
}

}  // namespace pullwire::sqlite
