#include "sql_store_schema.hpp"

#include <sys/random.h>
#include <unistd.h>

#include <utility>

#include "sql_transaction.hpp"

namespace pullwire::sql {
namespace {

/// A database with the tables of version 1 keeps an odd number, because each sender name is
/// migrated at its first attach. `Dialect::create_tables` may raise 1 to 3, and 2 to 4.
constexpr std::int64_t kInitialSchemaVersion = 2;
constexpr std::int64_t kMaxSchemaVersion = 4;

constexpr const char* kCreateStoreTable = R"(
  CREATE TABLE IF NOT EXISTS pullwire_store (
    row_key BIGINT PRIMARY KEY CHECK (row_key = 1),
    schema_version BIGINT NOT NULL,
    store_id BYTEA NOT NULL))";
constexpr const char* kInsertStore =
    "INSERT INTO pullwire_store SELECT 1, $1, $2 WHERE NOT EXISTS (SELECT 1 FROM pullwire_store)";
constexpr const char* kSelectStore = "SELECT schema_version, store_id FROM pullwire_store";

void append_statements(std::span<const char* const> texts, std::vector<Statement>& statements) {
  for (const char* text : texts) {
    statements.push_back({text});
  }
}

}  // namespace

Result<StoreRow> read_store_row(Connection& connection, std::vector<Statement> statements) {
  statements.push_back({kSelectStore});
  const auto rows = connection.run_statements(statements, {});
  if (!rows) {
    return rows.error();
  }
  const auto* version = rows->empty() ? nullptr : std::get_if<std::int64_t>(&rows->front().at(0));
  if (version != nullptr && (*version < 1 || *version > kMaxSchemaVersion)) {
    return Error{ErrorCode::corrupt_storage,
                 "pullwire_store has schema_version " + std::to_string(*version) +
                     "; this build reads up to " + std::to_string(kMaxSchemaVersion)};
  }
  const auto id = version != nullptr ? decode_id(rows->front().at(1)) : std::nullopt;
  if (!id) {
    return Error{ErrorCode::corrupt_storage, "pullwire_store has no valid store_id"};
  }
  return StoreRow{*id, *version % 2 == 1};
}

Result<StoreRow> create_tables(const Dialect& dialect, Connection& connection) {
  UniqueId new_id;
  if (::getentropy(new_id.bytes.data(), new_id.bytes.size()) != 0) {
    return Error{ErrorCode::storage, "cannot draw a store_id: getentropy failed"};
  }
  auto store =
      read_store_row(connection, {{dialect.begin_write},
                                  {dialect.lock_schema},
                                  {dialect.select_store_schema},
                                  {kCreateStoreTable},
                                  {kInsertStore, {kInitialSchemaVersion, encode_id(new_id)}}});
  if (!store) {
    return store;
  }
  std::vector<Statement> statements;
  append_statements(dialect.create_tables, statements);
  if (store->has_legacy_tables) {
    append_statements(dialect.guard_legacy_tables, statements);
  }
  statements.push_back({dialect.verify_schema});
  append_commit(dialect, statements);
  return read_store_row(connection, std::move(statements));
}

Status create_restore_marker(const Dialect& dialect, Connection& connection) {
  if (dialect.create_restore_marker == nullptr) {
    return {};
  }
  std::vector<Statement> statements{
      {dialect.begin_write}, {dialect.verify_schema}, {dialect.create_restore_marker}};
  append_commit(dialect, statements);
  const auto rows = connection.run_statements(statements, {});
  return rows ? Status() : rows.error();
}

}  // namespace pullwire::sql
