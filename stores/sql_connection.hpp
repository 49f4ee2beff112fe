// What the SQL receipt store needs from a database.
#pragma once

#include <span>
#include <string>
#include <variant>
#include <vector>

#include "pullwire/types.hpp"

namespace pullwire::sql {

struct Blob {
  std::string bytes;
};

/// NULL, BIGINT, TEXT or BYTEA.
using Value = std::variant<std::monostate, std::int64_t, std::string, Blob>;
using Row = std::vector<Value>;

struct Statement {
  /// A static string that refers to `parameters` as $1, $2 and so on.
  const char* text;
  std::vector<Value> parameters;
  /// Whether to end other transactions that delay this one for too long, where that is possible.
  bool preempts_blockers = false;
};

struct StatementResult {
  std::vector<Row> rows;
  /// Meaningful for an INSERT, UPDATE or DELETE.
  std::int64_t changed_row_count = 0;
};

/// Not thread-safe.
class Connection {
 public:
  virtual ~Connection() = default;
  /// Runs `statements` in order, and stops at the first error.
  virtual Result<std::vector<StatementResult>> execute_statements(
      std::span<const Statement> statements) = 0;
};

/// The statements that differ between databases.
struct Dialect {
  /// Begins a transaction in which each statement sees everything committed before it.
  const char* begin_write;
  /// Serialises concurrent schema creation.
  const char* lock_schema;
  /// Returns the epoch of sender $1, and keeps it from changing until the transaction ends.
  const char* lock_epoch;
};

}  // namespace pullwire::sql
