// A PostgreSQL server for one test.
#pragma once

#include <optional>
#include <string>

#include "tests/store/child_process.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {

/// Listens only on a Unix socket in its temporary directory. Methods throw on failure.
class PostgresServer {
 public:
  PostgresServer();
  PostgresServer(const PostgresServer&) = delete;
  PostgresServer& operator=(const PostgresServer&) = delete;
  ~PostgresServer() { crash_server(); }

  std::string get_connection_string() const;
  /// Returns when the server accepts connections.
  void start_server();
  /// Ends the server without a checkpoint.
  void crash_server();

 private:
  TemporaryDirectory directory_;
  std::optional<ChildProcess> server_;
};

}  // namespace pullwire
