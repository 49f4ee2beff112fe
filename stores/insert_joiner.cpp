#include "insert_joiner.hpp"

#include <algorithm>
#include <utility>

namespace pullwire::sql {
namespace {

/// A statement with larger arrays is no cheaper for each row. See journal/joined-inserts.md.
constexpr std::size_t kMaxGroupBytes = 64_KiB;

std::size_t count_bytes(const Value& value) {
  const auto* blob = std::get_if<Blob>(&value);
  const std::string* bytes = blob != nullptr ? &blob->bytes : std::get_if<std::string>(&value);
  return bytes != nullptr ? bytes->size() : sizeof(std::int64_t);
}

std::size_t count_bytes(const Row& row) {
  std::size_t bytes = 0;
  for (const Value& value : row) {
    bytes += count_bytes(value);
  }
  return bytes;
}

}  // namespace

bool InsertJoiner::Group::can_take(const Row& row) const {
  const auto fits_type = [](const Value& value, std::size_t type) {
    return value.index() == type || value.index() == 0 || type == 0;
  };
  return rows.empty() ||
         (std::equal(row.begin(), row.end(), types.begin(), types.end(), fits_type) &&
          bytes + count_bytes(row) <= kMaxGroupBytes);
}

InsertJoiner::Group* InsertJoiner::access_group(std::string_view text) {
  if (const auto found = std::ranges::find(groups_, text, &Group::text); found != groups_.end()) {
    return &*found;
  }
  std::optional<InsertStatement> statement =
      text == declined_text_ ? std::nullopt : InsertStatement::parse(text);
  if (!statement) {
    declined_text_ = text;
    return nullptr;
  }
  const auto found = std::ranges::find_if(groups_, [&](const Group& group) {
    return group.statement.get_table_name() == statement->get_table_name();
  });
  if (found == groups_.end()) {
    return &groups_.emplace_back(Group{std::string(text), std::move(*statement)});
  }
  // The rows of one table keep their order.
  flush_rows();
  return &(*found = {std::string(text), std::move(*statement)});
}

void InsertJoiner::add_row(std::string_view text, Row parameters) {
  Group* group = access_group(text);
  if (group == nullptr || parameters.size() != group->statement.get_parameter_count()) {
    flush_rows();
    queue_statement_({std::string(text), std::move(parameters)});
    return;
  }
  if (!group->can_take(parameters) || (!may_reorder_ && group->rows.empty())) {
    flush_rows();
  }
  group->types.resize(parameters.size());
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    group->types[index] = std::max(group->types[index], parameters[index].index());
  }
  group->bytes += count_bytes(parameters);
  group->rows.push_back(std::move(parameters));
}

void InsertJoiner::flush_rows() {
  for (Group& group : groups_) {
    flush_group(group);
  }
}

void InsertJoiner::flush_group(Group& group) {
  std::vector<Row> rows = std::exchange(group.rows, {});
  std::vector<bool> has_values;
  for (const std::size_t type : std::exchange(group.types, {})) {
    has_values.push_back(type != 0);
  }
  group.bytes = 0;
  const auto array_count = static_cast<std::size_t>(std::ranges::count(has_values, true));
  if (rows.size() <= 1 || array_count == 0) {
    for (Row& row : rows) {
      queue_statement_({group.text, std::move(row)});
    }
    return;
  }
  // An array needs a type, which the server infers only for a plain NULL.
  for (std::size_t index = has_values.size(); index-- > 0;) {
    if (!has_values[index]) {
      for (Row& row : rows) {
        row.erase(row.begin() + static_cast<std::ptrdiff_t>(index));
      }
    }
  }
  queue_statement_(
      {.text = group.statement.format_array_statement(has_values), .batch = std::move(rows)});
}

}  // namespace pullwire::sql
