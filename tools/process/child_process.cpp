#include "child_process.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <fstream>
#include <iterator>
#include <thread>

#include "runtime/os/cpu_affinity.hpp"

namespace pullwire::tool {
namespace {

Status enter_environment(const ProcessEnvironment& environment, pid_t parent) {
  ::setpgid(0, 0);
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) {
    return Error{ErrorCode::closed, "the parent process has ended"};
  }
  sigset_t blocked_signals{};
  if (environment.blocks_sigterm) {
    ::sigaddset(&blocked_signals, SIGTERM);
  }
  ::pthread_sigmask(SIG_SETMASK, &blocked_signals, nullptr);
  set_cpu_affinity(environment.cpus);
  if (environment.log_descriptor >= 0) {
    ::dup2(environment.log_descriptor, STDOUT_FILENO);
    ::dup2(environment.log_descriptor, STDERR_FILENO);
  }
  if (environment.network_namespace >= 0 &&
      ::setns(environment.network_namespace, CLONE_NEWNET) != 0) {
    return make_errno_error("setns");
  }
  return {};
}

}  // namespace

std::vector<pid_t> list_children(pid_t parent) {
  std::ifstream file(fmt::format("/proc/{0}/task/{0}/children", parent));
  return {std::istream_iterator<pid_t>(file), std::istream_iterator<pid_t>()};
}

Status execute_program(const std::string& program, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), program);
  std::vector<char*> pointers(arguments.size() + 1);
  std::transform(arguments.begin(), arguments.end(), pointers.begin(),
                 [](std::string& argument) { return argument.data(); });
  ::execv(program.c_str(), pointers.data());
  return make_errno_error(fmt::format("cannot execute {}", program));
}

ChildProcess::ChildProcess(ChildProcess&& other) noexcept
    : pid_(std::exchange(other.pid_, 0)), wait_status_(other.wait_status_) {}

ChildProcess& ChildProcess::operator=(ChildProcess&& other) noexcept {
  std::swap(pid_, other.pid_);
  std::swap(wait_status_, other.wait_status_);
  return *this;
}

Result<ChildProcess> ChildProcess::start_function(const ProcessEnvironment& environment,
                                                  const std::function<Status()>& body) {
  // The child must not inherit buffered output.
  std::ignore = std::fflush(nullptr);
  const pid_t parent = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) {
    return make_errno_error("fork");
  }
  if (pid == 0) {
    Status status = enter_environment(environment, parent);
    if (status) {
      status = body();
    }
    if (!status) {
      fmt::print(stderr, "{}\n", status.error().message);
    }
    ::_exit(status ? 0 : 1);
  }
  ChildProcess child;
  child.pid_ = pid;
  return child;
}

Result<ChildProcess> ChildProcess::start_program(const ProcessEnvironment& environment,
                                                 const std::string& program,
                                                 std::vector<std::string> arguments) {
  return start_function(environment,
                        [&] { return execute_program(program, std::move(arguments)); });
}

bool ChildProcess::is_running() {
  if (pid_ != 0 && ::waitpid(pid_, &wait_status_, WNOHANG) != 0) {
    pid_ = 0;
  }
  return pid_ != 0;
}

void ChildProcess::send_signal(int signal_number) const {
  if (pid_ != 0) {
    ::kill(pid_, signal_number);
  }
}

void ChildProcess::stop_and_wait() const {
  if (pid_ != 0) {
    send_signal(SIGSTOP);
    siginfo_t information{};
    ::waitid(P_PID, static_cast<id_t>(pid_), &information, WSTOPPED | WEXITED | WNOWAIT);
  }
}

void ChildProcess::kill_and_wait() {
  if (pid_ != 0) {
    send_signal(SIGKILL);
    ::waitpid(std::exchange(pid_, 0), &wait_status_, 0);
  }
}

Status ChildProcess::wait_for_exit(Instant deadline) {
  while (is_running()) {
    if (read_clock() >= deadline) {
      kill_and_wait();
      return Error{ErrorCode::timeout, "did not exit before the timeout"};
    }
    std::this_thread::sleep_for(1ms);
  }
  if (WIFSIGNALED(wait_status_)) {
    return Error{ErrorCode::closed, fmt::format("ended by signal {}", WTERMSIG(wait_status_))};
  }
  if (WEXITSTATUS(wait_status_) != 0) {
    return Error{ErrorCode::closed,
                 fmt::format("exited with status {}", WEXITSTATUS(wait_status_))};
  }
  return {};
}

}  // namespace pullwire::tool
