// Creates the tables of a SQL receipt store, and reads its identity.
#pragma once

#include "sql_connection.hpp"

namespace pullwire::sql {

/// The row of pullwire_store.
struct StoreRow {
  UniqueId id;
  bool has_legacy_tables = false;
};

/// Runs `statements`, then reads pullwire_store.
Result<StoreRow> read_store_row(Connection& connection, std::vector<Statement> statements);

/// Creates whatever is missing.
Result<StoreRow> create_tables(const Dialect& dialect, Connection& connection);

/// Runs `Dialect::create_restore_marker` in a store that has passed its verification.
Status create_restore_marker(const Dialect& dialect, Connection& connection);

}  // namespace pullwire::sql
