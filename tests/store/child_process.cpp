#include "tests/store/child_process.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <system_error>

namespace pullwire {

ChildProcess::ChildProcess(std::vector<std::string> arguments,
                           const std::filesystem::path& output_path) {
  arguments.insert(arguments.begin(), {"setpriv", "--pdeathsig", "KILL"});
  std::vector<char*> pointers(arguments.size() + 1);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    pointers[index] = arguments[index].data();
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addchdir_np(&actions, output_path.parent_path().c_str());
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, output_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  const int error = posix_spawnp(&pid_, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "cannot start setpriv");
  }
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  wait_for_exit();
}

void ChildProcess::send_signal(int signal_number) const {
  if (pid_ != 0) {
    ::kill(pid_, signal_number);
  }
}

bool ChildProcess::has_exited() {
  reap_child(WNOHANG);
  return pid_ == 0;
}

int ChildProcess::wait_for_exit() {
  reap_child(0);
  return wait_status_;
}

void ChildProcess::reap_child(int options) {
  if (pid_ != 0 && ::waitpid(pid_, &wait_status_, options) == pid_) {
    pid_ = 0;
  }
}

}  // namespace pullwire
