#include "send/probe_entry.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

namespace pullwire::tool {
namespace {

UniqueDescriptor open_entry(const UniqueDescriptor& directory, const std::string& name) {
  return UniqueDescriptor(
      openat(directory.get(), name.c_str(), O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

}  // namespace

ProbeEntry::ProbeEntry(const InputFile& input)
    : directory_(open_parent_directory(input.root, get_original_path(input.path))),
      name_(create_staging_directory(directory_)),
      lock_(open_entry(directory_, name_)) {
  // Without the lock a scan may delete the entry, which `is_present` reports.
  flock(lock_.get(), LOCK_EX | LOCK_NB);
}

ProbeEntry::~ProbeEntry() {
  unlinkat(directory_.get(), name_.c_str(), AT_REMOVEDIR);
}

bool ProbeEntry::is_present() const {
  return FileVersion::read_version(directory_.get(), name_).has_value();
}

bool is_probe_in_use(const UniqueDescriptor& directory, const std::string& name) {
  const UniqueDescriptor entry = open_entry(directory, name);
  return flock(entry.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

}  // namespace pullwire::tool
