#include "insert_statement.hpp"

#include <algorithm>
#include <array>
#include <charconv>
#include <span>

namespace pullwire::sql {
namespace {

constexpr std::string_view kWhitespace = " \t\r\n";
/// Each of these begins a subquery, or is valid only in VALUES.
constexpr std::array<std::string_view, 4> kDeclinedKeywords{"select", "table", "values", "default"};
/// The names that may precede a parenthesis. Any other may be a function that depends on earlier
/// rows, as `currval` does.
constexpr std::array<std::string_view, 12> kRowIndependentNames{
    "cast",    "coalesce", "nullif",  "now",     "gen_random_uuid", "numeric",
    "decimal", "char",     "varchar", "varying", "timestamp",       "timestamptz"};

struct Token {
  bool is_name() const { return text[0] == '"' || (text[0] != '$' && is_word_character(text[0])); }
  bool is_parameter() const { return text[0] == '$'; }
  static bool is_word_character(char character) {
    return (character >= 'a' && character <= 'z') || (character >= '0' && character <= '9') ||
           character == '_' || character == '$' || static_cast<unsigned char>(character) >= 0x80;
  }

  /// In lower case.
  std::string_view text;
  std::size_t offset = 0;
};

std::string convert_to_lower_case(std::string_view text) {
  std::string result(text);
  for (char& character : result) {
    character =
        character >= 'A' && character <= 'Z' ? static_cast<char>(character - 'A' + 'a') : character;
  }
  return result;
}

/// A token is a word, a quoted text or one other character. A doubled quote gives two tokens.
/// Returns nothing for a text that InsertStatement::parse declines to scan.
std::optional<std::vector<Token>> split_tokens(std::string_view text) {
  if (text.find_first_of(std::string_view("\\\0", 2)) != std::string_view::npos) {
    return std::nullopt;
  }
  std::vector<Token> tokens;
  for (std::size_t offset = text.find_first_not_of(kWhitespace); offset != std::string_view::npos;
       offset = text.find_first_not_of(kWhitespace, offset + tokens.back().text.size())) {
    const std::string_view rest = text.substr(offset);
    std::size_t size = 1;
    if (rest[0] == '\'' || rest[0] == '"') {
      // This is 0 without a closing quote.
      size = rest.find(rest[0], 1) + 1;
    } else if (Token::is_word_character(rest[0])) {
      size = std::ranges::find_if_not(rest, Token::is_word_character) - rest.begin();
    }
    if (size == 0 || rest.starts_with("--") || rest.starts_with("/*")) {
      return std::nullopt;
    }
    tokens.push_back({rest.substr(0, size), offset});
  }
  return tokens;
}

/// Returns the n of the token $n, or 0 if it is a dollar quote.
std::size_t parse_parameter_number(std::string_view token) {
  std::size_t number = 0;
  const char* end = token.data() + token.size();
  return std::from_chars(token.data() + 1, end, number).ptr == end ? number : 0;
}

/// Reads a statement's tokens from the front.
class TokenReader {
 public:
  explicit TokenReader(std::span<const Token> tokens) : tokens_(tokens) {}

  std::span<const Token> get_remaining_tokens() const { return tokens_; }
  /// Returns null at the end.
  const Token* take_token() {
    const Token* token = tokens_.empty() ? nullptr : tokens_.data();
    tokens_ = tokens_.subspan(tokens_.empty() ? 0 : 1);
    return token;
  }
  /// Takes the next token only if it is `text`.
  const Token* take_token(std::string_view text) {
    return !tokens_.empty() && tokens_.front().text == text ? take_token() : nullptr;
  }
  /// Takes names with `separator` between them. Returns the last one, or null after an error.
  const Token* take_names(std::string_view separator) {
    const Token* name = take_token();
    while (name != nullptr && name->is_name() && take_token(separator) != nullptr) {
      name = take_token();
    }
    return name != nullptr && name->is_name() ? name : nullptr;
  }

