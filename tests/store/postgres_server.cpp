#include "tests/store/postgres_server.hpp"

#include <libpq-fe.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <stdexcept>
#include <thread>

namespace pullwire {
namespace {

/// The server refuses to run as root, so root runs it as the user "nobody".
constexpr uid_t kNobodyId = 65534;

void wait_until_ready(ChildProcess& process, const std::string& connection_string) {
  while (PQping(connection_string.c_str()) != PQPING_OK) {
    if (process.has_exited()) {
      throw std::runtime_error("the server for " + connection_string + " exited during startup");
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

}  // namespace

std::vector<std::string> make_server_command(std::vector<std::string> arguments) {
  arguments[0] = std::filesystem::path(POSTGRES_PROGRAM_DIRECTORY) / arguments[0];
  if (::geteuid() == 0) {
    const std::string id = std::to_string(kNobodyId);
    arguments.insert(arguments.begin(), {"--reuid", id, "--regid", id, "--clear-groups"});
  }
  return arguments;
}

PostgresServer::PostgresServer() {
  const std::filesystem::path& path = directory_.get_path();
  if (::geteuid() == 0 && ::chown(path.c_str(), kNobodyId, kNobodyId) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot chown " + path.string());
  }
  ChildProcess initdb(
      make_server_command({"initdb", "--pgdata=data", "--username=test", "--auth=trust",
                           "--encoding=UTF8", "--no-locale", "--no-sync"}),
      path / "output");
  if (initdb.wait_for_exit() != 0) {
    throw std::runtime_error("initdb failed: " + directory_.read_file("output"));
  }
  start_server();
}

std::string PostgresServer::get_connection_string() const {
  return "user=test dbname=postgres port=5432 host=" + directory_.get_path().string();
}

void PostgresServer::start_server(const std::string& listen_address) {
  // A crash of this server loses every commit that does not turn synchronous_commit on.
  server_.emplace(
      make_server_command({"postgres", "-D", "data", "-k", directory_.get_path(), "--port=5432",
                           "--listen_addresses=" + listen_address, "--log_min_messages=fatal",
                           "--fsync=off", "--synchronous_commit=off", "--wal_writer_delay=10s"}),
      directory_.get_path() / "output");
  wait_until_ready(*server_, get_connection_string());
}

std::string PostgresServer::start_pooler(const std::string& pool_mode) {
  std::ofstream(get_directory() / "pgbouncer.ini")
      << "[databases]\npostgres = " << get_connection_string()
      << "\n[pgbouncer]\nunix_socket_dir = " << get_directory().string()
      << "\nlisten_port = 6432\nauth_type = any\nserver_login_retry = 0\npool_mode = " << pool_mode
      << "\n";
  pooler_.emplace(make_server_command({PGBOUNCER_PROGRAM, "--quiet", "pgbouncer.ini"}),
                  get_directory() / "output");
  std::string pooled = get_connection_string() + " port=6432";
  wait_until_ready(*pooler_, pooled);
  return pooled;
}

void PostgresServer::stop_server() {
  server_->send_signal(SIGINT);
  server_->wait_for_exit();
}

void PostgresServer::crash_server() {
  server_->send_signal(SIGQUIT);
  server_->wait_for_exit();
}

}  // namespace pullwire
