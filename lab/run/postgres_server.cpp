#include "lab/run/postgres_server.hpp"

#include <libpq-fe.h>

#include <csignal>

namespace pullwire::lab {
namespace {

constexpr Duration kTimeout = 60s;

/// The server refuses to run as root. In a user namespace it has another id and the caller's files.
Result<ChildProcess> start_server_program(const ProcessEnvironment& environment,
                                          const std::string& program,
                                          std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"--map-user=nobody", "--map-group=nogroup",
                                       POSTGRES_PROGRAM_DIRECTORY "/" + program});
  return ChildProcess::start_program(environment, "/usr/bin/unshare", std::move(arguments));
}

}  // namespace

PostgresServer::~PostgresServer() {
  // Unlike SIGKILL, this lets the server remove its shared memory.
  process_.send_signal(SIGQUIT);
  static_cast<void>(process_.wait_for_exit(read_clock() + kTimeout));
}

Result<std::string> PostgresServer::start_server(const ProcessEnvironment& environment,
                                                 const std::filesystem::path& data_parent,
                                                 const std::filesystem::path& socket_directory) {
  if (const Status status = data_directory_.create_in(data_parent); !status) {
    return status.error();
  }
  const std::string data_path = data_directory_.get_path();
  Result<ChildProcess> initdb = start_server_program(
      environment, "initdb",
      {"--pgdata=" + data_path, "--username=lab", "--auth=trust", "--no-locale", "--no-sync"});
  if (const Status status = initdb ? initdb->wait_for_exit(kNever) : initdb.error(); !status) {
    return Error{ErrorCode::storage, "initdb (package postgresql) " + status.error().message};
  }
  Result<ChildProcess> server = start_server_program(
      environment, "postgres",
      {"-D", data_path, "-k", socket_directory, "--listen_addresses=", "--shared_buffers=1GB",
       "--max_wal_size=2GB", "--max_connections=500", "--log_checkpoints=off"});
  if (!server) {
    return server.error();
  }
  process_ = *std::move(server);

  const std::string connection_string =
      "user=lab dbname=postgres host=" + socket_directory.string();
  const Instant deadline = read_clock() + kTimeout;
  while (PQping(connection_string.c_str()) != PQPING_OK) {
    if (!process_.is_running() || read_clock() > deadline) {
      return Error{ErrorCode::storage, "postgres did not start"};
    }
    std::this_thread::sleep_for(10ms);
  }
  return connection_string;
}

}  // namespace pullwire::lab
