#include "receive/file_history.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sqlite3.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "common/errors.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

// Exclusive locking needs no shared memory, so it works on NFS. The checkpoint rewrites what an
// earlier process may have left only in the page cache, and the read before it opens the log.
constexpr const char* kSetup = R"(
  PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
  PRAGMA wal_autocheckpoint = 100; PRAGMA schema_version; PRAGMA wal_checkpoint(TRUNCATE);)";
constexpr const char* kCounterSuffix = "-commits";
constexpr const char* kCreateTables = R"(
  CREATE TABLE IF NOT EXISTS files (
    key BLOB NOT NULL UNIQUE, time INTEGER NOT NULL, settled_message TEXT NOT NULL,
    rejection_code INTEGER NOT NULL, rejection_reason TEXT NOT NULL);
  CREATE TABLE IF NOT EXISTS gaps (end_time INTEGER NOT NULL);
  CREATE TABLE IF NOT EXISTS state (incarnation INTEGER NOT NULL, commit_count INTEGER NOT NULL);
  DELETE FROM state;)";

void check_result(sqlite3* database, int result) {
  if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) {
    return;
  }
  const char* path = sqlite3_db_filename(database, "main");
  const bool is_damaged = result == SQLITE_CORRUPT || result == SQLITE_NOTADB;
  throw StorageError(fmt::format(
      "the file history {}: {}{}", path == nullptr ? "" : path, sqlite3_errmsg(database),
      is_damaged ? "; delete it to go on, with a flag on every older file" : ""));
}

class Statement {
 public:
  Statement(sqlite3* database, const char* text) : database_(database) {
    sqlite3_stmt* statement = nullptr;
    check_result(database, sqlite3_prepare_v2(database, text, -1, &statement, nullptr));
    statement_.reset(statement);
  }

  /// The texts among `values` must outlive the use of the row. Returns whether there is a row.
  template <typename... Values>
  bool run_with(const Values&... values) {
    sqlite3_reset(statement_.get());
    int index = 0;
    (check_result(database_, bind_value(++index, values)), ...);
    const int result = sqlite3_step(statement_.get());
    check_result(database_, result);
    return result == SQLITE_ROW;
  }

  std::int64_t read_integer(int column) { return sqlite3_column_int64(statement_.get(), column); }
  std::string read_text(int column) {
    const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement_.get(), column));
    return text == nullptr ? "" : text;
  }

 private:
  int bind_value(int index, std::int64_t value) {
    return sqlite3_bind_int64(statement_.get(), index, value);
  }
  int bind_value(int index, const char* text) {
    return sqlite3_bind_text(statement_.get(), index, text, -1, SQLITE_STATIC);
  }
  int bind_value(int index, const UniqueId& id) {
    return sqlite3_bind_blob(statement_.get(), index, &id.bytes, sizeof id.bytes, SQLITE_STATIC);
  }

  sqlite3* database_;
  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_{nullptr, sqlite3_finalize};
};

std::int64_t read_unix_time() {
  return std::chrono::system_clock::now().time_since_epoch() / 1s;
}

/// Reads the clock that gives files their times, in nanoseconds.
std::int64_t read_file_clock() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME_COARSE, &time);
  return (std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec)).count();
}

/// The content of the counter file.
struct CommitCounter {
  /// No restore can bring a file's change time back.
  bool is_written_at(std::int64_t change_time) const {
    return write_time <= change_time && write_time >= change_time - 10ms / 1ns;
  }

  std::int64_t count = 0;
  std::int64_t write_time = 0;
};

/// Such a log would supply the current count, and hide the restore. A kill inside a checkpoint
/// looks the same.
bool is_newer_than_log(const std::string& path) {
  const auto database = FileVersion::read_version(AT_FDCWD, path);
  const auto log = FileVersion::read_version(AT_FDCWD, path + "-wal");
  const auto counter = FileVersion::read_version(AT_FDCWD, path + kCounterSuffix);
  return database && log && counter && log->size > 0 &&
         database->change_time > std::max(log->modification_time, counter->modification_time);
}

