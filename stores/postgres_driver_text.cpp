#include "postgres_driver_text.hpp"

#include <algorithm>
#include <charconv>

#include "postgres_errors.hpp"
#include "postgres_values.hpp"

namespace pullwire::postgres {
namespace {

constexpr std::size_t kNoEnd = std::string_view::npos;
constexpr std::size_t kTextIndex = 3;
/// By the index of the alternative in sql::Value. A text travels as its bytes.
constexpr std::array<const char*, 5> kTypeNames{"bytea", "int8", "float8", "bytea", "bytea"};

bool is_digit(char character) {
  return character >= '0' && character <= '9';
}

bool is_word_character(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         is_digit(character) || character == '_' || static_cast<unsigned char>(character) >= 0x80;
}

bool is_keyword(std::string_view token, std::initializer_list<std::string_view> keywords) {
  return std::ranges::any_of(keywords, [&](std::string_view keyword) {
    // Each keyword has only lower-case letters.
    return std::ranges::equal(token, keyword, {}, [](char character) { return character | 0x20; });
  });
}

/// `text` has a quote at `start`.
std::size_t find_quote_end(std::string_view text, std::size_t start, bool has_escapes) {
  for (std::size_t index = start + 1; index < text.size(); ++index) {
    const bool is_quote = text[index] == text[start];
    if (is_quote && !text.substr(index + 1).starts_with(text[start])) {
      return index + 1;
    }
    index += is_quote || (has_escapes && text[index] == '\\') ? 1 : 0;
  }
  return kNoEnd;
}

std::size_t find_comment_end(std::string_view text) {
  for (std::size_t index = 2, depth = 1; index < text.size(); ++index) {
    const std::string_view pair = text.substr(index, 2);
    if (pair == "/*" || pair == "*/") {
      depth = pair == "/*" ? depth + 1 : depth - 1;
      ++index;
    }
    if (depth == 0) {
      return index + 1;
    }
  }
  return kNoEnd;
}

/// Returns the size of the word, parameter, quoted text, comment or other character that `text`
/// begins with.
std::size_t get_token_size(std::string_view text) {
  const auto skip = [&](auto is_skipped) -> std::size_t {
    return std::find_if_not(text.begin() + 1, text.end(), is_skipped) - text.begin();
  };
  if (text.starts_with("--")) {
    return std::min(text.find_first_of("\r\n"), text.size());
  }
  if (text.starts_with("/*")) {
    return find_comment_end(text);
  }
  if (text[0] == '\'' || text[0] == '"') {
    return find_quote_end(text, 0, false);
  }
  if (text.starts_with("E'") || text.starts_with("e'")) {
    return find_quote_end(text, 1, true);
  }
  if (text[0] != '$') {
    return is_word_character(text[0]) ? skip([](char character) {
      return is_word_character(character) || character == '$';
    })
                                      : 1;
  }
  const std::size_t tag_size = skip(is_word_character);
  if (skip(is_digit) > 1 || !text.substr(tag_size).starts_with('$')) {
    return skip(is_digit);
  }
  const std::size_t end = text.find(text.substr(0, tag_size + 1), tag_size + 1);
  return end == kNoEnd ? kNoEnd : end + tag_size + 1;
}

/// Returns nothing if a quote or a comment has no end.
std::optional<std::vector<std::string_view>> split_tokens(std::string_view text) {
  std::vector<std::string_view> tokens;
  while (!text.empty()) {
    const std::size_t size = get_token_size(text);
    if (size == kNoEnd) {
      return std::nullopt;
    }
    tokens.push_back(text.substr(0, size));
    text.remove_prefix(size);
  }
  return tokens;
}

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
      if (token.size() < 2 || token[0] != '$' || !is_digit(token[1])) {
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

bool returns_rows(std::string_view text) {
  const auto tokens = split_tokens(text).value_or(std::vector<std::string_view>());
  bool has_with_clause = false;
  bool changes_rows = false;
  int depth = 0;
  for (const std::string_view token : tokens) {
    depth += static_cast<int>(token == "(") - static_cast<int>(token == ")");
    if (depth != 0 || !is_word_character(token[0])) {
      continue;
    }
    if (changes_rows ? is_keyword(token, {"returning"})
                     : is_keyword(token, {"select", "values", "table"})) {
      return true;
    }
    changes_rows = changes_rows || is_keyword(token, {"insert", "update", "delete", "merge"});
    has_with_clause = has_with_clause || is_keyword(token, {"with"});
    if (!changes_rows && !has_with_clause) {
      return false;
    }
  }
  return false;
}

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
