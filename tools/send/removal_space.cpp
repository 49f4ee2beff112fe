#include "send/removal_space.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

/// Enough for a directory to become indexed, and for a staging directory.
constexpr off_t kReserveSize = 64_KiB;

}  // namespace

void SpaceReserve::reserve_blocks(const InputFile& input) {
  const std::filesystem::path directory = input.path.parent_path() / ".";
  struct stat status {};
  if (stat(directory.c_str(), &status) != 0 || files_.contains(status.st_dev)) {
    return;
  }
  UniqueDescriptor file(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  const bool is_allocated = file && fallocate(file.get(), 0, 0, kReserveSize) == 0;
  files_[status.st_dev] = is_allocated ? std::move(file) : UniqueDescriptor();
}

bool SpaceReserve::release_blocks() {
  bool has_released_blocks = false;
  for (const auto& [device, file] : std::exchange(files_, {})) {
    // A journaling file system reuses a block only after the commit that frees it.
    if (file && ftruncate(file.get(), 0) == 0 && fsync(file.get()) == 0) {
      has_released_blocks = true;
    }
  }
  return has_released_blocks;
}

}  // namespace pullwire::tool
