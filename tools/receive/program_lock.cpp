#include "receive/program_lock.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <csignal>

#include "common/errors.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

bool try_lock(const UniqueDescriptor& file) {
  const int result = flock(file.get(), LOCK_EX | LOCK_NB);
  check_call(result == 0 || errno == EWOULDBLOCK ? 0 : -1, "lock the program's lock file");
  return result == 0;
}

}  // namespace

ProgramLock::ProgramLock(const UniqueDescriptor& root, const std::string& sender_name) {
  const UniqueDescriptor directory = create_subdirectory(root, kLockDirectory);
  while (file_ = open_file(directory.get(), sender_name, O_RDWR | O_CREAT | O_NOFOLLOW, 0600),
         !try_lock(file_)) {
    if (has_running_program(file_)) {
      throw std::runtime_error("the program that an earlier receiver started is still running");
    }
    // Only background processes of that program are left, and they may never end.
    check_call(unlinkat(directory.get(), sender_name.c_str(), 0), "unlink");
  }
  check_call(ftruncate(file_.get(), 0), "truncate");
}

ProgramLock::~ProgramLock() {
  flock(file_.get(), LOCK_UN);
}

void ProgramLock::record_process(pid_t process) const {
  // Without the record, the next receiver waits for every process that has the lock.
  std::ignore = write(file_.get(), &process, sizeof process);
}

bool has_running_program(const UniqueDescriptor& file) {
  pid_t process = 0;
  return !try_lock(file) && (pread(file.get(), &process, sizeof process, 0) != sizeof process ||
                             kill(process, 0) == 0 || errno != ESRCH);
}

}  // namespace pullwire::tool
