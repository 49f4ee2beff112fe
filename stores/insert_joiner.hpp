// Joins the rows of `Transaction::insert_row` into statements with array parameters.
#pragma once

#include "insert_statement.hpp"
#include "sql_connection.hpp"

namespace pullwire::sql {

/// Collects the rows of each table, and passes them on in the order in which the tables were first
/// used. That keeps a parent row ahead of its children. Not thread-safe.
class InsertJoiner {
 public:
  /// Without `may_reorder`, it joins only consecutive rows of one table.
  InsertJoiner(std::function<void(Statement)> queue_statement, bool may_reorder)
      : queue_statement_(std::move(queue_statement)), may_reorder_(may_reorder) {}

  /// A statement that cannot be joined is passed on as it is, after the collected rows.
  void add_row(std::string_view text, Row parameters);
  /// Passes on the collected rows. Call it before any other statement is queued.
  void flush_rows();

 private:
  /// The rows for one table, which all have the same text.
  struct Group {
    bool can_take(const Row& row) const;

    std::string text;
    InsertStatement statement;
    std::vector<Row> rows;
    /// For each parameter, the index of its alternative in Value. It is 0 while all are NULL.
    std::vector<std::size_t> types;
    std::size_t bytes = 0;
  };

  /// Returns the group for `text`, or null if `text` cannot be joined.
  Group* access_group(std::string_view text);
  void flush_group(Group& group);

  std::function<void(Statement)> queue_statement_;
  bool may_reorder_;
  std::vector<Group> groups_;
  /// The latest text that could not be joined, which need not be parsed again.
  std::string declined_text_;
};

}  // namespace pullwire::sql
