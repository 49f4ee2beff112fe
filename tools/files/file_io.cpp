#include "files/file_io.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/errors.hpp"

namespace pullwire::tool {
namespace {

void make_directory(const UniqueDescriptor& parent, const std::string& name) {
  if (mkdirat(parent.get(), name.c_str(), 0777) == 0) {
    sync_file(parent);
  } else if (errno != EEXIST) {
    check_call(-1, "create the directory", name);
  }
}

}  // namespace

UniqueDescriptor open_file(int directory, const std::filesystem::path& path, int flags,
                           mode_t mode) {
  return UniqueDescriptor(
      check_call(openat(directory, path.c_str(), flags | O_CLOEXEC, mode), "open", path.native()));
}

UniqueDescriptor open_if_exists(int directory, const std::filesystem::path& path, int flags) {
  const int value = openat(directory, path.c_str(), flags | O_CLOEXEC);
  return UniqueDescriptor(value < 0 && errno == ENOENT ? -1
                                                       : check_call(value, "open", path.native()));
}

UniqueDescriptor open_or_create_directory(const std::filesystem::path& path) {
  const std::filesystem::path canonical = weakly_canonical(absolute(path));
  if (auto existing = open_if_exists(AT_FDCWD, canonical, O_DIRECTORY)) {
    return existing;
  }
  const auto named = canonical.has_filename() ? canonical : canonical.parent_path();
  return create_subdirectory(open_or_create_directory(named.parent_path()), named.filename());
}

UniqueDescriptor create_subdirectory(const UniqueDescriptor& parent, const std::string& name) {
  make_directory(parent, name);
  return open_file(parent.get(), name, O_DIRECTORY | O_NOFOLLOW);
}

UniqueDescriptor open_descendant(UniqueDescriptor directory, const std::filesystem::path& path) {
  for (const std::filesystem::path& component : path) {
    directory = open_file(directory.get(), component, O_PATH | O_DIRECTORY | O_NOFOLLOW);
  }
  return directory;
}

std::vector<std::string> list_entry_names(const UniqueDescriptor& directory) {
  dirent** entries = nullptr;
  const int count = check_call(scandirat(directory.get(), ".", &entries, nullptr, nullptr), "read");
  std::vector<std::string> names;
  for (dirent* entry : std::span(entries, static_cast<std::size_t>(count))) {
    if (const std::string_view name = entry->d_name; name != "." && name != "..") {
      names.emplace_back(name);
    }
    std::free(entry);
  }
  std::free(entries);
  return names;
}

bool rename_without_replacing(int old_directory, const std::filesystem::path& old_name,
                              int new_directory, const std::filesystem::path& new_name) {
  const char* source = old_name.c_str();
  const char* target = new_name.c_str();
  int result = renameat2(old_directory, source, new_directory, target, RENAME_NOREPLACE);
  struct stat status {};
  if (result != 0 && errno == EINVAL &&
      fstatat(old_directory, source, &status, AT_SYMLINK_NOFOLLOW) == 0) {
    // NFS and CephFS lack the flag. A link replaces nothing, and a directory only an empty one.
    if (S_ISDIR(status.st_mode)) {
      result = renameat(old_directory, source, new_directory, target);
    } else if (result = linkat(old_directory, source, new_directory, target, 0); result == 0) {
      unlinkat(old_directory, source, 0);
    }
  }
  if (result != 0 && (errno == EEXIST || errno == ENOTEMPTY)) {
    return false;
  }
  return check_call(result, "rename to", new_name.native()) == 0;
}

struct stat read_status(const UniqueDescriptor& file) {
  struct stat status {};
  check_call(fstat(file.get(), &status), "fstat");
  return status;
}

void write_at(const UniqueDescriptor& file, std::uint64_t offset,
              std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const auto count = static_cast<std::size_t>(check_call(
        pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)), "write"));
    bytes = bytes.subspan(count);
    offset += count;
  }
}

void sync_file(const UniqueDescriptor& file) {
  check_call(fsync(file.get()), "fsync");
}

std::string read_text_file(const std::filesystem::path& path) {
  const UniqueDescriptor file = open_file(AT_FDCWD, path, O_RDONLY);
  std::string text;
  std::array<char, 4096> block{};
  while (const auto count =
             check_call(read(file.get(), block.data(), block.size()), "read", path.native())) {
    text.append(block.data(), static_cast<std::size_t>(count));
    if (text.size() > 16_MiB) {
      throw std::runtime_error(path.string() + " is larger than 16 MiB");
    }
  }
  return text;
}

void write_new_file(const std::filesystem::path& path, std::string_view text, mode_t mode) {
  const UniqueDescriptor file = open_file(AT_FDCWD, path, O_WRONLY | O_CREAT | O_EXCL, mode);
  write_at(file, 0, std::as_bytes(std::span(text)));
  sync_file(file);
}

TemporaryDirectory::TemporaryDirectory(const std::filesystem::path& parent,
                                       const std::string& prefix) {
  std::string pattern = parent / (prefix + "XXXXXX");
  check_call(mkdtemp(pattern.data()) == nullptr ? -1 : 0, "create a directory in", parent.native());
  path_ = pattern;
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored;
  remove_all(path_, ignored);
}

}  // namespace pullwire::tool
