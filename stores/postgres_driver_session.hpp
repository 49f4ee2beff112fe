// Calls the callbacks of a pullwire_sql_driver, and never waits for one without a timeout.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "postgres_errors.hpp"
#include "pullwire/sql_driver.h"
#include "sql_connection.hpp"

namespace pullwire::postgres {

/// The arguments of `pullwire_sql_call_set_session`.
struct SessionDescription {
  std::optional<std::int64_t> process_id;
  bool needs_deallocation = false;
};

}  // namespace pullwire::postgres

// NOLINTNEXTLINE(readability-identifier-naming): the C header names this type.
struct pullwire_sql_call {
  std::optional<std::string> result;
  std::optional<pullwire::postgres::ErrorReport> error;
  std::vector<pullwire::postgres::ErrorReport> warnings;
  pullwire::postgres::SessionDescription session;
};

namespace pullwire::postgres {

/// Its last copy calls `release`.
using SharedDriver = std::shared_ptr<const pullwire_sql_driver>;

/// One connection of the driver, and the thread that makes its calls. A call that hangs costs only
/// that thread. Not thread-safe.
class DriverSession {
 public:
  using Clock = std::chrono::steady_clock;
  /// Calls one callback, and returns its result. It may outlive `run_call`.
  using Request = std::function<int(const pullwire_sql_driver& driver, std::uint64_t connection,
                                    pullwire_sql_call* call)>;
  struct State;

  explicit DriverSession(std::shared_ptr<State> state) : state_(std::move(state)) {}
  DriverSession(DriverSession&&) = default;
  DriverSession& operator=(DriverSession&&) = delete;
  /// Lets the thread close the connection, and does not wait for that.
  ~DriverSession();

  /// The result has an error unless the callback has succeeded. Aborts the connection after the
  /// driver's `statement_timeout`, if `handle_wait` fails, or after an error without a
  /// SQLSTATE. `get_status` then has the cause.
  pullwire_sql_call run_call(Request request, const sql::WaitCallback& handle_wait);
  /// Returns the driver's number for the connection, which the application may use until the next
  /// call. The connection is aborted if that call does not come within `statement_timeout`.
  std::uint64_t lend_connection();
  /// Fails if the connection was aborted.
  Status get_status() const;
  const SessionDescription& get_description() const;

 private:
  std::shared_ptr<State> state_;
};

/// Opens sessions. A pool without a free connection blocks, whereas ConnectionPool expects a
/// refusal. So a caller may time out early, and a later caller gets its session. Thread-safe.
class DriverConnector {
 public:
  /// The timeouts of `driver` are not 0.
  explicit DriverConnector(SharedDriver driver) : driver_(std::move(driver)) {}
  DriverConnector(const DriverConnector&) = delete;
  DriverConnector& operator=(const DriverConnector&) = delete;
  /// Waits briefly for the sessions' threads, so that only a hung driver is released later.
  ~DriverConnector();

  const pullwire_sql_driver& get_driver() const { return *driver_; }
  /// Fails unless the pool provides `count` connections at once. Keeps them for `open_session`.
  Status reserve_sessions(std::size_t count);
  Result<DriverSession> open_session(sql::ConnectionPurpose purpose);

 private:
  using StatePointer = std::shared_ptr<DriverSession::State>;

  /// Returns a spare session, or starts one.
  Result<StatePointer> take_session();
  Duration get_open_timeout(const DriverSession::State& state, sql::ConnectionPurpose purpose);

  SharedDriver driver_;
  /// Guards the members below.
  std::mutex mutex_;
  /// All sessions whose threads may be running.
  std::vector<StatePointer> sessions_;
};

}  // namespace pullwire::postgres
