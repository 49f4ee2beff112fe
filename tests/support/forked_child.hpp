// A child process that shares the test's memory image.
#pragma once

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <functional>
#include <tuple>

namespace pullwire {

/// A child that runs `work`, which returns whether it succeeded, and then stays until it is joined.
class ForkedChild {
 public:
  explicit ForkedChild(const std::function<bool()>& work) : process_id_(fork()) {
    if (process_id_ == 0) {
      alarm(60);
      const bool has_succeeded = work();
      std::ignore = raise(SIGSTOP);
      _exit(has_succeeded ? 0 : 1);
    }
    waitpid(process_id_, &status_, WUNTRACED);
  }

  bool join_child() {
    if (WIFSTOPPED(status_)) {
      kill(process_id_, SIGCONT);
      waitpid(process_id_, &status_, 0);
    }
    return WIFEXITED(status_) && WEXITSTATUS(status_) == 0;
  }

 private:
  pid_t process_id_;
  int status_ = 0;
};

}  // namespace pullwire
