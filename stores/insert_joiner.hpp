// Joins the rows of `Transaction::insert_row` into statements with array parameters.
#pragma once

#include "insert_statement.hpp"
#include "sql_connection.hpp"

namespace pullwire::sql {

/// Joins consecutive rows that have the same text. It reorders none, since a default or a trigger
/// may depend on the rows of another table. Not thread-safe.
class InsertJoiner {
 public:
  explicit InsertJoiner(std::function<void(Statement)> queue_statement)
      : queue_statement_(std::move(queue_statement)) {}

  /// A statement that cannot be joined is passed on as it is, after the collected rows.
  void add_row(std::string_view text, Row parameters);
  /// Passes on the collected rows. Call it before any other statement is queued.
  void flush_rows();

 private:
  bool can_join_row(const Row& row) const;

  std::function<void(Statement)> queue_statement_;
  /// The text of the latest row, and its statement if it can be joined.
  std::string text_;
  std::optional<InsertStatement> statement_;
  std::vector<Row> rows_;
  /// For each parameter, the index of its alternative in Value. It is 0 while all are NULL.
  std::vector<std::size_t> types_;
  std::size_t byte_count_ = 0;
};

}  // namespace pullwire::sql
