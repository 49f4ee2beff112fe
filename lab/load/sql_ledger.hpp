// The ledger table that the aggregators of a scenario with a SQL store write.
#pragma once

#include "lab/load/run_context.hpp"

namespace pullwire::lab {

/// The table has no key, so that it shows a message that was applied twice.
inline constexpr const char* kCreateLedger =
    "CREATE TABLE IF NOT EXISTS ledger (gateway BIGINT, aggregator BIGINT, message_index BIGINT, "
    "size BIGINT, digest BIGINT)";
inline constexpr const char* kInsertLedgerRow = "INSERT INTO ledger VALUES ($1, $2, $3, $4, $5)";

/// Returns the database file of `aggregator` for `store = "sqlite"`.
std::filesystem::path get_sqlite_path(const RunContext& context, std::uint32_t aggregator);

/// Reads the ledger of `aggregator` into a new file of `LedgerCount` records. With PostgreSQL, it
/// reads the first writable server.
Status record_ledger_rows(const RunContext& context, std::uint32_t aggregator);

/// Calls `record_ledger_rows` for every ledger of the run that `launch` describes.
Status record_all_ledger_rows(const CommonLaunch& launch);

}  // namespace pullwire::lab
