// Connects to the first writable host of a PostgreSQL connection string.
#pragma once

#include <libpq-fe.h>

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "pullwire/types.hpp"

namespace pullwire::postgres {

using ConnectionHandle = std::unique_ptr<PGconn, decltype(&PQfinish)>;

/// Keeps the first line of `message`; later ones may quote a row's data.
Error make_postgres_error(std::string_view message, ErrorCode code = ErrorCode::storage);

/// libpq tries hosts one after another, so that a silent one delays each connection by
/// `connect_timeout`. This class starts with the host that answered last, and overlaps the
/// attempts. Thread-safe.
class Connector {
 public:
  explicit Connector(std::string connection_string);

  Result<ConnectionHandle> open_connection();

 private:
  /// Empty fields leave the choice to the connection string and to libpq.
  struct Host {
    std::string name;
    std::string address;
    std::string port;
  };

  ConnectionHandle start_connection(const Host& host) const;

  std::string connection_string_;
  std::vector<Host> hosts_;
  Duration connect_timeout_ = std::chrono::seconds(5);
  std::atomic<std::size_t> last_host_index_ = 0;
};

}  // namespace pullwire::postgres
