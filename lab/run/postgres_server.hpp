// The PostgreSQL server of one run.
#pragma once

#include "lab/run/child_process.hpp"
#include "lab/run/scratch_directory.hpp"

namespace pullwire::lab {

/// Listens only on a Unix socket, and syncs each commit. Its data is removed with it.
class PostgresServer {
 public:
  PostgresServer() = default;
  PostgresServer(const PostgresServer&) = delete;
  PostgresServer& operator=(const PostgresServer&) = delete;
  ~PostgresServer();

  /// Returns the connection string once the server accepts connections. Call it once.
  Result<std::string> start_server(const ProcessEnvironment& environment,
                                   const std::filesystem::path& data_parent,
                                   const std::filesystem::path& socket_directory);

 private:
  ScratchDirectory data_directory_;
  ChildProcess process_;
};

}  // namespace pullwire::lab
