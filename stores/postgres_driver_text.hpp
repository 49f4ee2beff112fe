// Rewrites statements so that a driver needs no arrays, no types and no pipeline.
#pragma once

#include "pullwire/sql_driver.h"
#include "sql_connection.hpp"

namespace pullwire::postgres {

/// The arguments of `pullwire_sql_driver::query`. `decode_records` decodes its result.
struct DriverQuery {
  std::string text;
  std::vector<std::string> parameters;
};

/// Appends `statement` to `script`, with its parameters as literals. Texts and blobs are in
/// hexadecimal, so that no value can end its literal. These two functions fail if a parameter is
/// missing, or if a quote or a comment has no end.
Status append_to_script(const sql::Statement& statement, std::string& script);
Result<DriverQuery> format_query(const sql::Statement& statement, pullwire_placeholder_style style);

}  // namespace pullwire::postgres
