// Tells which of PostgreSQL's errors a message's values can cause.
#pragma once

#include <optional>
#include <string_view>

#include "postgres_connect.hpp"
#include "sql_connection.hpp"

namespace pullwire::postgres {

/// Returns an empty text for a field that `result` lacks.
std::string_view get_error_field(const PGresult* result, int field);
bool is_disk_error(const PGresult* result);
/// The code is `invalid_argument` if the values of a statement can cause the error.
Error convert_error(const PGresult* result);

/// A query that returns a row if the session has drawn a value from a sequence that explains an
/// error. The row has NULL if that cause is only possible. The query fails if the session has drawn
/// no value, or may not read it.
struct SequenceCheck {
  /// `state` is the SQLSTATE if `statement` has failed.
  sql::SequenceFault interpret_result(const Result<std::vector<sql::Row>>& rows,
                                      std::string_view state) const;

  sql::Statement statement;
  /// Whether every value of the sequence would explain the error.
  bool is_any_value_at_fault = false;
  /// Of the repeated key. The server names it only to a role that may read its columns.
  std::optional<std::size_t> key_hash;
};

/// Returns nothing if no sequence can cause the error of `result`.
std::optional<SequenceCheck> make_sequence_check(const PGresult* result);

}  // namespace pullwire::postgres
