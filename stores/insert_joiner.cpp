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

bool InsertJoiner::can_join_row(const Row& row) const {
  const auto fits_type = [](const Value& value, std::size_t type) {
    return value.index() == type || value.index() == 0 || type == 0;
  };
  return std::equal(row.begin(), row.end(), types_.begin(), types_.end(), fits_type) &&
         byte_count_ + count_bytes(row) <= kMaxGroupBytes;
}

void InsertJoiner::add_row(std::string_view text, Row parameters) {
  if (text != text_ || !can_join_row(parameters)) {
    queue_rows();
  }
  if (text != text_) {
    text_ = text;
    statement_ = InsertStatement::parse(text);
  }
  if (!statement_ || parameters.size() != statement_->get_parameter_count()) {
    flush_rows();
    has_unprobed_rows_ = true;
    queue_statement_({text_, std::move(parameters)});
    return;
  }
  types_.resize(parameters.size());
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    types_[index] = std::max(types_[index], parameters[index].index());
  }
  byte_count_ += count_bytes(parameters);
  rows_.push_back(std::move(parameters));
}

void InsertJoiner::flush_rows() {
  queue_rows();
  while (!due_probes_.empty()) {
    queue_statement_({.text = std::move(due_probes_.extract(due_probes_.begin()).value()),
                      .is_instant = true,
                      .is_probe = true});
  }
}

void InsertJoiner::queue_rows() {
  std::vector<Row> rows = std::exchange(rows_, {});
  std::vector<bool> has_values;
  for (const std::size_t type : std::exchange(types_, {})) {
    has_values.push_back(type != 0);
  }
  byte_count_ = 0;
  const auto array_count = static_cast<std::size_t>(std::ranges::count(has_values, true));
  if (!statement_ || rows.empty()) {
    return;
  }
  const std::string* probe = find_probe_(statement_->get_table_name());
  if (probe != nullptr) {
    due_probes_.insert(*probe);
    probed_tables_.insert(statement_->get_table_name());
  }
  has_unprobed_rows_ = has_unprobed_rows_ || probe == nullptr;
  if (probe == nullptr || !may_join_ || rows.size() == 1 || array_count == 0) {
    for (Row& row : rows) {
      queue_statement_({text_, std::move(row)});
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
  has_joined_rows_ = true;
  queue_statement_(
      {.text = statement_->format_array_statement(has_values), .batch = std::move(rows)});
}

bool InsertJoiner::has_failed_probe() const {
  return std::ranges::any_of(
      probed_tables_, [this](const std::string& name) { return find_probe_(name) == nullptr; });
}

}  // namespace pullwire::sql
