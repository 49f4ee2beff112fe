#include "receive/temporary_spool.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "common/errors.hpp"
#include "files/file_identity.hpp"
#include "receive/program_lock.hpp"

namespace pullwire::tool {
namespace {

constexpr const char* kPrefix = ".pullwire-spool-";

std::string make_service_prefix(std::string_view service_key) {
  return kPrefix + to_string(hash_fields({service_key})) + "-";
}

/// `successor` gets the locks of its running programs. If that is null, they keep it in place.
void remove_if_abandoned(const std::filesystem::path& path, const UniqueDescriptor* successor) {
  const UniqueDescriptor spool(open(path.c_str(), O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  std::error_code error;
  // An empty one may be new, and not locked yet.
  if (spool && read_status(spool).st_uid == geteuid() && !is_empty(path, error) &&
      flock(spool.get(), LOCK_EX | LOCK_NB) == 0) {
    for (const auto& entry : std::filesystem::directory_iterator(path / kLockDirectory, error)) {
      const UniqueDescriptor lock = open_if_exists(AT_FDCWD, entry.path(), O_RDWR | O_NOFOLLOW);
      if (!lock || !has_running_program(lock)) {
        continue;
      }
      if (successor == nullptr ||
          !rename_without_replacing(AT_FDCWD, entry.path(),
                                    create_subdirectory(*successor, kLockDirectory).get(),
                                    entry.path().filename())) {
        return;
      }
    }
    remove_all(path, error);
  }
}

}  // namespace

TemporarySpool::TemporarySpool(const std::filesystem::path& parent, std::string_view service_key)
    : directory_(parent, make_service_prefix(service_key)),
      lock_(open_file(AT_FDCWD, get_path(), O_DIRECTORY)) {
  check_call(flock(lock_.get(), LOCK_SH), "lock", get_path().native());
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(parent, error)) {
    if (const std::string name = entry.path().filename(); name.starts_with(kPrefix)) {
      remove_if_abandoned(entry.path(),
                          name.starts_with(make_service_prefix(service_key)) ? &lock_ : nullptr);
    }
  }
}

}  // namespace pullwire::tool
