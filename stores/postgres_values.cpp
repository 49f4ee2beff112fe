#include "postgres_values.hpp"

#include <algorithm>
#include <bit>

#include "postgres_errors.hpp"

namespace pullwire::postgres {
namespace {

constexpr std::uint32_t kBooleanType = 16;
constexpr std::uint32_t kByteaType = 17;
constexpr std::uint32_t kBigintType = 20;
constexpr std::uint32_t kSmallintType = 21;
constexpr std::uint32_t kIntegerType = 23;
constexpr std::uint32_t kTextType = 25;
constexpr std::uint32_t kDoubleType = 701;
constexpr std::uint32_t kVarcharType = 1043;
constexpr std::uint32_t kVoidType = 2278;

std::int64_t decode_integer(std::string_view bytes) {
  std::uint64_t bits = !bytes.empty() && static_cast<std::int8_t>(bytes[0]) < 0 ? UINT64_MAX : 0;
  for (const char byte : bytes) {
    bits = bits << 8U | static_cast<std::uint8_t>(byte);
  }
  return static_cast<std::int64_t>(bits);
}

}  // namespace

std::size_t find_column_type(std::span<const sql::Row> batch, std::size_t column) {
  const auto found =
      std::ranges::find_if(batch, [&](const sql::Row& row) { return row[column].index() != 0; });
  return found == batch.end() ? 0 : (*found)[column].index();
}

std::optional<sql::Value> decode_value(std::uint32_t type, std::string_view bytes) {
  switch (type) {
    case kVoidType:
      return std::make_optional<sql::Value>();
    case kByteaType:
      return sql::Blob{std::string(bytes)};
    case kTextType:
    case kVarcharType:
      return std::string(bytes);
    case kDoubleType:
      return std::bit_cast<double>(decode_integer(bytes));
    case kBooleanType:
    case kSmallintType:
    case kIntegerType:
    case kBigintType:
      return decode_integer(bytes);
    default:
      return std::nullopt;
  }
}

Result<std::vector<sql::Row>> decode_records(std::string_view bytes) {
  bool is_truncated = false;
  const auto take_bytes = [&](std::size_t size) {
    const std::string_view taken = bytes.substr(0, size);
    is_truncated = is_truncated || taken.size() != size;
    bytes.remove_prefix(taken.size());
    return taken;
  };
  std::vector<sql::Row> rows;
  while (!bytes.empty()) {
    sql::Row& row = rows.emplace_back();
    const std::int64_t column_count = decode_integer(take_bytes(4));
    while (std::ssize(row) < column_count && !is_truncated) {
      const auto type = static_cast<std::uint32_t>(decode_integer(take_bytes(4)));
      const std::int64_t size = decode_integer(take_bytes(4));
      std::optional<sql::Value> value =
          size < 0 ? std::make_optional<sql::Value>() : decode_value(type, take_bytes(size));
      if (!value) {
        return make_postgres_error("column " + std::to_string(row.size() + 1) +
                                   " has an unsupported type; cast it to TEXT");
      }
      row.push_back(std::move(*value));
    }
  }
  if (is_truncated) {
    return make_postgres_error("the driver has truncated or changed the result of a query");
  }
  return rows;
}

}  // namespace pullwire::postgres