/// Returns a time after which the database at `path` has not been created or restored, if nothing
/// but that file and the store's `incarnation` can tell. Call it before the database is opened.
std::int64_t find_origin_time(const std::string& path, std::uint64_t incarnation) {
  const auto version = FileVersion::read_version(AT_FDCWD, path);
  if (!version) {
    return read_file_clock();
  }
  // A restore in place keeps the birth time. It gives the receipt store a later incarnation.
  return incarnation == 1 && version->birth_time != 0 ? version->birth_time : version->change_time;
}

/// Whether `directory` or an ancestor on its file system was renamed, or given other times, after
/// the history's last write. That sets only its change time, as does a change of mode or owner.
bool is_moved_since_last_write(const std::filesystem::path& directory) {
  const std::string database_path = directory / "files.db";
  auto written = FileVersion::read_version(AT_FDCWD, database_path + kCounterSuffix);
  written = written ? written : FileVersion::read_version(AT_FDCWD, database_path);
  const auto read_device = [](const std::filesystem::path& path) {
    struct stat status {};
    return stat(path.c_str(), &status) == 0 ? status.st_dev : 0;
  };
  for (auto path = canonical(directory);
       path.has_relative_path() && read_device(path) == read_device(path.parent_path());
       path = path.parent_path()) {
    const auto version = FileVersion::read_version(AT_FDCWD, path);
    if (written && version && version->change_time != version->modification_time &&
        version->change_time >= written->change_time) {
      return true;
    }
  }
  return false;
}

bool has_table(sqlite3* database, const char* name) {
  return Statement(database, "SELECT 1 FROM sqlite_schema WHERE name = ?").run_with(name);
}

}  // namespace

void invalidate_moved_history(const std::filesystem::path& directory) {
  if (!directory.empty() && exists(directory / "files.db") &&
      is_moved_since_last_write(directory)) {
    const UniqueDescriptor counter =
        open_file(AT_FDCWD, (directory / "files.db").native() + kCounterSuffix, O_WRONLY | O_CREAT);
    check_call(ftruncate(counter.get(), 1), "truncate the commit counter");
    sync_file(counter);
  }
}

FileHistory::FileHistory(const std::filesystem::path& directory, std::uint64_t incarnation)
    : path_(directory.empty() ? "" : absolute(directory / "files.db")),
      incarnation_(static_cast<std::int64_t>(incarnation)),
      has_stale_log_(is_newer_than_log(path_)),
      origin_time_(find_origin_time(path_, incarnation)),
      database_(nullptr, sqlite3_close),
      gap_end_time_(read_file_clock()) {
  sqlite3* database = nullptr;
  const int result = sqlite3_open(path_.c_str(), &database);
  database_.reset(database);
  check_result(database, result);
  if (!path_.empty()) {
    check_call(stat(path_.c_str(), &status_), "stat", path_.native());
  }
  try {
    set_up_database();
  } catch (const std::runtime_error&) {
    // The first use tries again, and reports the error.
    return;
  }
}

FileHistory::~FileHistory() {
  if (is_overwritten()) {
    // An invalid counter makes the next start record a gap.
    std::ignore = ftruncate(counter_file_.get(), 1);
  }
}

bool FileHistory::may_lack_record(std::optional<std::int64_t> version_time) {
  const auto lock = lock_database();
  // A record from before that time would have been deleted.
  const std::int64_t retention_start = read_file_clock() - kHistoryAge / 1ns;
  return std::max(version_time.value_or(0), retention_start) < gap_end_time_;
}

std::optional<HistoryRecord> FileHistory::find_record(const UniqueId& key) {
  const auto lock = lock_database();
  if (const auto entry = deferred_records_.find(key); entry != deferred_records_.end()) {
    return entry->second;
  }
  Statement select(database_.get(),
                   "SELECT settled_message, rejection_code, rejection_reason FROM files "
                   "WHERE key = ?");
  if (!select.run_with(key)) {
    return std::nullopt;
  }
  HistoryRecord record{key, select.read_text(0)};
  if (const std::int64_t code = select.read_integer(1); code != 0) {
    record.rejection.emplace(static_cast<RejectionCode>(code), select.read_text(2));
  } else {
    // A file that was taken has its reply in the reason's column.
    record.reply = select.read_text(2);
  }
  return record;
}

