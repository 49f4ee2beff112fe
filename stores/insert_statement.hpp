// Rewrites an INSERT of one row so that PostgreSQL inserts the rows of several arrays.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace pullwire::sql {

/// `INSERT INTO table [(columns)] VALUES (expressions) [ON CONFLICT ... DO NOTHING]`.
class InsertStatement {
 public:
  /// Returns nothing for any other form, and for expressions that would change their meaning: those
  /// with a subquery, DEFAULT, a function call, a row constructor, or a parameter that is an
  /// operand without a cast. It also declines comments, backslashes and dollar quotes, whose ends
  /// only a full lexer could find.
  static std::optional<InsertStatement> parse(std::string_view text);

  /// Returns the highest n of the parameters $n.
  std::size_t get_parameter_count() const { return parameter_count_; }
  /// Returns the statement that takes an array for each parameter whose element of `has_values` is
  /// true, in that order, and NULL for the others. `has_values` covers `get_parameter_count`.
  std::string format_array_statement(const std::vector<bool>& has_values) const;
  /// Returns it as the statement spells it.
  const std::string& get_table_name() const { return table_name_; }

 private:
  struct Segment {
    std::string text;
    /// The n of the $n that follows the text; 0 for the last segment.
    std::size_t parameter_number = 0;
  };

  /// The text before VALUES, inside its parentheses, and after them.
  std::string head_;
  std::vector<Segment> expressions_;
  std::string tail_;
  std::string table_name_;
  std::size_t parameter_count_ = 0;
};

}  // namespace pullwire::sql
