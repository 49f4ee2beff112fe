// Saves the commits of a WAL that was deleted, which would end with its last descriptor.
#pragma once

#include <sqlite3.h>
#include <unistd.h>

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>

#include "sqlite_file.hpp"

namespace pullwire::sqlite {

/// Returns whether `file` has each page that a checkpoint would skip as copied, or nothing after a
/// read error. A backup that was copied over the file may lack them. The WAL must not change.
std::optional<bool> has_checkpointed_pages(sqlite3_file* file, sqlite3_file* wal,
                                           const volatile std::uint32_t* header);

/// Returns whether a checkpoint has begun to copy the WAL, and has not copied all of it.
bool is_partly_checkpointed(sqlite3* database);

/// Copies the deleted WAL of `database`, which has no transaction, into its file without waiting.
/// It copies nothing if the file has another WAL, or has lost pages that were already copied.
/// Returns false if a later call may save more, as after another client's read has ended.
bool checkpoint_deleted_wal(sqlite3* database, const DatabaseFiles& files);

/// Keeps connections open until their deleted WALs are saved. Thread-safe. In the child of a `fork`
/// it keeps nothing, and leaves the parent's connections alone.
class UnsavedWalList {
 public:
  /// Owns a connection, and returns whether it may be closed.
  using SaveFunction = std::function<bool()>;

  UnsavedWalList() = default;
  UnsavedWalList(const UnsavedWalList&) = delete;
  UnsavedWalList& operator=(const UnsavedWalList&) = delete;
  /// Retries for up to kDefaultBusyTimeout.
  ~UnsavedWalList();

  void add_connection(SaveFunction save_wal);
  /// Returns whether no connection is left.
  bool retry_saves();

 private:
  const pid_t process_id_ = getpid();
  std::mutex mutex_;
  std::unique_ptr<std::list<SaveFunction>> functions_ = std::make_unique<std::list<SaveFunction>>();
};

}  // namespace pullwire::sqlite