void FileHistory::store_records(const std::vector<HistoryRecord>& records) {
  if (records.empty()) {
    return;
  }
  const auto lock = lock_database();
  try {
    execute_statements("BEGIN");
    Statement insert(database_.get(), "INSERT OR REPLACE INTO files VALUES (?, ?, ?, ?, ?)");
    const auto insert_record = [&](const HistoryRecord& record) {
      insert.run_with(record.key, read_unix_time(), record.settled_message.c_str(),
                      record.rejection ? static_cast<std::int64_t>(record.rejection->code) : 0,
                      record.rejection ? record.rejection->what() : record.reply.c_str());
    };
    std::ranges::for_each(std::views::values(deferred_records_), insert_record);
    std::ranges::for_each(records, insert_record);
    Statement(database_.get(), "UPDATE state SET commit_count = ?").run_with(++commit_count_);
    execute_statements("COMMIT");
    deferred_records_.clear();
    record_write_time();
    write_commit_counter();
  } catch (const std::runtime_error&) {
    // On a full disk, the checkpoint lets the next commit reuse the log's blocks.
    sqlite3_exec(database_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
    sqlite3_wal_checkpoint(database_.get(), nullptr);
    record_write_time();
    throw;
  }
}

void FileHistory::defer_records(const std::vector<HistoryRecord>& records) {
  const std::lock_guard lock(mutex_);
  for (const HistoryRecord& record : records) {
    deferred_records_.insert_or_assign(record.key, record);
  }
}

bool FileHistory::remove_old_records(Duration age) {
  const auto lock = lock_database();
  try {
    // A row that is written gets the highest rowid.
    Statement(
        database_.get(),
        "DELETE FROM files WHERE rowid IN (SELECT rowid FROM files ORDER BY rowid LIMIT 1000) "
        "AND time < ?")
        .run_with(read_unix_time() - age / 1s);
  } catch (const std::runtime_error&) {
    record_write_time();
    throw;
  }
  record_write_time();
  return sqlite3_changes(database_.get()) > 0;
}

bool FileHistory::is_displaced() {
  struct stat status {};
  if (path_.empty()) {
    return false;
  }
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock && is_overwritten()) {
    return true;
  }
  return stat(path_.c_str(), &status) == 0
             ? status.st_dev != status_.st_dev || status.st_ino != status_.st_ino
             : errno == ENOENT;
}

std::unique_lock<std::mutex> FileHistory::lock_database() {
  std::unique_lock lock(mutex_);
  if (!is_set_up_) {
    set_up_database();
  }
  if (is_overwritten()) {
    throw std::runtime_error(fmt::format("the file history {} was overwritten", path_.native()));
  }
  return lock;
}

void FileHistory::record_write_time() {
  written_version_ = FileVersion::read_version(AT_FDCWD, path_);
  written_log_version_ = FileVersion::read_version(AT_FDCWD, path_.native() + "-wal");
}

bool FileHistory::is_overwritten() const {
  // A change of mode or owner is no restore. `cp -p` may change nothing but the log.
  const auto has_other_content = [](const std::string& path,
                                    const std::optional<FileVersion>& written) {
    const auto version = FileVersion::read_version(AT_FDCWD, path);
    return version && written && !version->has_same_modification(*written);
  };
  return !path_.empty() && (has_other_content(path_, written_version_) ||
                            has_other_content(path_.native() + "-wal", written_log_version_));
}

