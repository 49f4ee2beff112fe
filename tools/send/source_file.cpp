#include "send/source_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstring>

#include "common/errors.hpp"
#include "crypto/system_random.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

constexpr std::string_view kRemovalPrefix = ".pullwire-removing.";
constexpr std::string_view kStagingPrefix = ".pullwire-removing-";

/// The kernel grants a read lease only while no process has the file open or mapped for writing.
/// Until the lease ends, an `open` for writing waits.
void acquire_lease(const UniqueDescriptor& file) {
  if (fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0) {
    return;
  }
  if (errno == EAGAIN) {
    throw OpenForWriting();
  }
  throw std::runtime_error(fmt::format(
      "cannot tell whether it is still being written (F_SETLEASE: {}); run as its owner or with "
      "CAP_LEASE, or pass --assume-closed if files get their names only when complete",
      std::generic_category().message(errno)));
}

/// Returns 0 or an errno value.
int sync_directory(const UniqueDescriptor& directory) {
  const UniqueDescriptor readable(openat(directory.get(), ".", O_DIRECTORY | O_CLOEXEC));
  return readable && fsync(readable.get()) == 0 ? 0 : errno;
}

/// Deletes the directory of `path` if it is an empty staging directory in `directory`.
void remove_staging_directory(const UniqueDescriptor& directory,
                              const std::filesystem::path& path) {
  if (is_staging_directory(path.parent_path())) {
    unlinkat(directory.get(), path.parent_path().filename().c_str(), AT_REMOVEDIR);
  }
}

/// Returns 0 or an errno value.
int rename_to_free_name(const UniqueDescriptor& directory, const std::string& name,
                        const std::string& new_name) {
  const auto rename_with = [&](unsigned flags) {
    return renameat2(directory.get(), name.c_str(), directory.get(), new_name.c_str(), flags) == 0
               ? 0
               : errno;
  };
  if (const int error = rename_with(RENAME_NOREPLACE); error != EINVAL) {
    return error;
  }
  // A plain rename, because the link and unlink that replace RENAME_NOREPLACE are not atomic.
  return FileVersion::read_version(directory.get(), new_name) ? EEXIST : rename_with(0);
}

/// Moves the entry `name` to a path that no writer uses, and returns that, relative to `directory`.
std::filesystem::path hide_source(const UniqueDescriptor& directory, const std::string& name) {
  const std::string hidden_name = std::string(kRemovalPrefix) + name;
  const int error = rename_to_free_name(directory, name, hidden_name);
  if (error == 0) {
    return hidden_name;
  }
  if (error != EEXIST && error != ENAMETOOLONG) {
    throw std::system_error(error, std::generic_category(), "rename");
  }
  const std::filesystem::path staging_name = create_staging_directory(directory);
  const UniqueDescriptor staging =
      open_file(directory.get(), staging_name, O_DIRECTORY | O_NOFOLLOW);
  check_call(renameat2(directory.get(), name.c_str(), staging.get(), name.c_str(), 0), "rename");
  return staging_name / name;
}

/// A write through a memory mapping may change no time, so only the content can tell.
bool is_unchanged(const UniqueDescriptor& file, const SourceState& state) {
  if (!FileVersion::read_version(file).has_same_modification(state.version)) {
    return false;
  }
  DigestBuilder content;
  content.add_file(file, state.start_offset);
  return content.finish_digest() == state.digest;
}

