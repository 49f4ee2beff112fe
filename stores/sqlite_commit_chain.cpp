#include "sqlite_commit_chain.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <optional>

#include "sqlite_checkpoint_markers.hpp"
#include "sqlite_deleted_wal.hpp"
#include "sqlite_file.hpp"
#include "sqlite_wal_index.hpp"

namespace pullwire::sqlite {
namespace {

constexpr std::size_t kSlotCount = 4;
/// Beside one reader every commit follows a partial checkpoint, and the WAL grows without limit. So
/// a commit compares the checkpointed pages only up to twice the size of an automatic checkpoint.
constexpr std::int64_t kMaxComparedFrameCount = 2000;

constexpr const char* kFindTable =
    "SELECT 1 FROM main.sqlite_master WHERE name = 'pullwire_commits'";
constexpr const char* kCreateTable = R"(
  CREATE TABLE IF NOT EXISTS main.pullwire_commits (
    slot INTEGER PRIMARY KEY, commit_number INTEGER, first_number INTEGER,
    wal_salt INTEGER, wal_frame_count INTEGER, file_change_time INTEGER, padding BLOB))";
constexpr const char* kInsertSlots = R"(
  INSERT INTO main.pullwire_commits
  SELECT column1, column1, column1, 0, 0, 0, zeroblob($1 / 2) FROM (VALUES (1), (2), (3), (4)))";
constexpr const char* kSelectSlots = R"(
  SELECT slot, commit_number, first_number, wal_salt, wal_frame_count, file_change_time
  FROM main.pullwire_commits ORDER BY commit_number)";
constexpr const char* kUpdateSlot = R"(
  UPDATE main.pullwire_commits
  SET padding = zeroblob($1 / 2), commit_number = $3, first_number = $4,
      wal_salt = $5, wal_frame_count = $6, file_change_time = $7
  WHERE slot = $2)";
constexpr const char* kFindStoreTable =
    "SELECT 1 FROM main.sqlite_master WHERE name = 'pullwire_store'";
/// Unlike a further column, the implicit rowid is visible with the schema of every release.
constexpr const char* kMarkStoreRow = "UPDATE main.pullwire_store SET rowid = -$1";
constexpr const char* kFindStoreMark =
    "SELECT 1 FROM main.pullwire_store NOT INDEXED WHERE rowid < 0";

/// The files as a transaction finds them. Its commit may start a new WAL, which has another salt.
struct FileState {
  std::int64_t wal_salt = 0;
  std::int64_t wal_frame_count = 0;
  std::int64_t change_time = 0;
  bool operator==(const FileState&) const = default;
};

struct Slot {
  std::int64_t index = 0;
  std::int64_t commit_number = 0;
  /// The number of the first commit that found this `wal_salt`.
  std::int64_t first_number = 0;
  FileState files;

  /// Returns the numbers that may be the last one before the current WAL, if this is the latest
  /// commit. That WAL began with this commit, with commit `first_number - 1`, or after either.
  std::array<std::int64_t, 3> list_required_numbers() const {
    return {commit_number - 1, first_number - 1, first_number - 2};
  }
};

/// Returns 0 for a missing file.
std::int64_t read_change_time(sqlite3* database) {
  struct stat attributes {};
  ::stat(sqlite3_db_filename(database, "main"), &attributes);
  return attributes.st_mtim.tv_sec * 1'000'000'000 + attributes.st_mtim.tv_nsec;
}

Result<FileState> read_file_state(sqlite3* database) {
  const volatile std::uint32_t* header = map_index_header(database);
  if (header == nullptr) {
    return make_sqlite_error(database, "cannot read its -shm");
  }
  return FileState{read_wal_salt(header), header[kFrameCountIndex], read_change_time(database)};
}

/// Returns whether the commit of the current transaction may be the first of a new WAL.
bool may_restart_wal(sqlite3* database) {
  const volatile std::uint32_t* header = map_index_header(database);
  return header == nullptr || header[kCheckpointedCountIndex] == header[kFrameCountIndex];
}

Error make_missing_commit_error(sqlite3* database) {
  return make_sqlite_error(database,
                           "the file was combined with the -wal of "
                           "another version of it, so commits are missing. Stop its programs, "
                           "restore the backup again, and delete the -wal and the -shm",
                           ErrorCode::corrupt_storage);
}

