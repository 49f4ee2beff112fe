// PostgreSQL's types and binary formats for sql::Value.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "pullwire/consumer.hpp"

namespace pullwire::postgres {

/// The OIDs of the types, by the index of the alternative in sql::Value. The server infers type 0.
inline constexpr std::array<std::uint32_t, 5> kValueTypes{0, 20, 701, 25, 17};
inline constexpr std::array<std::uint32_t, 5> kArrayTypes{0, 1016, 1022, 1009, 1001};

/// Returns the index in sql::Value of the column's values that are not NULL.
std::size_t find_column_type(std::span<const sql::Row> batch, std::size_t column);
/// Returns nothing if sql::Value has no alternative for the type with the OID `type`.
std::optional<sql::Value> decode_value(std::uint32_t type, std::string_view bytes);
/// Decodes the concatenated results of `record_send`.
Result<std::vector<sql::Row>> decode_records(std::string_view bytes);

}  // namespace pullwire::postgres