/// As `remove_source`, but throws std::system_error with ENOENT if the file is gone.
bool remove_existing_source(const std::filesystem::path& root, const std::filesystem::path& path,
                            const SourceState& state, bool assumes_closed) {
  const std::filesystem::path original_path = get_original_path(path);
  const UniqueDescriptor directory = open_parent_directory(root, path);
  if (const auto version = FileVersion::read_version(directory.get(), path.filename());
      version && !version->is_regular) {
    throw std::runtime_error("it is not a regular file");
  }
  const UniqueDescriptor file =
      open_file(directory.get(), path.filename(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  if (!assumes_closed) {
    acquire_lease(file);
  }
  if (!is_unchanged(file, state)) {
    return false;
  }
  // An unlink of `path` could hit a file that has just been renamed to it, or just been opened.
  // So the last check is made under a name that no writer uses.
  const std::filesystem::path target =
      original_path == path ? path.parent_path() / hide_source(directory, path.filename()) : path;
  try {
    const UniqueDescriptor target_directory = open_parent_directory(root, target);
    const auto version = FileVersion::read_version(target_directory.get(), target.filename());
    check_call(version ? 0 : -1, "statx");
    if (!version->has_same_modification(state.version)) {
      restore_source(root, target);
      return false;
    }
    if (!assumes_closed && fcntl(file.get(), F_GETLEASE) != F_RDLCK) {
      throw OpenForWriting();
    }
    check_call(unlinkat(target_directory.get(), target.filename().c_str(), 0), "unlink");
  } catch (const std::runtime_error&) {
    restore_source(root, target);
    throw;
  }
  remove_staging_directory(open_parent_directory(root, original_path), target);
  return true;
}

}  // namespace

SourceState read_source_state(const UniqueDescriptor& file) {
  return {.version = FileVersion::read_version(file),
          .start_offset =
              static_cast<std::uint64_t>(std::max<off_t>(lseek(file.get(), 0, SEEK_CUR), 0))};
}

void check_closed(const UniqueDescriptor& file) {
  acquire_lease(file);
  fcntl(file.get(), F_SETLEASE, F_UNLCK);
}

UniqueDescriptor open_parent_directory(const std::filesystem::path& root,
                                       const std::filesystem::path& path) {
  if (root.empty()) {
    return open_file(AT_FDCWD, path.has_parent_path() ? path.parent_path() : ".",
                     O_PATH | O_DIRECTORY);
  }
  return open_descendant(open_file(AT_FDCWD, root, O_PATH | O_DIRECTORY),
                         path.lexically_relative(root).parent_path());
}

void sync_source(const UniqueDescriptor& directory, const UniqueDescriptor& file) {
  // An error is no reason to keep a readable file on a disk that is full or failing.
  fsync(file.get());
  sync_directory(directory);
}

bool remove_source(const std::filesystem::path& root, const std::filesystem::path& path,
                   const SourceState& state, bool assumes_closed) {
  try {
    return remove_existing_source(root, path, state, assumes_closed);
  } catch (const std::system_error& error) {
    if (error.code().value() != ENOENT) {
      throw;
    }
    return true;
  }
}

void sync_removal(const std::filesystem::path& root, const std::filesystem::path& path) {
  int error = 0;
  try {
    error = sync_directory(open_parent_directory(root, get_original_path(path)));
  } catch (const std::system_error& open_error) {
    error = open_error.code().value();
  }
  // A directory without read permission cannot be synced, nor one on some network file systems.
  if (error != 0 && error != ENOENT && error != EACCES && error != EINVAL) {
    throw std::system_error(error, std::generic_category(), "sync the removal of " + path.native());
  }
}

std::filesystem::path get_original_path(const std::filesystem::path& path) {
  const std::string name = path.filename();
  if (is_staging_directory(path.parent_path())) {
    return path.parent_path().parent_path() / name;
  }
  return name.starts_with(kRemovalPrefix) ? path.parent_path() / name.substr(kRemovalPrefix.size())
                                          : path;
}

std::string create_staging_directory(const UniqueDescriptor& directory) {
  UniqueId suffix;
  SystemRandom().fill_bytes(std::as_writable_bytes(std::span(suffix.bytes)));
  std::string name = std::string(kStagingPrefix) + to_string(suffix);
  check_call(mkdirat(directory.get(), name.c_str(), 0777), "create a staging directory");
  return name;
}

bool is_staging_directory(const std::filesystem::path& path) {
  return path.filename().native().starts_with(kStagingPrefix);
}

std::filesystem::path restore_source(const std::filesystem::path& root,
                                     const std::filesystem::path& path) {
  std::filesystem::path original = get_original_path(path);
  if (original == path) {
    return path;
  }
  try {
    const UniqueDescriptor directory = open_parent_directory(root, original);
    if (!rename_without_replacing(open_parent_directory(root, path).get(), path.filename(),
                                  directory.get(), original.filename())) {
      return path;
    }
    remove_staging_directory(directory, path);
    return original;
  } catch (const std::system_error&) {
    return path;
  }
}

}  // namespace pullwire::tool
