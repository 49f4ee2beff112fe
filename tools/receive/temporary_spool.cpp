#include "receive/temporary_spool.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "common/errors.hpp"

namespace pullwire::tool {
namespace {

constexpr const char* kPrefix = ".pullwire-spool-";

void remove_if_abandoned(const std::filesystem::path& path) {
  const UniqueDescriptor spool(open(path.c_str(), O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  std::error_code error;
  // An empty one may be new, and not locked yet.
  if (spool && read_status(spool).st_uid == geteuid() && !is_empty(path, error) &&
      flock(spool.get(), LOCK_EX | LOCK_NB) == 0) {
    remove_all(path, error);
  }
}

}  // namespace

TemporarySpool::TemporarySpool(const std::filesystem::path& parent)
    : directory_(parent, kPrefix), lock_(open_file(AT_FDCWD, get_path(), O_DIRECTORY)) {
  check_call(flock(lock_.get(), LOCK_SH), "lock", get_path().native());
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(parent, error)) {
    if (entry.path().filename().native().starts_with(kPrefix)) {
      remove_if_abandoned(entry.path());
    }
  }
}

}  // namespace pullwire::tool
