// Connects to the first writable host of a PostgreSQL connection string.
#pragma once

#include <libpq-fe.h>
#include <sys/types.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "postgres_errors.hpp"

namespace pullwire::postgres {

using ConnectionHandle = std::unique_ptr<PGconn, decltype(&PQfinish)>;

/// libpq tries hosts and their addresses one after another, so that a silent one delays each
/// connection by `connect_timeout`. This class starts with the one that answered last, and overlaps
/// the attempts. Only a query proves a host writable, since a pooler answers a login from its
/// cache. Thread-safe.
class Connector {
 public:
  struct Attempt;

  explicit Connector(std::string connection_string);
  Connector(const Connector&) = delete;
  Connector& operator=(const Connector&) = delete;
  ~Connector();

  /// Also continues the logins that an earlier call has left at its `connect_timeout`. A saturated
  /// server serves logins in order, so new ones alone would each time out in its queue.
  Result<ConnectionHandle> open_connection();

 private:
  std::vector<Attempt> take_late_attempts();
  /// Keeps those of `attempts` that a server has accepted.
  void keep_late_attempts(std::vector<Attempt> attempts);

  std::string connection_string_;
  std::atomic<std::size_t> last_host_index_ = 0;
  std::atomic<std::size_t> last_address_hash_ = 0;
  /// The child of a `fork` does not use the members below.
  const pid_t process_id_;
  /// Guards `late_attempts_`.
  std::mutex mutex_;
  std::unique_ptr<std::vector<Attempt>> late_attempts_;
};

}  // namespace pullwire::postgres
