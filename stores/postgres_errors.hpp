// Tells which of PostgreSQL's errors a message's values can cause.
#pragma once

#include <optional>
#include <string_view>

#include "sql_connection.hpp"

namespace pullwire::postgres {

inline constexpr std::string_view kInFailedTransaction = "25P02";

/// An error or a warning. The fields that the server or the driver has not reported are empty.
struct ErrorReport {
  /// The SQLSTATE.
  std::string state;
  std::string message;
  std::string detail;
  std::string schema_name;
  std::string table_name;
  std::string constraint_name;
  std::string source_file;
  std::string source_function;
};

/// Keeps the first line of `message`; later ones may quote a row's data.
Error make_postgres_error(std::string_view message, ErrorCode code = ErrorCode::storage);
bool is_disk_error(const ErrorReport& report);
/// Whether `warning` voids the success of a COMMIT.
bool is_commit_warning(const ErrorReport& warning);
/// Other statements ignore such a warning. The ROLLBACK after a failed COMMIT gets one.
bool has_commit(std::span<const sql::Statement> statements);
/// Whether `convert_error` blames the database for the error, although a value can cause it too.
bool is_ambiguous_error(const ErrorReport& report);
/// Whether a query of postgres_write_checks.hpp has refused the transaction.
bool is_failed_check(const ErrorReport& report);
/// The code is `invalid_argument` if the values of a statement can cause the error.
Error convert_error(const ErrorReport& report);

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

/// Returns nothing if no sequence can cause the error of `report`.
std::optional<SequenceCheck> make_sequence_check(const ErrorReport& report);

}  // namespace pullwire::postgres
