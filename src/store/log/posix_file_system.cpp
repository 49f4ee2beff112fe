#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <optional>
#include <system_error>
#include <vector>

#include "base/unique_descriptor.hpp"
#include "store/log/file_system.hpp"

namespace pullwire {
namespace {

/// A larger durable write goes through the page cache, and needs no aligned copy.
constexpr std::uint64_t kMaxCopySize = 1U << 20U;

Error describe_errno(std::string_view operation, const std::filesystem::path& path) {
  const std::string cause = std::generic_category().message(errno);
  return {ErrorCode::storage, fmt::format("cannot {} {}: {}", operation, path.string(), cause)};
}

UniqueDescriptor open_descriptor(int directory, const char* name, int flags) {
  return UniqueDescriptor::open_private(
      [&] { return ::openat(directory, name, flags | O_CLOEXEC, 0600); });
}

/// An open descriptor and the path that its errors name.
class Handle {
 public:
  Handle(UniqueDescriptor descriptor, std::filesystem::path path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  int get_descriptor() const { return descriptor_.get(); }
  const std::filesystem::path& get_path() const { return path_; }

  Status check_call(std::int64_t result, std::string_view operation) const {
    return result < 0 ? Status(describe_errno(operation, path_)) : Status();
  }

 private:
  UniqueDescriptor descriptor_;
  std::filesystem::path path_;
};

/// Whether O_DIRECT bypasses the page cache for this file, and accepts kFileBlockSize as alignment.
/// tmpfs and btrfs accept the flag without reporting this, as does every kernel before Linux 6.1.
bool supports_direct_io([[maybe_unused]] int descriptor) {
#ifdef STATX_DIOALIGN
  struct statx attributes {};
  return ::statx(descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &attributes) == 0 &&
         (attributes.stx_mask & STATX_DIOALIGN) != 0 && attributes.stx_dio_offset_align != 0 &&
         std::max(attributes.stx_dio_offset_align, attributes.stx_dio_mem_align) <= kFileBlockSize;
#else
  return false;
#endif
}

/// Whether the file's first `size` bytes have no hole and no extent that another file shares.
bool has_own_extents(int descriptor, std::uint64_t size) {
  alignas(fiemap) std::array<std::byte, sizeof(fiemap) + sizeof(fiemap_extent)> buffer{};
  for (std::uint64_t offset = 0; offset < size;) {
    auto* map = reinterpret_cast<fiemap*>(buffer.data());
    map->fm_start = offset;
    map->fm_length = size - offset;
    map->fm_extent_count = 1;
    const auto* extent = reinterpret_cast<const fiemap_extent*>(buffer.data() + sizeof(fiemap));
    if (::ioctl(descriptor, FS_IOC_FIEMAP, map) < 0 || map->fm_mapped_extents == 0 ||
        extent->fe_logical > offset || (extent->fe_flags & FIEMAP_EXTENT_SHARED) != 0) {
      return false;
    }
    offset = extent->fe_logical + extent->fe_length;
  }
  return true;
}

class PosixFile final : public File, Handle {
 public:
  /// `durable_descriptor` is the same file opened with O_DSYNC, or none if it is only read.
  /// `is_direct` is whether that descriptor also has O_DIRECT.
  PosixFile(UniqueDescriptor descriptor, UniqueDescriptor durable_descriptor, bool is_direct,
            const std::filesystem::path& path)
      : Handle(std::move(descriptor), path),
        durable_handle_(std::move(durable_descriptor), path),
        is_direct_(is_direct) {}

  Result<std::uint64_t> get_size() override {
    struct stat attributes {};
    if (::fstat(get_descriptor(), &attributes) < 0) {
      return describe_errno("stat", get_path());
    }
    return static_cast<std::uint64_t>(attributes.st_size);
  }

