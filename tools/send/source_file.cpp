#include "send/source_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstring>

#include "common/errors.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

constexpr std::string_view kRemovalPrefix = ".pullwire-removing.";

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

bool try_rename(const std::filesystem::path& source, const std::filesystem::path& target) {
  try {
    return rename_without_replacing(AT_FDCWD, source, AT_FDCWD, target);
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace

SourceState read_source_state(const UniqueDescriptor& file) {
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  const FileVersion version = FileVersion::read_version(file);
  const Duration change_time(version.change_time);
  // FAT counts in units of 2 s, and most file systems in timer ticks.
  const Duration granularity = change_time % 1s == 0s ? Duration(2s) : 20ms;
  return {.version = version,
          .has_settled_time = change_time < now - granularity,
          .start_offset =
              static_cast<std::uint64_t>(std::max<off_t>(lseek(file.get(), 0, SEEK_CUR), 0))};
}

bool is_unchanged(const UniqueDescriptor& file, const SourceState& state) {
  const FileVersion version = FileVersion::read_version(file);
  if (!version.has_same_modification(state.version)) {
    return false;
  }
  // The size of a file in /proc is 0 whatever it holds.
  if (version.size == 0 || (version == state.version && state.has_settled_time)) {
    return true;
  }
  DigestBuilder content;
  content.add_file(file, state.start_offset);
  return content.finish_digest() == state.digest;
}

void check_closed(const UniqueDescriptor& file) {
  acquire_lease(file);
  fcntl(file.get(), F_SETLEASE, F_UNLCK);
}

bool remove_source(const std::filesystem::path& path, const SourceState& state,
                   bool assumes_closed) {
  const UniqueDescriptor file = open_if_exists(AT_FDCWD, path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  if (!file) {
    return true;
  }
  if (!assumes_closed) {
    acquire_lease(file);
  }
  if (!is_unchanged(file, state)) {
    return false;
  }
  // An unlink of `path` could hit a file that has just been renamed to it, or just been opened.
  // So the last check is made under a name that no writer uses, if there is room for one.
  auto target = path.parent_path() / (std::string(kRemovalPrefix) + path.filename().native());
  // A plain rename, because the link and unlink that replace RENAME_NOREPLACE are not atomic.
  if (get_original_path(path) != path || FileVersion::read_version(AT_FDCWD, target) ||
      rename(path.c_str(), target.c_str()) != 0) {
    target = path;
  }
  const auto version = FileVersion::read_version(AT_FDCWD, target);
  const bool is_same = !version || version->has_same_modification(state.version);
  const bool is_closed = assumes_closed || fcntl(file.get(), F_GETLEASE) == F_RDLCK;
  if (is_same && is_closed) {
    check_call(unlink(target.c_str()) == 0 || errno == ENOENT ? 0 : -1, "unlink");
    return true;
  }
  restore_source(target);
  if (is_same) {
    throw OpenForWriting();
  }
  return false;
}

std::filesystem::path get_original_path(const std::filesystem::path& path) {
  const std::string name = path.filename();
  return name.starts_with(kRemovalPrefix) ? path.parent_path() / name.substr(kRemovalPrefix.size())
                                          : path;
}

std::filesystem::path restore_source(const std::filesystem::path& path) {
  const std::filesystem::path original = get_original_path(path);
  return original != path && try_rename(path, original) ? original : path;
}

}  // namespace pullwire::tool
