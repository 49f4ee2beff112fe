// Remembers which files were handed over, so that one that is sent again is flagged.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <mutex>

#include "files/file_identity.hpp"

struct sqlite3;

namespace pullwire::tool {

inline constexpr Duration kHistoryAge = std::chrono::days(90);

/// A record exists from just before a file's first hand-over.
struct HistoryRecord {
  UniqueId key;
  /// The last part whose hand-over has ended, as text; empty while one is under way.
  std::string settled_message;
  /// That hand-over's verdict.
  std::optional<Rejection> rejection;
  std::string reply;
};

/// Makes the history in `directory` record a gap if that or an ancestor was moved into place, or
/// restored with its times. Call it before anything is written there. Throws std::runtime_error.
void invalidate_moved_history(const std::filesystem::path& directory);

/// Thread-safe. Every method throws std::runtime_error.
class FileHistory {
 public:
  /// With an empty `directory`, the history ends with the process. `incarnation` is that of the
  /// receipt store in `directory`.
  FileHistory(const std::filesystem::path& directory, std::uint64_t incarnation);
  FileHistory(const FileHistory&) = delete;
  FileHistory& operator=(const FileHistory&) = delete;
  ~FileHistory();

  std::optional<HistoryRecord> find_record(const UniqueId& key);
  /// Whether a file that exists since `version_time`, in Unix nanoseconds, can have been handed
  /// over before the time from which on this history is known to be complete.
  bool may_lack_record(std::optional<std::int64_t> version_time);
  /// Returns once `records` are synced.
  void store_records(const std::vector<HistoryRecord>& records);
  /// Keeps `records` in memory, and makes the next `store_records` store them too.
  void defer_records(const std::vector<HistoryRecord>& records);
  /// Deletes some of the records that are older than `age`. Returns whether there were any.
  bool remove_old_records(Duration age);
  /// Whether the history's file has been deleted, moved, replaced or overwritten.
  bool is_displaced();

 private:
  /// Sets the database up if that has failed so far, so that a full disk does not prevent a start.
  std::unique_lock<std::mutex> lock_database();
  void set_up_database();
  /// Empties a database that a restore has combined with another one's log.
  void reset_if_damaged();
  /// These two require `mutex_`. The first follows each write.
  void record_write_time();
  bool is_overwritten() const;
  /// Returns nothing if the counter file is missing, or was last changed by another program.
  std::optional<std::int64_t> read_commit_counter() const;
  void write_commit_counter() const;
  void execute_statements(const char* text);

  std::filesystem::path path_;
  std::int64_t incarnation_;
  /// Whether the database file was written after its log, as by a restore after a kill.
  bool has_stale_log_;
  /// When the database file was created or restored, in Unix nanoseconds.
  std::int64_t origin_time_;
  /// The database has the same count, or a higher one, unless it was restored from a backup.
  UniqueDescriptor counter_file_;
  std::int64_t commit_count_ = 0;
  std::mutex mutex_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
  bool is_set_up_ = false;
  /// In Unix nanoseconds. Files that were handed over before it may have no record.
  std::int64_t gap_end_time_ = 0;
  std::map<UniqueId, HistoryRecord> deferred_records_;
  struct stat status_ {};
  std::optional<FileVersion> written_version_;
  std::optional<FileVersion> written_log_version_;
};

}  // namespace pullwire::tool
