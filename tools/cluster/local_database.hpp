// The PostgreSQL server of `pullwire cluster`.
#pragma once

#include <filesystem>

#include "base/address.hpp"
#include "process/child_process.hpp"

namespace pullwire::tool {

/// A server with the database "ledger", which admits one role by a random password over TCP.
/// It never outlives this process. Failures throw.
class LocalDatabase {
 public:
  /// Creates the database below `directory` unless it exists, and returns once the server accepts
  /// connections. An empty `program_directory` selects Debian's latest PostgreSQL.
  LocalDatabase(const std::filesystem::path& directory,
                const std::filesystem::path& program_directory, const Address& address,
                std::uint32_t max_connection_count);
  LocalDatabase(const LocalDatabase&) = delete;
  LocalDatabase& operator=(const LocalDatabase&) = delete;
  /// Shuts the server down, and waits for that.
  ~LocalDatabase();

  /// Returns the libpq URI, with the password.
  const std::string& get_uri() const { return uri_; }
  /// Throws, with the end of the server's log, if the server has ended.
  void check_running();

 private:
  void create_data_directory(const std::filesystem::path& path, const std::string& password) const;
  ChildProcess start_program(const std::string& program, const std::filesystem::path& data_path,
                             std::vector<std::string> arguments, std::string_view input = {}) const;
  void check_exit(const std::string& program, ChildProcess& process) const;

  std::filesystem::path program_directory_;
  std::filesystem::path log_path_;
  std::string uri_;
  ChildProcess server_;
};

}  // namespace pullwire::tool
