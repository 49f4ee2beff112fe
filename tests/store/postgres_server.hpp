// A PostgreSQL server for one test.
#pragma once

#include <optional>
#include <string>

#include "tests/store/child_process.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {

/// Returns the arguments of a ChildProcess that runs as the server's user.
std::vector<std::string> make_server_command(std::vector<std::string> arguments);

/// Listens on a Unix socket in its temporary directory. Methods throw on failure.
class PostgresServer {
 public:
  PostgresServer();
  PostgresServer(const PostgresServer&) = delete;
  PostgresServer& operator=(const PostgresServer&) = delete;
  ~PostgresServer() { crash_server(); }

  std::string get_connection_string() const;
  /// Has the socket. The server's user may write to it.
  std::filesystem::path get_directory() const { return directory_.get_path(); }
  /// Returns when the server accepts connections. With `listen_address`, it also listens on TCP.
  void start_server(const std::string& listen_address = "");
  /// Signals only the process that accepts logins.
  void send_signal(int signal_number) const { server_->send_signal(signal_number); }
  /// Ends the server without a checkpoint.
  void crash_server();
  /// Ends it with a checkpoint.
  void stop_server();
  /// Starts PgBouncer in front of it, and returns that connection string. `settings` are further
  /// lines of its configuration.
  std::string start_pooler(const std::string& pool_mode = "session",
                           const std::string& settings = "");
  /// Sets synchronous_standby_names. Unless `names` is empty, it returns when commits wait for
  /// them.
  void set_standby_names(const std::string& names) const;

 private:
  TemporaryDirectory directory_;
  std::optional<ChildProcess> server_;
  std::optional<ChildProcess> pooler_;
};

}  // namespace pullwire