Status convert_marker_result(sqlite3* database, const Result<bool>& is_consistent) {
  if (!is_consistent) {
    return is_consistent.error();
  }
  return *is_consistent ? Status() : make_missing_commit_error(database);
}

/// After a partial checkpoint, SQLite reads the copied pages from the file, and the markers show
/// only the loss of the library's commits. This reads the whole WAL.
Status verify_checkpointed_pages(sqlite3* database) {
  sqlite3_file* wal = get_open_file(database, SQLITE_FCNTL_JOURNAL_POINTER);
  if (wal == nullptr || wal->pMethods == nullptr || !is_partly_checkpointed(database)) {
    return {};
  }
  const Result<FileState> before = read_file_state(database);
  if (!before) {
    return before.error();
  }
  const std::optional<bool> has_pages = has_checkpointed_pages(
      get_open_file(database, SQLITE_FCNTL_FILE_POINTER), wal, map_index_header(database));
  const Result<FileState> after = read_file_state(database);
  // Without the write lock, a concurrent commit or WAL restart invalidates the comparison.
  if (after &&
      (after->wal_salt != before->wal_salt || after->wal_frame_count != before->wal_frame_count)) {
    return {};
  }
  if (!has_pages) {
    return make_sqlite_error(database, "cannot read the checkpointed pages of its -wal");
  }
  return *has_pages ? Status() : make_missing_commit_error(database);
}

/// Runs `statement` if pullwire_store exists. Otherwise it returns no rows.
Result<std::vector<sql::Row>> run_on_store_table(const StatementRunner& run_statement,
                                                 const sql::Statement& statement) {
  const auto tables = run_statement({kFindStoreTable});
  return tables && !tables->empty() ? run_statement(statement) : tables;
}

/// For a database without slots. Fails if one of its commits had them.
Status verify_first_use(sqlite3* database, const StatementRunner& run_statement) {
  const auto marks = run_on_store_table(run_statement, {kFindStoreMark});
  if (!marks) {
    return marks.error();
  }
  return marks->empty() ? Status() : make_missing_commit_error(database);
}

/// Returns the slots by ascending `commit_number`, or none for a new table.
Result<std::vector<Slot>> read_verified_slots(sqlite3* database,
                                              const StatementRunner& run_statement) {
  const auto rows = run_statement({kSelectSlots});
  if (!rows) {
    return rows.error();
  }
  std::vector<Slot> slots;
  for (const sql::Row& row : *rows) {
    slots.push_back({get_integer(row, 0),
                     get_integer(row, 1),
                     get_integer(row, 2),
                     {get_integer(row, 3), get_integer(row, 4), get_integer(row, 5)}});
  }
  const auto is_present = [&](std::int64_t number) {
    return std::ranges::count(slots, number, &Slot::commit_number) == 1;
  };
  const bool has_duplicate =
      std::ranges::adjacent_find(slots, {}, &Slot::commit_number) != slots.end();
  if (slots.empty()) {
    const Status status = verify_first_use(database, run_statement);
    return status ? Result(std::move(slots)) : status.error();
  }
  if (slots.size() == kSlotCount && !has_duplicate &&
      std::ranges::all_of(slots.back().list_required_numbers(), is_present)) {
    return slots;
  }
  return make_missing_commit_error(database);
}

/// Like `read_verified_slots`, but the table may be missing.
Result<std::vector<Slot>> read_existing_slots(sqlite3* database,
                                              const StatementRunner& run_statement) {
  const auto tables = run_statement({kFindTable});
  if (!tables) {
    return tables.error();
  }
  return tables->empty() ? std::vector<Slot>() : read_verified_slots(database, run_statement);
}

/// Like `read_verified_slots`, but it bypasses the cache, and verifies the markers too.
Result<std::vector<Slot>> reload_verified_slots(sqlite3* database,
                                                const StatementRunner& run_statement) {
  // Cached pages would hide that the file was overwritten.
  sqlite3_db_release_memory(database);
  // In this order, a first commit between the two reads causes no error.
  const Status first_use_status = verify_first_use(database, run_statement);
  const auto tables = run_statement({kFindTable});
  if (!tables) {
    return tables.error();
  }
  if (tables->empty()) {
    return first_use_status ? Result(std::vector<Slot>()) : first_use_status.error();
  }
  auto slots = read_verified_slots(database, run_statement);
  const Status status =
      slots ? convert_marker_result(database, has_consistent_markers(run_statement)) : Status();
  return status ? std::move(slots) : status.error();
}

}  // namespace

