#include "tests/store/postgres_server.hpp"

#include <fcntl.h>
#include <libpq-fe.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <stdexcept>
#include <thread>
#include <utility>
#include <vector>

namespace pullwire {
namespace {

/// The server refuses to run as root, so root runs it as the user "nobody".
constexpr uid_t kNobodyId = 65534;

/// Starts a PostgreSQL program that ends with this process.
pid_t spawn_program(const std::filesystem::path& directory, std::vector<std::string> arguments) {
  arguments[0] = POSTGRES_PROGRAM_DIRECTORY "/" + arguments[0];
  if (::geteuid() == 0) {
    const std::string id = std::to_string(kNobodyId);
    arguments.insert(arguments.begin(), {"--reuid", id, "--regid", id, "--clear-groups"});
  }
  arguments.insert(arguments.begin(), {"setpriv", "--pdeathsig", "QUIT"});
  std::vector<char*> pointers(arguments.size() + 1);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    pointers[index] = arguments[index].data();
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addchdir_np(&actions, directory.c_str());
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "cannot start setpriv");
  }
  return pid;
}

}  // namespace

PostgresServer::PostgresServer() {
  const std::filesystem::path& path = directory_.get_path();
  if (::geteuid() == 0 && ::chown(path.c_str(), kNobodyId, kNobodyId) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot chown " + path.string());
  }
  int status = 0;
  ::waitpid(spawn_program(path, {"initdb", "--pgdata=data", "--username=test", "--auth=trust",
                                 "--encoding=UTF8", "--no-locale", "--no-sync"}),
            &status, 0);
  if (status != 0) {
    throw std::runtime_error("initdb failed with wait status " + std::to_string(status));
  }
  start_server();
}

std::string PostgresServer::get_connection_string() const {
  return "user=test dbname=postgres port=5432 host=" + directory_.get_path().string();
}

void PostgresServer::start_server() {
  server_pid_ = spawn_program(directory_.get_path(),
                              {"postgres", "-D", "data", "-k", directory_.get_path(), "--port=5432",
                               "--listen_addresses=", "--log_min_messages=fatal", "--fsync=off",
                               "--synchronous_commit=off", "--wal_writer_delay=10s"});
  while (PQping(get_connection_string().c_str()) != PQPING_OK) {
    if (::waitpid(server_pid_, nullptr, WNOHANG) != 0) {
      server_pid_ = 0;
      throw std::runtime_error("postgres exited during startup");
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

void PostgresServer::crash_server() {
  if (server_pid_ != 0) {
    ::kill(server_pid_, SIGQUIT);
    ::waitpid(std::exchange(server_pid_, 0), nullptr, 0);
  }
}

}  // namespace pullwire
