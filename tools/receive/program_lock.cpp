#include "receive/program_lock.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/uio.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>

#include "common/errors.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

bool try_lock(const UniqueDescriptor& file) {
  const int result = flock(file.get(), LOCK_EX | LOCK_NB);
  check_call(result == 0 || errno == EWOULDBLOCK ? 0 : -1, "lock the program's lock file");
  return result == 0;
}

/// Returns the boot id and the start time of `process`, which tell it from a later process with the
/// same id. Returns an empty string if it has ended, or /proc does not show it.
std::string read_process_identity(pid_t process) {
  constexpr std::size_t kStartTimeIndex = 19;
  std::string status;
  std::getline(std::ifstream("/proc/" + std::to_string(process) + "/stat"), status, '\0');
  // The fields from the state on follow the command name, which is in parentheses.
  std::istringstream stream(status.substr(status.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= kStartTimeIndex || fields.front() == "Z") {
    return {};
  }
  std::string boot_id;
  std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), boot_id);
  return boot_id + " " + fields[kStartTimeIndex];
}

}  // namespace

ProgramLock::ProgramLock(const UniqueDescriptor& root, const std::string& sender_name) {
  const UniqueDescriptor directory = create_subdirectory(root, kLockDirectory);
  while (true) {
    file_ = open_file(directory.get(), sender_name, O_RDWR | O_CREAT | O_NOFOLLOW, 0600);
    if (has_running_program(file_)) {
      throw std::runtime_error("the program that an earlier receiver started is still running");
    }
    if (try_lock(file_)) {
      break;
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
  std::string identity = read_process_identity(process);
  const std::array<iovec, 2> fields = {
      {{&process, sizeof process}, {identity.data(), identity.size()}}};
  std::ignore = writev(file_.get(), fields.data(), fields.size());
}

bool has_running_program(const UniqueDescriptor& file) {
  pid_t process = 0;
  if (pread(file.get(), &process, sizeof process, 0) != sizeof process) {
    return !try_lock(file);
  }
  // The program may have closed the descriptor that has the lock.
  std::array<char, 128> identity{};
  if (pread(file.get(), identity.data(), identity.size() - 1, sizeof process) > 0 &&
      identity.front() != '\0' && read_process_identity(process) == identity.data()) {
    return true;
  }
  return !try_lock(file) && (kill(process, 0) == 0 || errno != ESRCH);
}

}  // namespace pullwire::tool
