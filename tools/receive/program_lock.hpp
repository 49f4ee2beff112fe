// Keeps the program from running twice at once for one sender, also across a kill of the receiver.
#pragma once

#include <sys/types.h>

#include <string>

#include "runtime/os/system.hpp"

namespace pullwire::tool {

/// Below the receiver's root, with one file per sender name.
inline constexpr const char* kLockDirectory = ".locks";

/// An `flock` that the program inherits, on a file that has its process id and start time.
class ProgramLock {
 public:
  /// Throws std::runtime_error while the program of an earlier receiver runs for `sender_name`.
  ProgramLock(const UniqueDescriptor& root, const std::string& sender_name);
  ProgramLock(const ProgramLock&) = delete;
  ProgramLock& operator=(const ProgramLock&) = delete;
  /// Also unlocks the copies that the program's background processes have.
  ~ProgramLock();

  int get_descriptor() const { return file_.get(); }
  void record_process(pid_t process) const;

 private:
  UniqueDescriptor file_;
};

/// Whether the program that has inherited the lock on `file` is still running.
bool has_running_program(const UniqueDescriptor& file);

}  // namespace pullwire::tool
