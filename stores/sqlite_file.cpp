#include "sqlite_file.hpp"

#include <endian.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <utility>
#include <vector>

#include "sqlite_wal_guard.hpp"
#include "sqlite_wal_index.hpp"

namespace pullwire::sqlite {
namespace {

/// An extended attribute of the WAL, with the results of `identify_file` for the WAL and for its
/// database. SQLite itself applies a WAL to whichever file has the database's name.
constexpr const char* kWalOwnerAttribute = "user.pullwire.database";
using WalOwner = std::array<std::uint64_t, 2>;

struct FileRegistry {
  /// Held during a `fork`.
  std::mutex mutex;
  std::map<std::string, std::weak_ptr<DatabaseFiles>> files_by_path;
  /// The argument of the latest `add_alias`, which outlives the connections while its store is
  /// open.
  std::map<std::string, std::weak_ptr<const std::filesystem::path>> aliases_by_path;
  std::set<std::uint64_t> damaged_file_ids;
};

// It is never destroyed, as threads may open connections during `exit`.
FileRegistry& get_file_registry() {
  static FileRegistry* const registry = new FileRegistry;
  return *registry;
}

/// Returns whether a `fork` has created this process since the library was loaded.
bool is_forked_child() {
  static const pid_t initial_process_id = getpid();
  return getpid() != initial_process_id;
}

/// The mutexes that all connections of a process share.
constexpr std::array kGlobalMutexIds{SQLITE_MUTEX_STATIC_MAIN, SQLITE_MUTEX_STATIC_MEM,
                                     SQLITE_MUTEX_STATIC_OPEN, SQLITE_MUTEX_STATIC_PRNG,
                                     SQLITE_MUTEX_STATIC_LRU,  SQLITE_MUTEX_STATIC_PMEM,
                                     SQLITE_MUTEX_STATIC_VFS1};

void unlock_global_mutexes(std::size_t count = kGlobalMutexIds.size()) {
  for (const int id : std::span(kGlobalMutexIds).first(count)) {
    sqlite3_mutex_leave(sqlite3_mutex_alloc(id));
  }
}

// It never waits while it holds one, because SQLite documents no lock order.
void lock_global_mutexes() {
  for (std::size_t count = 0; count < kGlobalMutexIds.size();) {
    if (sqlite3_mutex_try(sqlite3_mutex_alloc(kGlobalMutexIds[count])) == SQLITE_OK) {
      ++count;
    } else {
      unlock_global_mutexes(std::exchange(count, 0));
      std::this_thread::yield();
    }
  }
}

[[gnu::constructor(101)]] void register_fork_handlers() {
  is_forked_child();
  const auto unlock_sqlite = [] { unlock_global_mutexes(); };
  pthread_atfork(lock_global_mutexes, unlock_sqlite, unlock_sqlite);
  const auto unlock_registry = [] { get_file_registry().mutex.unlock(); };
  pthread_atfork([] { get_file_registry().mutex.lock(); }, unlock_registry, unlock_registry);
}

std::shared_ptr<DatabaseFiles> find_open_files(const std::string& path) {
  FileRegistry& registry = get_file_registry();
  const std::scoped_lock lock(registry.mutex);
  const auto found = registry.files_by_path.find(path);
  return found != registry.files_by_path.end() ? found->second.lock() : nullptr;
}

/// Returns whether an open store reached `path` through a link that now leads elsewhere.
bool is_alias_redirected(const std::string& path) {
  FileRegistry& registry = get_file_registry();
  std::unique_lock lock(registry.mutex);
  const auto found = registry.aliases_by_path.find(path);
  const auto alias = found != registry.aliases_by_path.end() ? found->second.lock() : nullptr;
  lock.unlock();
  return alias && identify_file(alias->c_str()) != identify_file(path.c_str());
}

/// The result is absolute, and has no symbolic links.
std::string get_database_path(sqlite3* database) {
  return sqlite3_db_filename(database, "main");
}

bool has_database_moved(sqlite3* database) {
  int has_moved = 0;
  sqlite3_file_control(database, "main", SQLITE_FCNTL_HAS_MOVED, &has_moved);
  return has_moved != 0;
}

Error make_replacement_error(sqlite3* database) {
  return make_sqlite_error(
      database, "the file, its -wal or its -shm was deleted, moved or replaced while it was open");
}

Error make_fork_error(const std::string& path) {
  return {ErrorCode::storage_locked,
          "SQLite database " + path +
              ": it was open in the parent process at the fork, so SQLite cannot lock "
              "it in this one; fork before opening it, or use exec or spawn"};
}

/// Returns the numbers of this process's descriptors for `path`, or nothing without /proc.
std::optional<std::vector<std::string>> list_descriptors(const std::string& path) {
  std::error_code error;
  const std::filesystem::directory_iterator entries("/proc/self/fd", error);
  if (error) {
    return std::nullopt;
  }
  std::vector<std::string> descriptors;
  for (const auto& entry : entries) {
    if (std::filesystem::equivalent(entry.path(), path, error)) {
      descriptors.push_back(entry.path().filename());
    }
  }
  return descriptors;
}

/// A child inherits SQLite's record of the parent's locks without the locks, and then takes none.
/// Opening the file to ask with F_GETLK would release this process's locks on it.
bool lacks_file_lock(const std::string& path) {
  const auto descriptors = list_descriptors(path).value_or(std::vector<std::string>());
  for (const std::string& descriptor : descriptors) {
    std::ifstream information("/proc/self/fdinfo/" + descriptor);
    for (std::string line; std::getline(information, line);) {
      if (line.starts_with("lock:")) {
        return false;
      }
    }
  }
  return !descriptors.empty();
}

/// All connections of a process share one WAL index. While the application's keeps a deleted one
/// open, a new connection uses it too, and so shares no lock with other processes.
bool has_wal_index_moved(const std::string& path) {
  const auto descriptors = list_descriptors(path + "-shm");
  return descriptors && descriptors->empty();
}

/// Returns whether another connection may be using a WAL or a WAL index that was deleted. A new one
/// would share no lock with it, or its index without its frames. `database` must be unused.
bool is_deleted_file_in_use(sqlite3* database) {
  constexpr int kWriteVersionOffset = 18;
  constexpr char kWalVersion = 2;
  const std::string path = get_database_path(database);
  sqlite3_file* file = nullptr;
  char version = 0;
  if ((identify_file((path + "-wal").c_str()) != 0 &&
       identify_file((path + "-shm").c_str()) != 0) ||
      sqlite3_file_control(database, "main", SQLITE_FCNTL_FILE_POINTER, &file) != SQLITE_OK ||
      file->pMethods == nullptr ||
      file->pMethods->xRead(file, &version, 1, kWriteVersionOffset) != SQLITE_OK ||
      version != kWalVersion) {
    return false;
  }
  // In WAL mode, each connection holds a shared lock until it closes.
  const bool is_unused = file->pMethods->xLock(file, SQLITE_LOCK_SHARED) == SQLITE_OK &&
                         file->pMethods->xLock(file, SQLITE_LOCK_EXCLUSIVE) == SQLITE_OK;
  file->pMethods->xUnlock(file, SQLITE_LOCK_NONE);
  return !is_unused;
}

WalOwner read_wal_owner(const std::string& wal_path) {
  WalOwner owner{};
  ::getxattr(wal_path.c_str(), kWalOwnerAttribute, owner.data(), sizeof(owner));
  return owner;
}

/// The WAL as a connection has it open, whatever its path leads to now.
struct OpenWal {
  explicit OpenWal(sqlite3* database)
      : code(sqlite3_file_control(database, "main", SQLITE_FCNTL_JOURNAL_POINTER, &file)) {
    if (code == SQLITE_OK && file->pMethods != nullptr) {
      code = file->pMethods->xFileSize(file, &size);
    }
  }

