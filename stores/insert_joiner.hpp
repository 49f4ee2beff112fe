// Joins the rows of `Transaction::insert_row` into statements with array parameters.
#pragma once

#include <set>

#include "insert_statement.hpp"
#include "sql_connection.hpp"

namespace pullwire::sql {

/// Joins consecutive rows that have the same text. It reorders none, since a default or a trigger
/// may depend on the rows of another table. Not thread-safe.
class InsertJoiner {
 public:
  /// `is_probe_refused` is `Connection::has_refused_probe`.
  InsertJoiner(std::function<void(Statement)> queue_statement,
               std::function<bool(const std::string&)> is_probe_refused)
      : queue_statement_(std::move(queue_statement)),
        is_probe_refused_(std::move(is_probe_refused)) {}

  /// A statement that cannot be joined is passed on as it is, after the collected rows.
  void add_row(std::string_view text, Row parameters);
  /// Passes on the collected rows. Call it before any other statement is queued.
  void flush_rows();
  /// Whether the transaction has failed because rows were joined for a table with a rule. The next
  /// transaction of its connection does not join them.
  bool has_met_rule() const;

 private:
  bool can_join_row(const Row& row) const;
  void queue_rows();

  std::function<void(Statement)> queue_statement_;
  std::function<bool(const std::string&)> is_probe_refused_;
  std::set<std::string> queued_probes_;
  /// Those since the latest other statement, which may have changed `search_path`. A probe locks
  /// its table, so no other transaction can add a rule.
  std::set<std::string> valid_probes_;
  /// The text of the latest row, and its statement if it can be joined.
  std::string text_;
  std::optional<InsertStatement> statement_;
  std::vector<Row> rows_;
  /// For each parameter, the index of its alternative in Value. It is 0 while all are NULL.
  std::vector<std::size_t> types_;
  std::size_t byte_count_ = 0;
};

}  // namespace pullwire::sql
