// Remembers which files were handed over, so that one that is sent again is flagged.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <mutex>

#include "files/file_identity.hpp"
#include "files/reserved_headers.hpp"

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

/// Thread-safe. Every method throws std::runtime_error.
class FileHistory {
 public:
  /// With an empty `directory`, the history ends with the process. `has_predecessor` states that
  /// files have been received before, so that a new history replaces a lost one.
  FileHistory(const std::filesystem::path& directory, bool has_predecessor);

  std::optional<HistoryRecord> find_record(const UniqueId& key);
  /// Whether a file with `source` can have been handed over before this history began.
  bool may_lack_record(const std::optional<SourceAttributes>& source);
  /// Returns once `records` are synced.
  void store_records(const std::vector<HistoryRecord>& records);
  /// Keeps `records` in memory, and makes the next `store_records` store them too.
  void defer_records(const std::vector<HistoryRecord>& records);
  /// Deletes some of the records that are older than `age`. Returns whether there were any.
  bool remove_old_records(Duration age);
  /// Whether the history's file has been deleted, moved or replaced.
  bool is_displaced() const;

 private:
  /// Sets the database up if that has failed so far, so that a full disk does not prevent a start.
  std::unique_lock<std::mutex> lock_database();
  void set_up_database();
  void execute_statements(const char* text);

  std::filesystem::path path_;
  std::mutex mutex_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
  bool is_set_up_ = false;
  /// In Unix nanoseconds. Files that were handed over before it have no record; 0 if there are
  /// none.
  std::int64_t gap_end_time_ = 0;
  std::map<UniqueId, HistoryRecord> deferred_records_;
  struct stat status_ {};
};

}  // namespace pullwire::tool
