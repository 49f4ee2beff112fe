// A receipt store in SQL, for any database: its schema and its connections.
#pragma once

#include <memory>

#include "sql_connection.hpp"

namespace pullwire::sql {

/// Creates the tables if needed. The store keeps one connection for each concurrent caller.
Result<std::shared_ptr<ReceiptStore>> open_receipt_store(Database database);

/// Opens the store, runs `options.schema`, opens the receiver and starts the threads.
Result<Consumer> open_consumer(const Database& database, ConsumerOptions options);

}  // namespace pullwire::sql