  Result<std::uint64_t> get_change_stamp() override {
    struct stat attributes {};
    if (::fstat(get_descriptor(), &attributes) < 0) {
      return describe_errno("stat", get_path());
    }
    const timespec& time = attributes.st_ctim;
    return static_cast<std::uint64_t>(time.tv_sec * 1'000'000'000 + time.tv_nsec) ^
           (attributes.st_ino << 32U);
  }

  Status read_bytes(std::uint64_t offset, std::span<std::byte> output) override {
    while (!output.empty()) {
      ssize_t count = TEMP_FAILURE_RETRY(
          ::pread(get_descriptor(), output.data(), output.size(), static_cast<off_t>(offset)));
      if (count < 0 && errno == EIO) {
        count = read_uncached_block(offset, output);
      }
      if (count <= 0) {
        errno = count == 0 ? ENODATA : errno;
        return describe_errno("read", get_path());
      }
      offset += static_cast<std::size_t>(count);
      output = output.subspan(static_cast<std::size_t>(count));
    }
    return {};
  }

  Status write_bytes(std::uint64_t offset, std::span<const ByteSpan> pieces) override {
    return write_pieces(get_descriptor(), offset, pieces);
  }

  // O_DSYNC syncs only the written range, unlike fdatasync, and O_DIRECT avoids the kernel's
  // write-back throttling. journal/measurements/durable-measurements.md has the gains.
  Status write_durably(std::uint64_t offset, std::span<const ByteSpan> pieces) override {
    const std::uint64_t size = count_bytes(pieces);
    if (size > kMaxCopySize) {
      const Status status = write_bytes(offset, pieces);
      return status ? sync_data() : status;
    }
    if (!is_direct_ && pieces.size() <= IOV_MAX) {
      return write_pieces(durable_handle_.get_descriptor(), offset, pieces);
    }
    std::size_t capacity = size + kFileBlockSize;
    const auto storage = std::make_unique_for_overwrite<std::byte[]>(capacity);
    void* start = storage.get();
    auto* cursor = static_cast<std::byte*>(std::align(kFileBlockSize, size, start, capacity));
    const std::array aligned_copy{ByteSpan(cursor, size)};
    for (const ByteSpan piece : pieces) {
      // GCC compiles `std::ranges::copy` of a span to a loop over bytes.
      cursor = std::copy_n(piece.data(), piece.size(), cursor);
    }
    return write_pieces(durable_handle_.get_descriptor(), offset, aligned_copy);
  }

  Status truncate_to(std::uint64_t size) override {
    return check_call(::ftruncate(get_descriptor(), static_cast<off_t>(size)), "truncate");
  }

  Status allocate_to(std::uint64_t size) override {
    // XFS needs free space for the whole range, even if that is allocated.
    if (const auto current_size = get_size();
        current_size && *current_size >= size && has_own_extents(get_descriptor(), size)) {
      return sync_data();
    }
    // On XFS, `cp` shares the extents with its copy. Other file systems refuse this mode.
    if (::fallocate(get_descriptor(), FALLOC_FL_UNSHARE_RANGE | FALLOC_FL_KEEP_SIZE, 0,
                    static_cast<off_t>(size)) < 0 &&
        errno == ENOSPC) {
      return describe_errno("extend", get_path());
    }
    errno = ::posix_fallocate(get_descriptor(), 0, static_cast<off_t>(size));
    return errno == 0 ? sync_data() : describe_errno("extend", get_path());
  }

  Status check_path() override {
    struct stat named {};
    if (::stat(get_path().c_str(), &named) < 0) {
      return describe_errno("find", get_path());
    }
    if (!opened_id_) {
      struct stat opened {};
      if (::fstat(get_descriptor(), &opened) < 0) {
        return describe_errno("find", get_path());
      }
      opened_id_.emplace(opened.st_dev, opened.st_ino);
    }
    if (opened_id_ != std::pair(named.st_dev, named.st_ino)) {
      return Error{ErrorCode::storage,
                   fmt::format("{} was replaced while it was open", get_path().string())};
    }
    return {};
  }

  Status sync_data() override { return check_call(::fdatasync(get_descriptor()), "sync"); }

 private:
  /// Like `pread`, up to the end of the block at `offset`. One bad sector fails every read of its
  /// folio in the page cache, which can have hundreds of blocks.
  ssize_t read_uncached_block(std::uint64_t offset, std::span<std::byte> output) const {
    alignas(kFileBlockSize) std::array<std::byte, kFileBlockSize> block{};
    const std::size_t skipped_size = offset % kFileBlockSize;
    ssize_t count = -1;
    if (::fcntl(get_descriptor(), F_SETFL, O_DIRECT) == 0) {
      count = TEMP_FAILURE_RETRY(::pread(get_descriptor(), block.data(), block.size(),
                                         static_cast<off_t>(offset - skipped_size)));
      ::fcntl(get_descriptor(), F_SETFL, 0);
    }
    if (count <= static_cast<ssize_t>(skipped_size)) {
      errno = EIO;
      return -1;
    }
    const std::size_t size =
        std::min(output.size(), static_cast<std::size_t>(count) - skipped_size);
    std::ranges::copy(std::span(block).subspan(skipped_size, size), output.begin());
    return static_cast<ssize_t>(size);
  }

  Status write_pieces(int descriptor, std::uint64_t offset,
                      std::span<const ByteSpan> pieces) const {
    std::vector<iovec> vectors;
    vectors.reserve(pieces.size());
    for (const ByteSpan piece : pieces) {
      vectors.push_back({const_cast<std::byte*>(piece.data()), piece.size()});
    }
    for (std::span<iovec> remaining = vectors; !remaining.empty();) {
      const int vector_count = static_cast<int>(std::min<std::size_t>(remaining.size(), IOV_MAX));
      const ssize_t count = TEMP_FAILURE_RETRY(
          ::pwritev(descriptor, remaining.data(), vector_count, static_cast<off_t>(offset)));
      if (count < 0) {
        return describe_errno("write", get_path());
      }
      offset += static_cast<std::size_t>(count);
      remaining = skip_bytes(remaining, static_cast<std::size_t>(count));
    }
    return {};
  }

  static std::span<iovec> skip_bytes(std::span<iovec> vectors, std::size_t count) {
    for (; !vectors.empty() && vectors.front().iov_len <= count; vectors = vectors.subspan(1)) {
      count -= vectors.front().iov_len;
    }
    if (!vectors.empty()) {
      vectors.front().iov_base = static_cast<std::byte*>(vectors.front().iov_base) + count;
      vectors.front().iov_len -= count;
    }
    return vectors;
  }

  Handle durable_handle_;
  bool is_direct_;
  /// The device and the inode of the descriptor, after the first `check_path`.
  std::optional<std::pair<dev_t, ino_t>> opened_id_;
};

class PosixDirectory final : public Directory, Handle {
 public:
  PosixDirectory(UniqueDescriptor descriptor, std::filesystem::path path, DirectoryAccess access)
      : Handle(std::move(descriptor), std::move(path)), access_(access) {}
  /// Closing alone would leave the lock to a child of `vfork` until its `exec`.
  ~PosixDirectory() override {
    if (access_ == DirectoryAccess::exclusive && !process_.is_inherited()) {
      ::flock(get_descriptor(), LOCK_UN);
    }
  }

