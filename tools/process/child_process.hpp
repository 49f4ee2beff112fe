// A process that cannot outlive its parent.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

#include "runtime/os/system.hpp"

namespace pullwire::tool {

/// Where a child runs. A descriptor of -1 or an empty CPU set keeps the parent's.
struct ProcessEnvironment {
  int network_namespace = -1;
  std::vector<unsigned> cpus;
  /// Receives standard output and standard error.
  int log_descriptor = -1;
  /// For a program that waits for SIGTERM: one that arrives during its start stays pending.
  bool blocks_sigterm = false;
};

/// Returns the children of the main thread of `parent`; none if there is no such process.
std::vector<pid_t> list_children(pid_t parent);

/// Replaces this process with `program`, a path. Returns only if that fails.
Status execute_program(const std::string& program, std::vector<std::string> arguments);

/// The child has its own process group, so that Ctrl-C reaches only the parent, and is killed when
/// this object is destroyed or the parent dies. The parent must have a single thread.
class ChildProcess {
 public:
  ChildProcess() = default;
  ChildProcess(ChildProcess&& other) noexcept;
  ChildProcess& operator=(ChildProcess&& other) noexcept;
  ~ChildProcess() { kill_and_wait(); }

  /// Forks. The child exits with status 1 and logs the error if `body` fails.
  static Result<ChildProcess> start_function(const ProcessEnvironment& environment,
                                             const std::function<Status()>& body);
  /// Executes `program`, a path, with `arguments`.
  static Result<ChildProcess> start_program(const ProcessEnvironment& environment,
                                            const std::string& program,
                                            std::vector<std::string> arguments);

  /// Returns 0 once the process has been reaped.
  pid_t get_pid() const { return pid_; }
  /// Reaps the process if it has ended.
  bool is_running();
  /// Has no effect on a process that has been reaped.
  void send_signal(int signal_number) const;
  /// Sends SIGSTOP and returns when every thread has stopped.
  void stop_and_wait() const;
  void kill_and_wait();
  /// Kills the process if it still runs at `deadline`. Fails unless it exited with status 0.
  Status wait_for_exit(Instant deadline);

 private:
  pid_t pid_ = 0;
  int wait_status_ = 0;
};

}  // namespace pullwire::tool
