// The entry point behind pullwire_postgres_open_driver_consumer.
#pragma once

#include "postgres_driver_session.hpp"

namespace pullwire::postgres {

/// Fills in the default timeouts. Throws std::invalid_argument, like the other conversions.
SharedDriver read_driver(const pullwire_sql_driver* driver);
/// The native handle of a transaction is a DriverConnection.
Result<Consumer> open_driver_consumer(SharedDriver driver, ConsumerOptions options);

}  // namespace pullwire::postgres