  sqlite3_file* file = nullptr;
  sqlite3_int64 size = 0;
  int code;
};

/// A sync skips the pages whose write-back has failed, unless they are written again.
Status rewrite_wal(sqlite3* database) {
  constexpr sqlite3_int64 kChunkSize = 65536;
  auto [file, size, code] = OpenWal(database);
  // The rest of the file holds no commit, and may have a block that cannot be read.
  if (const volatile std::uint32_t* header = size > 0 ? map_index_header(database) : nullptr) {
    std::uint32_t page_size = 0;
    if (code == SQLITE_OK && header[kFrameCountIndex] != 0) {
      code = file->pMethods->xRead(file, &page_size, sizeof(page_size), kPageSizeOffset);
    }
    size = std::min(
        size, kWalHeaderSize + header[kFrameCountIndex] * (kFrameHeaderSize + be32toh(page_size)));
  }
  std::vector<char> buffer(kChunkSize);
  for (sqlite3_int64 offset = 0; code == SQLITE_OK && offset < size; offset += kChunkSize) {
    const auto count = static_cast<int>(std::min(kChunkSize, size - offset));
    code = file->pMethods->xRead(file, buffer.data(), count, offset);
    code = code == SQLITE_OK ? file->pMethods->xWrite(file, buffer.data(), count, offset) : code;
  }
  if (code == SQLITE_OK && size > 0) {
    code = file->pMethods->xSync(file, SQLITE_SYNC_NORMAL);
  }
  return code == SQLITE_OK ? Status()
                           : make_sqlite_error(database, std::string("cannot rewrite the WAL: ") +
                                                             sqlite3_errstr(code));
}

}  // namespace

Error make_sqlite_error(sqlite3* database, std::string_view message, ErrorCode code) {
  return {code, "SQLite database " + get_database_path(database) + ": " + std::string(message)};
}

std::uint64_t identify_file(const char* path) {
  struct statx attributes {};
  ::statx(AT_FDCWD, path, 0, STATX_INO | STATX_BTIME, &attributes);
  const auto birth_time = static_cast<std::uint64_t>(attributes.stx_btime.tv_sec * 1'000'000'000 +
                                                     attributes.stx_btime.tv_nsec);
  return birth_time ^ (attributes.stx_ino << 32U);
}

void mark_file_damaged(std::uint64_t file_id) {
  FileRegistry& registry = get_file_registry();
  const std::scoped_lock lock(registry.mutex);
  registry.damaged_file_ids.insert(file_id);
}

bool is_file_damaged(std::uint64_t file_id) {
  FileRegistry& registry = get_file_registry();
  const std::scoped_lock lock(registry.mutex);
  return registry.damaged_file_ids.contains(file_id);
}

DatabaseFiles::DatabaseFiles(std::string path)
    : path_(std::move(path)),
      database_id_(identify_file(path_.c_str())),
      wal_id_(identify_file((path_ + "-wal").c_str())),
      wal_index_id_(identify_file((path_ + "-shm").c_str())) {}

Status DatabaseFiles::check_before_open(const std::filesystem::path& path) {
  std::error_code error;
  const auto files = find_open_files(std::filesystem::canonical(path, error));
  return files && files->process_id_ != getpid() ? make_fork_error(files->path_) : Status();
}

Status DatabaseFiles::check_before_use(sqlite3* database) {
  const std::string path = get_database_path(database);
  if (const auto files = find_open_files(path)) {
    return files->process_id_ == getpid() ? files->check_paths(database) : make_fork_error(path);
  }
  const std::string wal_path = path + "-wal";
  const auto [wal_id, database_id] = read_wal_owner(wal_path);
  std::error_code error;
  // SQLite deletes the WAL of an empty database file.
  if (wal_id != 0 && wal_id == identify_file(wal_path.c_str()) &&
      database_id != identify_file(path.c_str()) && !std::filesystem::is_empty(path, error)) {
    return make_sqlite_error(database,
                             "its -wal belongs to the file that this one replaced. After "
                             "restoring a backup, delete the -wal and the -shm. If this is an "
                             "exact copy of the former file, replace the -wal with a copy too",
                             ErrorCode::corrupt_storage);
  }
  return {};
}

Status DatabaseFiles::wait_for_stale_connections(sqlite3* database, Duration timeout) {
  const auto start = std::chrono::steady_clock::now();
  while (is_deleted_file_in_use(database)) {
    if (std::chrono::steady_clock::now() - start >= timeout) {
      Error error = make_replacement_error(database);
      error.message += ", and another connection still uses it";
      return error;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return {};
}

Result<std::shared_ptr<DatabaseFiles>> DatabaseFiles::register_connection(sqlite3* database) {
  const std::string path = get_database_path(database);
  if (is_forked_child() && !find_open_files(path) && lacks_file_lock(path)) {
    return make_fork_error(path);
  }
  FileRegistry& registry = get_file_registry();
  const std::scoped_lock lock(registry.mutex);
  std::erase_if(registry.files_by_path, [](const auto& entry) { return entry.second.expired(); });
  if (auto files = registry.files_by_path[path].lock()) {
    return files;
  }
  auto files = std::make_shared<DatabaseFiles>(path);
  if (files->wal_id_ == 0 || has_database_moved(database) || has_wal_index_moved(path)) {
    return make_replacement_error(database);
  }
  // Without the attribute, as on a file system that has none, any WAL is accepted.
  const WalOwner owner{files->wal_id_, files->database_id_};
  ::setxattr((path + "-wal").c_str(), kWalOwnerAttribute, owner.data(), sizeof(owner), 0);
  registry.files_by_path[path] = files;
  return files;
}

Status DatabaseFiles::prepare_borrowed_commit(sqlite3* database) {
  const std::string path = get_database_path(database);
  // SQLite does not identify its open WAL, but the write lock keeps the size of that constant.
  std::error_code error;
  const std::uintmax_t wal_size = std::filesystem::file_size(path + "-wal", error);
  if (has_database_moved(database) || std::cmp_not_equal(OpenWal(database).size, wal_size)) {
    return make_replacement_error(database);
  }
  const auto files = find_open_files(path);
  if (!files) {
    return has_wal_index_moved(path) || is_alias_redirected(path) ? make_replacement_error(database)
                                                                  : rewrite_wal(database);
  }
  const Status status = check_before_use(database);
  return status ? files->make_wal_durable(database) : status;
}

void DatabaseFiles::add_alias(const std::shared_ptr<const std::filesystem::path>& path) {
  if (*path != path_) {
    FileRegistry& registry = get_file_registry();
    const std::scoped_lock lock(registry.mutex, alias_mutex_);
    aliases_.insert(*path);
    std::erase_if(registry.aliases_by_path,
                  [](const auto& entry) { return entry.second.expired(); });
    registry.aliases_by_path[path_] = path;
  }
}

Status DatabaseFiles::check_paths(sqlite3* database) const {
  const DatabaseFiles current(path_);
  const std::scoped_lock lock(alias_mutex_);
  const bool has_all_aliases = std::ranges::all_of(aliases_, [&](const std::string& alias) {
    return identify_file(alias.c_str()) == database_id_;
  });
  return has_all_aliases && current.database_id_ == database_id_ && current.wal_id_ == wal_id_ &&
                 current.wal_index_id_ == wal_index_id_
             ? Status()
             : make_replacement_error(database);
}

bool DatabaseFiles::lacks_wal() const {
  const DatabaseFiles current(path_);
  std::error_code error;
  return current.database_id_ == database_id_ && current.wal_id_ != wal_id_ &&
         (current.wal_id_ == 0 || std::filesystem::is_empty(path_ + "-wal", error));
}

bool DatabaseFiles::has_wal_index() const {
  return DatabaseFiles(path_).wal_index_id_ == wal_index_id_;
}

bool DatabaseFiles::prepare_checkpoint(sqlite3* database) {
  if (is_wal_durable_) {
    return true;
  }
  if (map_index_header(database) == nullptr) {
    return false;
  }
  const IndexLock write_lock(get_open_file(database, SQLITE_FCNTL_FILE_POINTER), kWriteLockIndex,
                             1);
  return write_lock.is_held() && check_wal_state(database) == WalState::safe &&
         make_wal_durable(database);
}

Status DatabaseFiles::checkpoint_wal(sqlite3* database) {
  const int code = is_wal_durable_ || !prepare_checkpoint(database)
                       ? SQLITE_OK
                       : sqlite3_wal_checkpoint_v2(database, "main", SQLITE_CHECKPOINT_TRUNCATE,
                                                   nullptr, nullptr);
  return code == SQLITE_OK || code == SQLITE_BUSY
             ? Status()
             : make_sqlite_error(database, sqlite3_errmsg(database));
}

Status DatabaseFiles::make_wal_durable(sqlite3* database) {
  Status status = is_wal_durable_ ? Status() : rewrite_wal(database);
  if (status) {
    is_wal_durable_ = true;
  }
  return status;
}

}  // namespace pullwire::sqlite
