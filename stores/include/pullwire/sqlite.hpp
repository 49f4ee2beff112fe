// Receipts in the application's SQLite database. Link pullwire::sqlite.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "pullwire/consumer.hpp"
#include "pullwire/transaction.hpp"

struct sqlite3;

namespace pullwire::sqlite {

inline constexpr Duration kDefaultBusyTimeout = std::chrono::seconds(5);

/// Opens or creates the database at `path` in WAL mode and creates the `pullwire_*` tables.
/// The store has its own connections, which wait up to `busy_timeout` for the write lock.
/// Receivers on one machine may share the database.
PULLWIRE_API Result<std::shared_ptr<ReceiptStore>> open_receipt_store(
    const std::filesystem::path& path, Duration busy_timeout = kDefaultBusyTimeout);

/// As `open_receipt_store`, but creates nothing. For an operator's tool; see pullwire/fleet.hpp.
PULLWIRE_API Result<std::shared_ptr<ReceiptStore>> open_existing_store(
    const std::filesystem::path& path, Duration busy_timeout = kDefaultBusyTimeout);

/// Opens the receipt store at `path`, and a receiver whose messages are applied to that database.
PULLWIRE_API Result<Consumer> open_consumer(const std::filesystem::path& path,
                                            ConsumerOptions options,
                                            Duration busy_timeout = kDefaultBusyTimeout);

/// Checks the ownership and writes the receipt of each of `claims`, and returns one result for
/// each. `database` is the application's connection, inside `BEGIN IMMEDIATE`, with `PRAGMA
/// synchronous` at FULL or above. After an error, roll back.
PULLWIRE_API Result<std::vector<ClaimResult>> claim_receipts(sqlite3* database,
                                                             std::span<const ReceiptClaim> claims);

}  // namespace pullwire::sqlite
