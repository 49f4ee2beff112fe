// File operations that throw std::system_error.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "runtime/os/system.hpp"

namespace pullwire::tool {

/// `directory` is a descriptor or AT_FDCWD. Adds O_CLOEXEC.
UniqueDescriptor open_file(int directory, const std::filesystem::path& path, int flags,
                           mode_t mode = 0666);
/// As `open_file`, but returns no descriptor if `path` does not exist.
UniqueDescriptor open_if_exists(int directory, const std::filesystem::path& path, int flags);
/// Opens `path`, durably creating it and its parents if needed.
UniqueDescriptor open_or_create_directory(const std::filesystem::path& path);
/// Opens the entry `name` of `parent`, durably creating it if needed. Refuses a symbolic link.
UniqueDescriptor create_subdirectory(const UniqueDescriptor& parent, const std::string& name);
/// Opens the directory at the relative `path` below `directory`, with O_PATH unless `path` is
/// empty. Refuses a symbolic link in any component.
UniqueDescriptor open_descendant(UniqueDescriptor directory, const std::filesystem::path& path);
/// Returns the names in `directory`, without "." and "..".
std::vector<std::string> list_entry_names(const UniqueDescriptor& directory);

/// Renames a file or a directory. Returns false if `new_name` exists. On a file system without
/// RENAME_NOREPLACE, a crash can leave a file under both names.
bool rename_without_replacing(int old_directory, const std::filesystem::path& old_name,
                              int new_directory, const std::filesystem::path& new_name);

struct stat read_status(const UniqueDescriptor& file);
void write_at(const UniqueDescriptor& file, std::uint64_t offset, std::span<const std::byte> bytes);
void sync_file(const UniqueDescriptor& file);
/// Refuses a file larger than 16 MiB.
std::string read_text_file(const std::filesystem::path& path);
/// Creates and syncs a file. Fails if `path` exists.
void write_new_file(const std::filesystem::path& path, std::string_view text, mode_t mode);

/// A directory with mode 0700 that is removed, with its contents, by the destructor.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::filesystem::path& parent,
                              const std::string& prefix = ".pullwire-");
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace pullwire::tool
