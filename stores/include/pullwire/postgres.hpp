// Receipts in the application's PostgreSQL database. Link pullwire::postgres.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "pullwire/consumer.hpp"
#include "pullwire/transaction.hpp"

struct pg_conn;

namespace pullwire::postgres {

struct StoreOptions {
  /// A libpq connection string or URI. Of several hosts or addresses, the first that proves
  /// writable is used.
  std::string connection_string;
  /// A statement with no reply after this long fails, and its connection is replaced.
  Duration statement_timeout = std::chrono::seconds(10);
  /// A takeover terminates the server processes that hold its locks and have waited this long for
  /// their client, whose statement is 20 times as old, or whose transaction is 150 times as old.
  /// This needs the same database role, or membership of `pg_signal_backend`.
  Duration takeover_timeout = std::chrono::milliseconds(200);
};

/// Connects, and creates the `pullwire_*` tables and functions unless they exist. The store has its
/// own connections, and replaces broken ones. Any number of receivers may share the database.
/// Fails with `store_mismatch` if the database is a copy of a store, until `promote_store`.
PULLWIRE_API Result<std::shared_ptr<ReceiptStore>> open_receipt_store(const StoreOptions& options);

/// As `open_receipt_store`, but neither creates nor upgrades the tables. For an operator's tool;
/// see pullwire/fleet.hpp.
PULLWIRE_API Result<std::shared_ptr<ReceiptStore>> open_existing_store(const StoreOptions& options);

/// Opens the receipt store, and a receiver whose messages are applied to the same database.
/// `statement_timeout` also holds for the statements of `options.apply`.
PULLWIRE_API Result<Consumer> open_consumer(const StoreOptions& store_options,
                                            ConsumerOptions options);

/// Makes a copy of a store usable in place of its original, after a restore into another database,
/// `pg_upgrade` or a cutover by logical replication. Make the original unreachable first: this call
/// does not disable it. Running receivers then continue by themselves. In a store that is no copy,
/// it only confirms that a restore has ended. Returns the store's id, which stays the same.
PULLWIRE_API Result<UniqueId> promote_store(const StoreOptions& options);

/// Checks the ownership and writes the receipt of each of `claims` in three round trips, and
/// returns one result for each. `connection` is the application's, inside a transaction. For that
/// transaction it turns `synchronous_commit` on if it is off or local, and sets the server's TCP
/// timeouts to 10 s. After an error, roll back; if that fails or `timeout` expired, reset the
/// connection.
PULLWIRE_API Result<std::vector<ClaimResult>> claim_receipts(
    pg_conn* connection, std::span<const ReceiptClaim> claims,
    Duration timeout = std::chrono::seconds(10));

}  // namespace pullwire::postgres
