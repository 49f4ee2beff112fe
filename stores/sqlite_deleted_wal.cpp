#include "sqlite_deleted_wal.hpp"

#include <endian.h>

#include <algorithm>
#include <map>
#include <thread>
#include <vector>

#include "pullwire/sqlite.hpp"
#include "sqlite_wal_index.hpp"

namespace pullwire::sqlite {

std::optional<bool> has_checkpointed_pages(sqlite3_file* file, sqlite3_file* wal,
                                           const volatile std::uint32_t* header) {
  const std::uint32_t checkpointed_count = header[kCheckpointedCountIndex];
  const std::uint32_t frame_count = header[kFrameCountIndex];
  if (checkpointed_count == 0 || checkpointed_count == frame_count) {
    return true;
  }
  bool has_failed = false;
  const auto read_bytes = [&](sqlite3_file* source, void* output, int size, sqlite3_int64 offset) {
    const int code = source->pMethods->xRead(source, output, size, offset);
    has_failed = has_failed || (code != SQLITE_OK && code != SQLITE_IOERR_SHORT_READ);
  };
  const auto read_number = [&](sqlite3_int64 offset) -> sqlite3_int64 {
    std::uint32_t number = 0;
    read_bytes(wal, &number, sizeof(number), offset);
    return be32toh(number);
  };
  const auto page_size = static_cast<int>(read_number(kPageSizeOffset));
  const auto get_frame_offset = [&](std::uint32_t index) {
    return kWalHeaderSize + index * (kFrameHeaderSize + page_size);
  };
  std::map<sqlite3_int64, std::uint32_t> last_frame_indexes;
  for (std::uint32_t index = 0; index < frame_count; ++index) {
    last_frame_indexes[read_number(get_frame_offset(index))] = index;
  }
  std::vector<char> expected(page_size);
  std::vector<char> actual(page_size);
  for (const auto& [page_number, index] : last_frame_indexes) {
    if (index < checkpointed_count && page_number <= header[kPageCountIndex] && !has_failed) {
      read_bytes(wal, expected.data(), page_size, get_frame_offset(index) + kFrameHeaderSize);
      read_bytes(file, actual.data(), page_size, (page_number - 1) * page_size);
      if (!has_failed && actual != expected) {
        return false;
      }
    }
  }
  return has_failed ? std::nullopt : std::optional(true);
}

bool is_partly_checkpointed(sqlite3* database) {
  const volatile std::uint32_t* header = map_index_header(database);
  return header != nullptr && header[kAttemptedCountIndex] != 0 &&
         header[kCheckpointedCountIndex] < header[kFrameCountIndex];
}

bool checkpoint_deleted_wal(sqlite3* database, const DatabaseFiles& files) {
  sqlite3_file* file = get_open_file(database, SQLITE_FCNTL_FILE_POINTER);
  const volatile std::uint32_t* header = map_index_header(database);
  if (header == nullptr) {
    return false;
  }
  // A client that shares the index could otherwise make it describe the WAL that it has created.
  const IndexLock write_lock(file, kWriteLockIndex, 1);
  if (!write_lock.is_held()) {
    return false;
  }
  const std::optional<bool> is_continued =
      files.lacks_wal() ? has_checkpointed_pages(
                              file, get_open_file(database, SQLITE_FCNTL_JOURNAL_POINTER), header)
                        : false;
  if (is_continued != true) {
    return is_continued.has_value();
  }
  sqlite3_wal_checkpoint_v2(database, "main", SQLITE_CHECKPOINT_PASSIVE, nullptr, nullptr);
  // Beside a reader of the WAL, the next commit would append to a new file that has no header.
  return header[kCheckpointedCountIndex] == header[kFrameCountIndex] &&
         IndexLock(file, kFirstWalReadLockIndex, kWalReadLockCount).is_held();
}

UnsavedWalList::~UnsavedWalList() {
  if (process_id_ != getpid()) {
    std::ignore = functions_.release();
    return;
  }
  const auto deadline = std::chrono::steady_clock::now() + kDefaultBusyTimeout;
  while (!retry_saves() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

void UnsavedWalList::add_connection(SaveFunction save_wal) {
  if (process_id_ == getpid()) {
    const std::scoped_lock lock(mutex_);
    functions_->push_back(std::move(save_wal));
  }
}

bool UnsavedWalList::retry_saves() {
  if (process_id_ != getpid()) {
    return true;
  }
  const std::scoped_lock lock(mutex_);
  functions_->remove_if([](const SaveFunction& save_wal) { return save_wal(); });
  return functions_->empty();
}

}  // namespace pullwire::sqlite
