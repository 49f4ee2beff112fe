#include "postgres_lexer.hpp"

#include <algorithm>
#include <cstdint>

namespace pullwire::postgres {
namespace {

constexpr std::size_t kNoEnd = std::string_view::npos;
constexpr std::string_view kWhitespace = " \t\n\v\f\r";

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

/// Whether a backslash escapes in a string without a prefix, as it does while the server has
/// `standard_conforming_strings` off.
enum class StringSyntax : std::uint8_t { standard, escapes };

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

/// `text` begins with E'. A string that follows on another line continues it, with its escapes.
std::size_t find_escape_string_end(std::string_view text) {
  for (std::size_t start = 1;;) {
    const std::size_t end = find_quote_end(text, start, true);
    start = text.find_first_not_of(kWhitespace, end);
    while (start != kNoEnd && text.substr(start).starts_with("--")) {
      start = text.find_first_not_of(kWhitespace, text.find_first_of("\r\n", start));
    }
    if (start == kNoEnd || text[start] != '\'' || text.find_first_of("\r\n", end) > start) {
      return end;
    }
  }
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
std::size_t get_token_size(std::string_view text, StringSyntax syntax) {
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
    return find_quote_end(text, 0, text[0] == '\'' && syntax == StringSyntax::escapes);
  }
  if (text.starts_with("E'") || text.starts_with("e'")) {
    return find_escape_string_end(text);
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

/// Returns the tokens of a text that are neither whitespace nor comments.
class TokenReader {
 public:
  TokenReader(std::string_view text, StringSyntax syntax) : text_(text), syntax_(syntax) {}

  /// Returns an empty token at the end of the text, and at a quote or a comment without an end.
  std::string_view take_token() {
    while (!text_.empty()) {
      const std::size_t size = get_token_size(text_, syntax_);
      if (size == kNoEnd) {
        break;
      }
      const std::string_view token = text_.substr(0, size);
      text_.remove_prefix(size);
      if (token.find_first_of(kWhitespace) != 0 && !token.starts_with("--") &&
          !token.starts_with("/*")) {
        return token;
      }
    }
    return {};
  }

  std::string_view get_remainder() const { return text_; }

 private:
  std::string_view text_;
  StringSyntax syntax_;
};

/// Whether each quote and comment has an end.
bool is_terminated(TokenReader reader) {
  while (!reader.take_token().empty()) {
  }
  return reader.get_remainder().empty();
}

/// `reader` is after `command`, the first token of a statement.
bool is_transaction_end(std::string_view command, TokenReader reader) {
  if (is_keyword(command, {"rollback"})) {
    // ROLLBACK [WORK | TRANSACTION] TO names a savepoint.
    const std::string_view token = reader.take_token();
    return !is_keyword(is_keyword(token, {"work", "transaction"}) ? reader.take_token() : token,
                       {"to"});
  }
  if (is_keyword(command, {"prepare"}) && is_keyword(reader.take_token(), {"transaction"})) {
    // A prepared statement may have the name `transaction`.
    const std::string_view token = reader.take_token();
    return token != "(" && !is_keyword(token, {"as"});
  }
  return is_keyword(command, {"commit", "end", "abort"});
}

/// `reader` is after `command`, the first token of a statement.
bool creates_routine(std::string_view command, TokenReader reader) {
  if (!is_keyword(command, {"create"})) {
    return false;
  }
  std::string_view token = reader.take_token();
  while (is_keyword(token, {"or", "replace"})) {
    token = reader.take_token();
  }
  return is_keyword(token, {"function", "procedure"});
}

bool reads_transaction_end(TokenReader reader) {
  // The body of CREATE FUNCTION ... BEGIN ATOMIC has statements, and END closes it.
  bool is_in_body = false;
  for (std::string_view command; !(command = reader.take_token()).empty();) {
    if (is_in_body && is_keyword(command, {"end"})) {
      is_in_body = false;
    } else if (is_transaction_end(command, reader)) {
      return true;
    }
    if (command != ";" && reader.get_remainder().find(';') == std::string_view::npos) {
      return false;
    }
    const bool may_have_body = creates_routine(command, reader);
    int depth = 0;
    for (std::string_view token = command; !token.empty() && token != ";";) {
      const bool follows_begin = is_keyword(token, {"begin"});
      token = reader.take_token();
      depth += static_cast<int>(token == "(") - static_cast<int>(token == ")");
      if (may_have_body && depth == 0 && follows_begin && is_keyword(token, {"atomic"})) {
        is_in_body = true;
        break;
      }
    }
  }
  return false;
}

}  // namespace

std::optional<std::vector<std::string_view>> split_tokens(std::string_view text) {
  std::vector<std::string_view> tokens;
  while (!text.empty()) {
    const std::size_t size = get_token_size(text, StringSyntax::standard);
    if (size == kNoEnd) {
      return std::nullopt;
    }
    tokens.push_back(text.substr(0, size));
    text.remove_prefix(size);
  }
  return tokens;
}

bool is_parameter(std::string_view token) {
  return token.size() >= 2 && token[0] == '$' && is_digit(token[1]);
}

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

bool has_transaction_end(std::string_view text) {
  const TokenReader standard(text, StringSyntax::standard);
  if (text.find('\\') == std::string_view::npos) {
    return reads_transaction_end(standard);
  }
  // The session's syntax is unknown, so each one counts in which the text can be valid.
  const TokenReader escapes(text, StringSyntax::escapes);
  return (reads_transaction_end(standard) &&
          (is_terminated(standard) || !is_terminated(escapes))) ||
         (reads_transaction_end(escapes) && is_terminated(escapes));
}

}  // namespace pullwire::postgres
