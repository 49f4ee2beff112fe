// Files on a page cache with large folios and a bad sector, and on a full XFS disk.
#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <atomic>
#include <fstream>

#include "tests/store/outbox_helpers.hpp"
#include "tests/support/temporary_directory.hpp"

namespace {

/// The index of the unreadable block of every file, or -1.
std::atomic<off_t> bad_block_index = -1;
/// Whether each `fallocate` fails, also for an allocated range.
std::atomic<bool> is_disk_full = false;

}  // namespace

// The linker's --wrap option requires these names.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" ssize_t __real_pread(int descriptor, void* output, size_t size, off_t offset);

extern "C" ssize_t __wrap_pread(int descriptor, void* output, size_t size, off_t offset) {
  if (const off_t index = bad_block_index; index >= 0) {
    const off_t unit_size = (::fcntl(descriptor, F_GETFL) & O_DIRECT) != 0 ? 4096 : 64 * 4096;
    const off_t begin = index * 4096 / unit_size * unit_size;
    if (offset < begin + unit_size && offset + static_cast<off_t>(size) > begin) {
      errno = EIO;
      return -1;
    }
  }
  return __real_pread(descriptor, output, size, offset);
}

extern "C" int __real_fallocate(int descriptor, int mode, off_t offset, off_t size);

extern "C" int __wrap_fallocate(int descriptor, int mode, off_t offset, off_t size) {
  if (is_disk_full) {
    errno = ENOSPC;
    return -1;
  }
  return __real_fallocate(descriptor, mode, offset, size);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace pullwire {
namespace {

TEST(PosixFile, BadSectorFailsOnlyTheReadsOfItsBlock) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "file";
  const StoredMessage message = make_message(0, 20'000);
  const ByteSpan bytes = message.payload.bytes;
  std::ofstream(path).write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC);
  if (descriptor < 0) {
    GTEST_SKIP() << "the temporary directory's file system refuses O_DIRECT";
  }
  ::close(descriptor);
  const auto file =
      require_value(require_value(get_posix_file_system().open_directory(
                                      directory.get_path(), DirectoryAccess::read_only))
                        ->open_file("file"));
  std::vector<std::byte> output(11'000);
  bad_block_index = 1;
  EXPECT_FALSE(file->read_bytes(8000, output));
  EXPECT_TRUE(file->read_bytes(9000, output));
  bad_block_index = -1;
  EXPECT_TRUE(std::ranges::equal(output, bytes.subspan(9000)));
}

TEST(PosixFile, AllocatedRangeNeedsNoFreeSpace) {
  const TemporaryDirectory directory;
  const auto file =
      require_value(require_value(get_posix_file_system().open_directory(
                                      directory.get_path(), DirectoryAccess::exclusive))
                        ->create_file("file"));
  require_success(file->allocate_to(64_KiB));
  require_success(file->truncate_to(128_KiB));
  const int descriptor = ::open((directory.get_path() / "file").c_str(), O_RDONLY | O_CLOEXEC);
  std::array<std::uint64_t, sizeof(fiemap) / 8> request = {0, 1};
  const bool has_extent_map = ::ioctl(descriptor, FS_IOC_FIEMAP, request.data()) == 0;
  ::close(descriptor);
  if (!has_extent_map) {
    GTEST_SKIP() << "the temporary directory's file system refuses FS_IOC_FIEMAP";
  }
  is_disk_full = true;
  EXPECT_TRUE(file->allocate_to(64_KiB));
  EXPECT_FALSE(file->allocate_to(128_KiB));
  is_disk_full = false;
}

}  // namespace
}  // namespace pullwire
