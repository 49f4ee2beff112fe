#include "send/removal_space.hpp"

#include <fcntl.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "common/errors.hpp"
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

bool truncate_source(const InputFile& input) {
  const SourceState& state = input.delivered_state.value();
  if (state.needs_probe || state.version.size == 0) {
    return false;
  }
  try {
    // Unlike an unlink, a call on this descriptor cannot hit a newer file of the same name.
    const UniqueDescriptor file =
        open_file(open_parent_directory(input.root, input.path).get(), input.path.filename(),
                  O_RDWR | O_NOFOLLOW | O_NONBLOCK);
    check_call(fcntl(file.get(), F_SETLEASE, F_WRLCK), "F_SETLEASE");
    const auto is_exclusive = [&] {
      return read_status(file).st_nlink == 1 && fcntl(file.get(), F_GETLEASE) == F_WRLCK;
    };
    if (!is_exclusive() || !is_unchanged(file, state)) {
      return false;
    }
    check_call(fsetxattr(file.get(), kTruncationMarker, "", 0, 0), "fsetxattr");
    if (fsync(file.get()) != 0 || !is_exclusive() || ftruncate(file.get(), 0) != 0) {
      fremovexattr(file.get(), kTruncationMarker);
      return false;
    }
    fsync(file.get());
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace pullwire::tool