 private:
  std::span<const Token> tokens_;
};

/// Returns whether the comma at `index` separates the fields of a row constructor without ROW. Only
/// VALUES converts one to the composite type of its column.
bool is_in_row_constructor(std::span<const Token> tokens, std::size_t index) {
  for (int depth = 1; depth != 0;) {
    const std::string_view text = tokens[--index].text;
    depth += static_cast<int>(text == ")" || text == "]");
    depth -= static_cast<int>(text == "(" || text == "[");
  }
  return tokens[index].text == "(" && !tokens[index - 1].is_name();
}

/// Returns whether the token at `index` means the same in a joined statement. It is one of the
/// expressions, and `depth` counts the parentheses and brackets around it.
bool is_joinable_token(std::span<const Token> tokens, std::size_t index, int depth) {
  const auto has_text = [&](std::size_t other_index, std::string_view text) {
    return other_index < tokens.size() && tokens[other_index].text == text;
  };
  const Token& token = tokens[index];
  if (token.is_parameter()) {
    // In an array, a NULL has the type of the other rows' values. An operand must not depend on it.
    const bool is_whole_expression = depth == 1 &&
                                     (has_text(index - 1, "(") || has_text(index - 1, ",")) &&
                                     (has_text(index + 1, ")") || has_text(index + 1, ","));
    const bool is_cast = (has_text(index + 1, ":") && has_text(index + 2, ":")) ||
                         (has_text(index - 2, "cast") && has_text(index + 1, "as"));
    return parse_parameter_number(token.text) != 0 && (is_whole_expression || is_cast);
  }
  if (token.text == ",") {
    return depth == 1 || !is_in_row_constructor(tokens, index);
  }
  // `(argument).name` calls a function too.
  if (token.text == "." && (has_text(index - 1, ")") || has_text(index - 1, "]"))) {
    return false;
  }
  if (token.is_name() && has_text(index + 1, "(")) {
    return std::ranges::count(kRowIndependentNames, token.text) != 0 && !has_text(index - 1, ".");
  }
  return std::ranges::count(kDeclinedKeywords, token.text) == 0;
}

bool is_joinable_tail(std::span<const Token> tokens) {
  if (!tokens.empty() && tokens.back().text == ";") {
    tokens = tokens.first(tokens.size() - 1);
  }
  return tokens.empty() ||
         (tokens.size() >= 4 && tokens[0].text == "on" && tokens[1].text == "conflict" &&
          tokens[tokens.size() - 2].text == "do" && tokens.back().text == "nothing" &&
          std::ranges::none_of(tokens, &Token::is_parameter));
}

}  // namespace

std::optional<InsertStatement> InsertStatement::parse(std::string_view text) {
  const std::string lower_case_text = convert_to_lower_case(text);
  const std::vector<Token> tokens = split_tokens(lower_case_text).value_or(std::vector<Token>());
  TokenReader reader(tokens);
  if (reader.take_token("insert") == nullptr || reader.take_token("into") == nullptr) {
    return std::nullopt;
  }
  const Token* table = reader.take_names(".");
  const bool has_valid_columns =
      reader.take_token("(") == nullptr ||
      (reader.take_names(",") != nullptr && reader.take_token(")") != nullptr);
  const Token* keyword = reader.take_token("values");
  const Token* opening = reader.take_token("(");
  if (table == nullptr || !has_valid_columns || keyword == nullptr || opening == nullptr) {
    return std::nullopt;
  }

  InsertStatement statement;
  statement.head_ = text.substr(0, keyword->offset);
  statement.table_name_ =
      text.substr(tokens[2].offset, table->offset + table->text.size() - tokens[2].offset);
  std::size_t segment_offset = opening->offset + 1;
  for (int depth = 1; depth != 0;) {
    const Token* token = reader.take_token();
    if (token == nullptr ||
        !is_joinable_token(tokens, static_cast<std::size_t>(token - tokens.data()), depth)) {
      return std::nullopt;
    }
    depth += token->text == "(" || token->text == "[" ? 1 : 0;
    depth -= token->text == ")" || token->text == "]" ? 1 : 0;
    const std::size_t number = token->is_parameter() ? parse_parameter_number(token->text) : 0;
    if (number != 0 || depth == 0) {
      statement.expressions_.push_back(
          {std::string(text.substr(segment_offset, token->offset - segment_offset)), number});
      statement.parameter_count_ = std::max(statement.parameter_count_, number);
      segment_offset = token->offset + token->text.size();
    }
  }
  statement.tail_ = text.substr(segment_offset);
  return is_joinable_tail(reader.get_remaining_tokens()) ? std::optional(std::move(statement))
                                                         : std::nullopt;
}

std::string InsertStatement::format_array_statement(const std::vector<bool>& has_values) const {
  std::string text = head_ + " SELECT ";
  for (const auto& [segment_text, number] : expressions_) {
    text += segment_text;
    if (number != 0) {
      text += has_values[number - 1] ? " pullwire_" + std::to_string(number) + ' ' : " NULL ";
    }
  }
  // In a FROM clause, `unnest` would first copy each array into a temporary store.
  text += " FROM (SELECT";
  std::size_t array_count = 0;
  for (std::size_t index = 0; index < has_values.size(); ++index) {
    if (has_values[index]) {
      text += array_count++ == 0 ? "" : ",";
      text += " pg_catalog.unnest($" + std::to_string(array_count) + ") AS pullwire_" +
              std::to_string(index + 1);
    }
  }
  return text + ") AS pullwire_values " + tail_;
}

}  // namespace pullwire::sql
