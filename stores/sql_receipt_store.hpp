// Receipts and fencing in SQL, for any database. docs/storage.md describes the tables.
#pragma once

#include <functional>
#include <memory>

#include "pullwire/transaction.hpp"
#include "sql_connection.hpp"

namespace pullwire::sql {

/// Called from several threads. Closing a connection rolls its transaction back.
using ConnectionFactory = std::function<Result<std::unique_ptr<Connection>>()>;

/// Creates the tables if needed. The store keeps one connection for each concurrent caller.
Result<std::shared_ptr<ReceiptStore>> open_receipt_store(const Dialect& dialect,
                                                         ConnectionFactory open_connection);

/// Runs `statements`, then writes the receipts, inside the open transaction of `connection`.
Result<std::vector<ClaimResult>> claim_receipts(const Dialect& dialect, Connection& connection,
                                                std::vector<Statement> statements,
                                                std::span<const ReceiptClaim> claims);

}  // namespace pullwire::sql