  Result<std::unique_ptr<File>> open_file(const std::string& name) override {
    return open_entry(name, access_ == DirectoryAccess::exclusive ? O_RDWR : O_RDONLY);
  }

  Result<std::unique_ptr<File>> create_file(const std::string& name) override {
    return open_entry(name, O_RDWR | O_CREAT | O_TRUNC);
  }

  Status rename_file(const std::string& old_name, const std::string& new_name) override {
    return check_call(
        ::renameat(get_descriptor(), old_name.c_str(), get_descriptor(), new_name.c_str()),
        "rename a file in");
  }

  Status remove_file(const std::string& name) override {
    return check_call(::unlinkat(get_descriptor(), name.c_str(), 0), "remove a file in");
  }

  Result<std::vector<std::string>> list_files() override {
    const UniqueDescriptor directory =
        open_descriptor(get_descriptor(), ".", O_RDONLY | O_DIRECTORY);
    std::vector<std::string> names;
    alignas(dirent64) std::array<char, 32768> buffer{};
    while (const ssize_t size =
               !directory ? -1 : ::getdents64(directory.get(), buffer.data(), buffer.size())) {
      if (size < 0) {
        return describe_errno("list", get_path());
      }
      for (const char* cursor = buffer.data(); cursor < buffer.data() + size;) {
        names.emplace_back(cursor + offsetof(dirent64, d_name));
        cursor += reinterpret_cast<const dirent64*>(cursor)->d_reclen;
      }
    }
    return names;
  }

