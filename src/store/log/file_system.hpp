// The stores' only access to a disk.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "pullwire/result.hpp"

namespace pullwire {

using ByteSpan = std::span<const std::byte>;

/// The unit of `File::write_durably`.
inline constexpr std::uint64_t kFileBlockSize = 4096;

inline std::uint64_t count_bytes(std::span<const ByteSpan> pieces) {
  std::uint64_t size = 0;
  for (const ByteSpan piece : pieces) {
    size += piece.size();
  }
  return size;
}

/// Changes survive a power loss only after `write_durably` or `sync_data`.
class File {
 public:
  virtual ~File() = default;
  virtual Result<std::uint64_t> get_size() = 0;
  /// Returns a number that changes when the file is created again, also from a backup. It may
  /// change at any write.
  virtual Result<std::uint64_t> get_change_stamp() = 0;
  /// Fills `output`. Reading past the end of the file is an error.
  virtual Status read_bytes(std::uint64_t offset, std::span<std::byte> output) = 0;
  /// Writes the concatenation of `pieces`. A failure may leave any prefix written.
  virtual Status write_bytes(std::uint64_t offset, std::span<const ByteSpan> pieces) = 0;
  /// Like `write_bytes`, and syncs that range of the file. The offset and the total size must be
  /// multiples of kFileBlockSize. After a failure, the bytes may stay readable and yet never reach
  /// the disk: they must be written again.
  virtual Status write_durably(std::uint64_t offset, std::span<const ByteSpan> pieces) = 0;
  virtual Status truncate_to(std::uint64_t size) = 0;
  /// Durably extends the file with zeros to at least `size`, so that writes below it need no space.
  virtual Status allocate_to(std::uint64_t size) = 0;
  /// Fails if the path under which the file was opened no longer leads to it.
  virtual Status check_path() = 0;
  /// Syncs the whole file, whoever wrote it. A failure has the effect that `write_durably` states.
  virtual Status sync_data() = 0;
};

/// New, renamed and removed entries survive a power loss only after `sync_entries`.
class Directory {
 public:
  virtual ~Directory() = default;
  /// Returns null if `name` does not exist.
  virtual Result<std::unique_ptr<File>> open_file(const std::string& name) = 0;
  /// Returns an empty file, replacing the contents of an existing one.
  virtual Result<std::unique_ptr<File>> create_file(const std::string& name) = 0;
  virtual Status rename_file(const std::string& old_name, const std::string& new_name) = 0;
  virtual Status remove_file(const std::string& name) = 0;
  virtual Result<std::vector<std::string>> list_files() = 0;
  virtual Status sync_entries() = 0;
  /// Returns the bytes that its file system has left for an unprivileged process.
  virtual Result<std::uint64_t> get_free_space() = 0;
};

enum class DirectoryAccess : std::uint8_t {
  /// Takes no lock and changes nothing.
  read_only,
  /// Durably creates the directory if needed, and locks it while the Directory exists.
  exclusive,
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;
  /// Returns `storage_locked` if `access` is exclusive and the directory is locked already.
  virtual Result<std::unique_ptr<Directory>> open_directory(const std::filesystem::path& path,
                                                            DirectoryAccess access) = 0;
};

/// Returns the operating system's file system. Thread-safe.
FileSystem& get_posix_file_system();

}  // namespace pullwire
