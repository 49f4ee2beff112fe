// Connects to the first writable host of a PostgreSQL connection string.
#pragma once

#include <libpq-fe.h>

#include <atomic>
#include <memory>
#include <string>

#include "postgres_errors.hpp"

namespace pullwire::postgres {

using ConnectionHandle = std::unique_ptr<PGconn, decltype(&PQfinish)>;

/// libpq tries hosts and their addresses one after another, so that a silent one delays each
/// connection by `connect_timeout`. This class starts with the one that answered last, and overlaps
/// the attempts. Only a query proves a host writable, since a pooler answers a login from its
/// cache. Thread-safe.
class Connector {
 public:
  explicit Connector(std::string connection_string)
      : connection_string_(std::move(connection_string)) {}

  Result<ConnectionHandle> open_connection();

 private:
  std::string connection_string_;
  std::atomic<std::size_t> last_host_index_ = 0;
  std::atomic<std::size_t> last_address_hash_ = 0;
};

}  // namespace pullwire::postgres
