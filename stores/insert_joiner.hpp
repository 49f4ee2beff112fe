// Joins the rows of `Transaction::insert_row` into statements with array parameters.
#pragma once

#include <set>

#include "insert_statement.hpp"
#include "sql_connection.hpp"

namespace pullwire::sql {

/// Joins consecutive rows that have the same text. It reorders none, since a default may depend on
/// the rows of another table. A *probe* follows the rows of each table, and fails the transaction
/// unless joining them is equivalent. Not thread-safe.
class InsertJoiner {
 public:
  /// `find_probe` is `Connection::find_table_probe`. Without `may_join`, it only adds the probes.
  InsertJoiner(std::function<void(Statement)> queue_statement,
               std::function<const std::string*(const std::string&)> find_probe, bool may_join)
      : queue_statement_(std::move(queue_statement)),
        find_probe_(std::move(find_probe)),
        may_join_(may_join) {}

  /// A statement that cannot be joined is passed on as it is, after the collected rows.
  void add_row(std::string_view text, Row parameters);
  /// Passes on the collected rows and their probes. Call it before any other statement is queued,
  /// which may change `search_path`.
  void flush_rows();
  /// Whether a probe has failed the transaction. The next one of its connection does not join the
  /// rows of that table.
  bool has_failed_probe() const;
  bool has_joined_rows() const { return has_joined_rows_; }
  /// Whether it has passed on a statement that no probe covers.
  bool has_unprobed_rows() const { return has_unprobed_rows_; }

 private:
  bool can_join_row(const Row& row) const;
  void queue_rows();

  std::function<void(Statement)> queue_statement_;
  std::function<const std::string*(const std::string&)> find_probe_;
  bool may_join_;
  bool has_joined_rows_ = false;
  bool has_unprobed_rows_ = false;
  std::set<std::string> probed_tables_;
  /// The probes that `flush_rows` passes on.
  std::set<std::string> due_probes_;
  /// The text of the latest row, and its statement if it can be joined.
  std::string text_;
  std::optional<InsertStatement> statement_;
  std::vector<Row> rows_;
  /// For each parameter, the index of its alternative in Value. It is 0 while all are NULL.
  std::vector<std::size_t> types_;
  std::size_t byte_count_ = 0;
};

}  // namespace pullwire::sql