  Status sync_entries() override { return check_call(::fsync(get_descriptor()), "sync"); }

  Result<std::uint64_t> get_free_space() override {
    struct statvfs volume {};
    if (::fstatvfs(get_descriptor(), &volume) < 0) {
      return describe_errno("measure", get_path());
    }
    return std::uint64_t{volume.f_bavail} * volume.f_frsize;
  }

 private:
  Result<std::unique_ptr<File>> open_entry(const std::string& name, int flags) {
    const std::filesystem::path path = get_path() / name;
    UniqueDescriptor descriptor = open_descriptor(get_descriptor(), name.c_str(), flags);
    if (!descriptor) {
      if (errno == ENOENT && (flags & O_CREAT) == 0) {
        return std::unique_ptr<File>();
      }
      return describe_errno("open", path);
    }
    UniqueDescriptor durable_descriptor;
    bool is_direct = false;
    if (access_ == DirectoryAccess::exclusive) {
      is_direct = supports_direct_io(descriptor.get());
      durable_descriptor = open_descriptor(get_descriptor(), name.c_str(),
                                           O_WRONLY | O_DSYNC | (is_direct ? O_DIRECT : 0));
      if (!durable_descriptor) {
        return describe_errno("open", path);
      }
    }
    return std::unique_ptr<File>(std::make_unique<PosixFile>(
        std::move(descriptor), std::move(durable_descriptor), is_direct, path));
  }

  DirectoryAccess access_;
  ProcessBound process_;
};

UniqueDescriptor open_directory_descriptor(const std::filesystem::path& path) {
  return open_descriptor(AT_FDCWD, path.c_str(), O_RDONLY | O_DIRECTORY);
}

/// Creates `path`, and syncs the entry of each of its components. Existing ones are synced too,
/// because the process that created them may have been killed before it did.
Status create_durable_directories(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  std::filesystem::path ancestor = error ? path : std::filesystem::canonical(path, error);
  if (error) {
    errno = error.value();
    return describe_errno("create the directory", path);
  }
  while (ancestor.has_relative_path()) {
    ancestor = ancestor.parent_path();
    if (::access(ancestor.c_str(), R_OK | W_OK) < 0) {
      break;  // This user cannot have created an entry here.
    }
    const Handle parent(open_directory_descriptor(ancestor), ancestor);
    if (Status status = parent.check_call(::fsync(parent.get_descriptor()), "sync"); !status) {
      return status;
    }
  }
  return {};
}

class PosixFileSystem final : public FileSystem {
 public:
  Result<std::unique_ptr<Directory>> open_directory(const std::filesystem::path& path,
                                                    DirectoryAccess access) override {
    if (access == DirectoryAccess::exclusive) {
      if (Status status = create_durable_directories(path); !status) {
        return status.error();
      }
    }
    // `File::check_path` must not depend on the working directory.
    std::error_code error;
    std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
    UniqueDescriptor descriptor = open_directory_descriptor(absolute_path);
    if (!descriptor) {
      return describe_errno("open the directory", path);
    }
    if (access == DirectoryAccess::exclusive && ::flock(descriptor.get(), LOCK_EX | LOCK_NB) < 0) {
      if (errno != EWOULDBLOCK) {
        return describe_errno("lock", path);
      }
      return Error{ErrorCode::storage_locked,
                   fmt::format("{} is in use by another sender or receiver", path.string())};
    }
    return std::unique_ptr<Directory>(
        std::make_unique<PosixDirectory>(std::move(descriptor), std::move(absolute_path), access));
  }
};

}  // namespace

FileSystem& get_posix_file_system() {
  static PosixFileSystem file_system;
  return file_system;
}

}  // namespace pullwire
