#include "postgres_driver_text.hpp"

#include <algorithm>
#include <charconv>

#include "postgres_errors.hpp"
#include "postgres_lexer.hpp"
#include "postgres_values.hpp"

namespace pullwire::postgres {
namespace {

constexpr std::size_t kTextIndex = 3;
/// By the index of the alternative in sql::Value. A text travels as its bytes.
constexpr std::array<const char*, 5> kTypeNames{"bytea", "int8", "float8", "bytea", "bytea"};

/// Appends the text format of a value that is not NULL. `hex_prefix` begins that of a BYTEA.
void append_value(const sql::Value& value, std::string_view hex_prefix, std::string& output) {
  const auto* blob = std::get_if<sql::Blob>(&value);
  if (const auto* bytes = blob != nullptr ? &blob->bytes : std::get_if<std::string>(&value)) {
    constexpr std::string_view kDigits = "0123456789abcdef";
    output += hex_prefix;
    for (const unsigned char byte : *bytes) {
      output += kDigits[byte >> 4U];
      output += kDigits[byte & 15U];
    }
    return;
  }
  std::array<char, 32> digits{};
  char* const end = digits.data() + digits.size();
  const auto* number = std::get_if<double>(&value);
  output.append(digits.data(),
                number != nullptr
                    ? std::to_chars(digits.data(), end, *number).ptr
                    : std::to_chars(digits.data(), end, std::get<std::int64_t>(value)).ptr);
}

/// Writes the text of a statement. It passes values as literals, or else as parameters.
class StatementWriter {
 public:
  /// `parameters` is null for literals.
  StatementWriter(std::string& output, std::vector<std::string>* parameters,
                  bool has_question_marks)
      : output_(output), parameters_(parameters), has_question_marks_(has_question_marks) {}

  Status write_statement(const sql::Statement& statement) {
    const auto tokens = split_tokens(statement.text);
    if (!tokens) {
      return make_postgres_error("a quote or a comment of a statement has no end");
    }
    const std::size_t scalar_count = statement.parameters.size();
    const std::size_t column_count = statement.batch.empty() ? 0 : statement.batch.front().size();
    for (const std::string_view token : *tokens) {
      if (!is_parameter(token)) {
        output_ += has_question_marks_ && token == "?" ? "??" : token;
        continue;
      }
      std::size_t number = 0;
      std::from_chars(token.data() + 1, token.data() + token.size(), number);
      if (number == 0 || number > scalar_count + column_count) {
        return make_postgres_error("a statement has no value for " + std::string(token));
      }
      if (number <= scalar_count) {
        write_scalar(statement.parameters[number - 1]);
      } else {
        write_array(statement.batch, number - 1 - scalar_count);
      }
    }
    // It ends a comment.
    output_ += '\n';
    return {};
  }

 private:
  void write_scalar(const sql::Value& value) {
    if (value.index() == 0) {
      output_ += "(NULL)";
      return;
    }
    std::string text;
    append_value(value, parameters_ != nullptr ? R"(\x)" : R"(\\x)", text);
    output_ += value.index() == kTextIndex ? "(convert_from(" : "(";
    write_cast(std::move(text), kTypeNames.at(value.index()));
    output_ += value.index() == kTextIndex ? ", 'UTF8'))" : ")";
  }

  void write_array(std::span<const sql::Row> batch, std::size_t column) {
    std::string text;
    for (const sql::Row& row : batch) {
      text += text.empty() ? '{' : ',';
      if (row[column].index() == 0) {
        text += "NULL";
      } else {
        append_value(row[column], parameters_ != nullptr ? R"(\\x)" : R"(\\\\x)", text);
      }
    }
    text += '}';
    const std::size_t type = find_column_type(batch, column);
    output_ += type == kTextIndex ? "(ARRAY(SELECT convert_from(unnest(" : "(";
    write_cast(std::move(text), std::string(kTypeNames.at(type)) + "[]");
    output_ += type == kTextIndex ? "), 'UTF8')))" : ")";
  }

  void write_cast(std::string text, const std::string& type_name) {
    if (parameters_ == nullptr) {
      output_.append("E'").append(text).append("'");
    } else {
      parameters_->push_back(std::move(text));
      output_ += has_question_marks_ ? "?" : "$" + std::to_string(parameters_->size());
      output_ += "::text";
    }
    output_.append("::").append(type_name);
  }

  std::string& output_;
  std::vector<std::string>* parameters_;
  bool has_question_marks_;
};

}  // namespace

Status append_to_script(const sql::Statement& statement, std::string& script) {
  script += script.empty() ? "" : ";";
  return StatementWriter(script, nullptr, false).write_statement(statement);
}

Result<DriverQuery> format_query(const sql::Statement& statement,
                                 pullwire_placeholder_style style) {
  DriverQuery query{"WITH pullwire_result AS MATERIALIZED ("};
  StatementWriter writer(query.text, &query.parameters,
                         style == PULLWIRE_PLACEHOLDER_QUESTION_MARK);
  if (const Status status = writer.write_statement(statement); !status) {
    return status.error();
  }
  query.text +=
      ") SELECT coalesce(string_agg(record_send(pullwire_result), ''), '') FROM pullwire_result";
  return query;
}

}  // namespace pullwire::postgres