void FileHistory::reset_if_damaged() {
  execute_statements("PRAGMA locking_mode = EXCLUSIVE");
  const auto check_row = [](void* /*context*/, int /*count*/, char** values, char** /*names*/) {
    return std::string_view(*values) == "ok" ? 0 : 1;
  };
  const int result =
      sqlite3_exec(database_.get(), "PRAGMA integrity_check(1)", check_row, nullptr, nullptr);
  if (result != SQLITE_ABORT && result != SQLITE_CORRUPT && result != SQLITE_NOTADB) {
    check_result(database_.get(), result);
    return;
  }
  sqlite3_db_config(database_.get(), SQLITE_DBCONFIG_RESET_DATABASE, 1, nullptr);
  const int reset_result = sqlite3_exec(database_.get(), "VACUUM", nullptr, nullptr, nullptr);
  sqlite3_db_config(database_.get(), SQLITE_DBCONFIG_RESET_DATABASE, 0, nullptr);
  check_result(database_.get(), reset_result);
}

void FileHistory::set_up_database() {
  // An earlier attempt may have failed inside its transaction.
  sqlite3_exec(database_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
  if (!path_.empty()) {
    counter_file_ = open_file(AT_FDCWD, path_.native() + kCounterSuffix, O_RDWR | O_CREAT);
  }
  const std::optional<std::int64_t> counter = read_commit_counter();
  if (has_stale_log_ || !counter) {
    reset_if_damaged();
  }
  execute_statements(kSetup);
  const auto read_column = [&](const char* table, const char* column) {
    if (!has_table(database_.get(), table)) {
      return std::optional<std::int64_t>();
    }
    Statement select(database_.get(), fmt::format("SELECT max({}) FROM {}", column, table).c_str());
    select.run_with();
    return std::optional(select.read_integer(0));
  };
  const std::optional<std::int64_t> commit_count = read_column("state", "commit_count");
  // A new history may replace a lost one. One of an earlier release has no state and no counter,
  // and does not say whether it replaced another: it is complete only since its origin.
  const bool is_complete =
      commit_count ? !has_stale_log_ && counter && *counter <= *commit_count &&
                         read_column("state", "incarnation") == incarnation_
                   : has_table(database_.get(), "files") && read_status(counter_file_).st_size == 0;
  commit_count_ = std::max(counter, commit_count).value_or(0);
  if (!is_complete || !commit_count) {
    // Counting from the time in microseconds exceeds every count of a deleted history.
    commit_count_ = std::max(commit_count_, read_file_clock() / 1000);
    execute_statements("BEGIN");
    execute_statements(kCreateTables);
    Statement(database_.get(), "INSERT INTO gaps VALUES (?)")
        .run_with(is_complete ? origin_time_ : gap_end_time_);
    Statement(database_.get(), "INSERT INTO state VALUES (?, ?)")
        .run_with(incarnation_, ++commit_count_);
    execute_statements("COMMIT");
    write_commit_counter();
  }
  gap_end_time_ = read_column("gaps", "end_time").value_or(0);
  record_write_time();
  is_set_up_ = true;
}

std::optional<std::int64_t> FileHistory::read_commit_counter() const {
  CommitCounter counter;
  const bool is_valid =
      counter_file_ && pread(counter_file_.get(), &counter, sizeof counter, 0) == sizeof counter &&
      counter.is_written_at(FileVersion::read_version(counter_file_).change_time) &&
      counter.count < INT64_MAX / 2;
  return is_valid ? std::optional(counter.count) : std::nullopt;
}

void FileHistory::write_commit_counter() const {
  // It needs no sync: after a power loss it is invalid, or at most the database's count.
  CommitCounter counter{commit_count_, read_file_clock()};
  // The write can be delayed, and the file system can have its own clock.
  for (int attempt = 0; counter_file_ && attempt < 4; ++attempt) {
    write_at(counter_file_, 0, std::as_bytes(std::span(&counter, 1)));
    const std::int64_t change_time = FileVersion::read_version(counter_file_).change_time;
    if (counter.is_written_at(change_time)) {
      return;
    }
    counter.write_time = change_time;
  }
}

void FileHistory::execute_statements(const char* text) {
  check_result(database_.get(), sqlite3_exec(database_.get(), text, nullptr, nullptr, nullptr));
}

}  // namespace pullwire::tool
