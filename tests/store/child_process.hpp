// A program that a test starts, signals and waits for.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace pullwire {

/// The program is killed on destruction, and when the test process dies.
class ChildProcess {
 public:
  /// Runs `arguments` under setpriv(1), whose options may lead them, in the directory of
  /// `output_path`. Appends standard output to that file. Throws on failure.
  ChildProcess(std::vector<std::string> arguments, const std::filesystem::path& output_path);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  void send_signal(int signal_number) const;
  bool has_exited();
  /// Returns the status that waitpid(2) reports.
  int wait_for_exit();

 private:
  void reap_child(int options);

  /// 0 once the program has been reaped.
  pid_t pid_ = 0;
  int wait_status_ = 0;
};

}  // namespace pullwire