Status verify_commit_chain(sqlite3* database, const StatementRunner& run_statement) {
  const auto slots = reload_verified_slots(database, run_statement);
  if (!slots) {
    return slots.error();
  }
  return slots->empty() ? Status() : verify_checkpointed_pages(database);
}

bool is_file_unchanged(sqlite3* database, const StatementRunner& run_statement) {
  const auto slots = read_verified_slots(database, run_statement);
  return slots && !slots->empty() && slots->back().files.change_time == read_change_time(database);
}

bool has_wal_ended(sqlite3* database, const StatementRunner& run_statement) {
  const auto slots = read_existing_slots(database, run_statement);
  const Result<FileState> files = read_file_state(database);
  // The salt also differs if the last commit has itself started a WAL, which changes no file time.
  return slots && !slots->empty() && files &&
         slots->back().files.change_time != files->change_time &&
         (slots->back().files.wal_salt != files->wal_salt || may_restart_wal(database));
}

bool has_commit_in_wal(sqlite3* database, const StatementRunner& run_statement) {
  const auto slots = read_existing_slots(database, run_statement);
  const Result<FileState> files = read_file_state(database);
  return slots && !slots->empty() && files && slots->back().files.wal_salt == files->wal_salt;
}

Result<std::int64_t> count_chain_commits(sqlite3* database, const StatementRunner& run_statement) {
  const auto slots = read_existing_slots(database, run_statement);
  if (!slots) {
    return slots.error();
  }
  // The slots start with the numbers 1 to kSlotCount.
  return slots->empty() ? 0 : slots->back().commit_number - std::ssize(*slots);
}

Status extend_commit_chain(sqlite3* database, const StatementRunner& run_statement) {
  const Result<FileState> files = read_file_state(database);
  auto rows = files ? run_statement({kCreateTable}) : files.error();
  rows = rows ? run_statement({"PRAGMA main.page_size"}) : rows;
  auto slots = rows ? read_verified_slots(database, run_statement) : rows.error();
  if (!slots) {
    return slots.error();
  }
  const sql::Value page_size = rows->at(0).at(0);
  if (slots->empty()) {
    rows = run_statement({kInsertSlots, {page_size}});
    slots = rows ? read_verified_slots(database, run_statement) : rows.error();
  } else if (slots->back().files.change_time != files->change_time) {
    const std::int64_t cached_number = slots->back().commit_number;
    slots = reload_verified_slots(database, run_statement);
    // The transaction may have changed other cached pages, which the file no longer has either.
    if (slots && (slots->empty() || slots->back().commit_number != cached_number)) {
      return make_missing_commit_error(database);
    }
    if (slots && files->wal_frame_count <= kMaxComparedFrameCount) {
      const Status status = verify_checkpointed_pages(database);
      slots = status ? slots : status.error();
    }
  }
  // A transaction with several claims takes one number.
  if (!slots || slots->back().files == *files) {
    return slots ? Status() : slots.error();
  }
  // `read_file_state` has mapped the header.
  if (const Status status = convert_marker_result(
          database, write_marker(map_index_header(database), page_size, run_statement));
      !status) {
    return status.error();
  }
  Slot next = slots->back();
  ++next.commit_number;
  if (next.files.wal_salt != files->wal_salt) {
    next.first_number = next.commit_number;
  }
  const Slot& unused = *std::ranges::find_if(*slots, [&](const Slot& slot) {
    return std::ranges::count(next.list_required_numbers(), slot.commit_number) == 0;
  });
  rows = run_statement({kUpdateSlot,
                        {page_size, unused.index, next.commit_number, next.first_number,
                         files->wal_salt, files->wal_frame_count, files->change_time}});
  if (rows && (next.first_number == next.commit_number || may_restart_wal(database))) {
    rows = run_on_store_table(run_statement, {kMarkStoreRow, {next.commit_number}});
  }
  return rows ? Status() : rows.error();
}

}  // namespace pullwire::sqlite
