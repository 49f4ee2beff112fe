// One PostgreSQL server of a run.
#pragma once

#include "lab/run/child_process.hpp"
#include "lab/run/scratch_directory.hpp"

namespace pullwire::lab {

/// Returns the libpq connection string of the servers at `ports`, which are tried in that order.
std::string make_connection_string(const std::filesystem::path& socket_directory,
                                   const std::vector<std::uint16_t>& ports);

/// Listens only on a Unix socket, and syncs each commit. Its data is removed with it.
///
/// The server has its own PID and IPC namespaces. When the postmaster dies, the kernel therefore
/// ends every other process, stopped or not, and frees the shared memory.
class PostgresServer {
 public:
  PostgresServer(ProcessEnvironment environment, std::filesystem::path socket_directory,
                 std::uint16_t port);
  PostgresServer(const PostgresServer&) = delete;
  PostgresServer& operator=(const PostgresServer&) = delete;
  ~PostgresServer();

  /// Call one of these two, once. The data directory is created in `data_parent`.
  Status create_primary(const std::filesystem::path& data_parent);
  /// `primary` has not been started yet.
  Status create_replica(const std::filesystem::path& data_parent, const PostgresServer& primary);
  /// Takes effect at the next start.
  void add_setting(std::string_view name, std::string_view value);

  /// Waits until a killed server has ended, and returns before the new one accepts connections.
  Status start_process();
  bool is_running() { return process_.is_running(); }
  /// Sends SIGSTOP, SIGCONT or SIGKILL to every process of the server.
  Status send_signal(int signal_number) const;
  /// Runs `statement` on a new connection, and returns the first column of its first row.
  /// The server must not be stopped.
  Result<std::string> query_value(const std::string& statement) const;

 private:
  ProcessEnvironment environment_;
  std::filesystem::path socket_directory_;
  std::uint16_t port_;
  std::vector<std::string> settings_;
  ScratchDirectory data_directory_;
  /// `unshare`, whose only child is the postmaster.
  ChildProcess process_;
};

}  // namespace pullwire::lab
