// Remembers which files were handed over, so that one that is sent again is flagged.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <mutex>

#include "files/file_identity.hpp"

struct sqlite3;

namespace pullwire::tool {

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
  /// With an empty `directory`, the history ends with the process.
  explicit FileHistory(const std::filesystem::path& directory);

  std::optional<HistoryRecord> find_record(const UniqueId& key);
  /// Returns once `records` are synced.
  void store_records(const std::vector<HistoryRecord>& records);
  /// Deletes some of the records that are older than `age`. Returns whether there were any.
  bool remove_old_records(Duration age);
  /// Whether the history's file has been deleted, moved or replaced.
  bool is_displaced() const;

 private:
  /// Sets the database up at its first use, so that a full disk does not prevent a start.
  std::unique_lock<std::mutex> lock_database();
  void execute_statements(const char* text);

  std::filesystem::path path_;
  std::mutex mutex_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
  bool is_set_up_ = false;
  struct stat status_ {};
};

}  // namespace pullwire::tool
