#include "tests/store/postgres_server.hpp"

#include <libpq-fe.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <memory>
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

using ConnectionHandle = std::unique_ptr<PGconn, decltype(&PQfinish)>;

/// Returns whether `text` has returned a row.
bool run_query(const ConnectionHandle& connection, const std::string& text) {
  const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQexec(connection.get(), text.c_str()),
                                                             PQclear);
  const ExecStatusType status = PQresultStatus(result.get());
  if (status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK) {
    throw std::runtime_error(text + ": " + PQerrorMessage(connection.get()));
  }
  return PQntuples(result.get()) > 0;
}

void reload_standby_names(const ConnectionHandle& connection, const std::string& names) {
  run_query(connection, "ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
  run_query(connection, "SELECT pg_reload_conf()");
  while (!run_query(
      connection, "SELECT WHERE current_setting('synchronous_standby_names') = '" + names + "'")) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

/// Returns whether a commit in a new session waits for a replica.
bool probe_replica_wait(const ConnectionHandle& connection, const std::string& connection_string) {
  const ConnectionHandle probe(PQconnectdb(connection_string.c_str()), PQfinish);
  run_query(probe, "SET synchronous_commit = on");
  PQsendQuery(probe.get(), "SELECT pg_logical_emit_message(true, 'probe', '')");
  const std::string termination =
      "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity "
      "WHERE wait_event = 'SyncRep' AND pid = " +
      std::to_string(PQbackendPID(probe.get()));
  while (PQconsumeInput(probe.get()) == 1 && PQisBusy(probe.get()) == 1) {
    if (run_query(connection, termination)) {
      return true;
    }
  }
  return false;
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

std::string PostgresServer::start_pooler(const std::string& pool_mode,
                                         const std::string& settings) {
  std::ofstream(get_directory() / "pgbouncer.ini")
      << "[databases]\npostgres = " << get_connection_string()
      << "\n[pgbouncer]\nunix_socket_dir = " << get_directory().string()
      << "\nlisten_port = 6432\nauth_type = any\nserver_login_retry = 0\npool_mode = " << pool_mode
      << "\n"
      << settings << "\n";
  pooler_.emplace(make_server_command({PGBOUNCER_PROGRAM, "--quiet", "pgbouncer.ini"}),
                  get_directory() / "output");
  std::string pooled = get_connection_string() + " port=6432";
  wait_until_ready(*pooler_, pooled);
  return pooled;
}

void PostgresServer::set_standby_names(const std::string& names) const {
  const ConnectionHandle connection(PQconnectdb(get_connection_string().c_str()), PQfinish);
  // The checkpointer makes commits wait some time after a reload, which only a commit can show.
  if (!names.empty()) {
    reload_standby_names(connection, "absent");
    while (!probe_replica_wait(connection, get_connection_string())) {
    }
  }
  reload_standby_names(connection, names);
  // The server accepts a connection only after it has passed the reload on to all processes.
  PQping(get_connection_string().c_str());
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
