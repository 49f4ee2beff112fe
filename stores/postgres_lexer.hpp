// Splits PostgreSQL's SQL into tokens, and classifies statements by their keywords.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

namespace pullwire::postgres {

/// A token is a word, a parameter, a quoted text, a comment or another character. Returns nothing
/// if a quote or a comment has no end.
std::optional<std::vector<std::string_view>> split_tokens(std::string_view text);

/// Whether `token` is $1, $2 and so on.
bool is_parameter(std::string_view token);

/// Whether `text` is a query, or changes rows and has a RETURNING clause.
bool returns_rows(std::string_view text);

/// Whether one of the statements in `text` ends the transaction block in which it runs, with
/// either value of `standard_conforming_strings`.
bool has_transaction_end(std::string_view text);

}  // namespace pullwire::postgres
