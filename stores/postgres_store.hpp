// The entry points behind pullwire/sql_driver.h.
#pragma once

#include "postgres_driver_session.hpp"

namespace pullwire::postgres {

/// Fills in the default timeouts. Throws std::invalid_argument, like the other conversions.
SharedDriver read_driver(const pullwire_sql_driver* driver);
Result<std::shared_ptr<ReceiptStore>> open_driver_receipt_store(SharedDriver driver);
/// The native handle of a transaction is a DriverConnection.
Result<Consumer> open_driver_consumer(SharedDriver driver, ConsumerOptions options);

}  // namespace pullwire::postgres
