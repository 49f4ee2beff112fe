#include "lab/scenario/table_reader.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace pullwire::lab {

TableReader::TableReader(const toml::table& table, std::string prefix, std::string& error)
    : table_(&table), prefix_(std::move(prefix)), error_(&error) {}

std::optional<double> TableReader::get_number(std::string_view key, Bounds bounds) {
  const toml::node* node = find_node(key);
  return node == nullptr ? std::nullopt : check_number(key, *node, bounds);
}

std::optional<std::uint64_t> TableReader::get_integer(std::string_view key, Bounds bounds) {
  const toml::node* node = find_node(key);
  if (node != nullptr && !node->is_integer()) {
    report_error(key, "expected an integer");
  } else if (node != nullptr && check_number(key, *node, bounds)) {
    return node->as_integer()->get();
  }
  return std::nullopt;
}

std::optional<NumberRange> TableReader::get_range(std::string_view key, Bounds bounds) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  const toml::array* pair = node->as_array();
  if (pair != nullptr && pair->size() != 2) {
    report_error(key, "expected a number or [low, high]");
    return std::nullopt;
  }
  const auto low = check_number(key, pair != nullptr ? pair->front() : *node, bounds);
  const auto high = check_number(key, pair != nullptr ? pair->back() : *node, bounds);
  if (!low || !high) {
    return std::nullopt;
  }
  if (*low > *high) {
    report_error(key, fmt::format("low ({}) is greater than high ({})", *low, *high));
    return std::nullopt;
  }
  return NumberRange{*low, *high};
}

std::optional<bool> TableReader::get_boolean(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node != nullptr && !node->is_boolean()) {
    report_error(key, "expected true or false");
  }
  return node == nullptr ? std::nullopt : node->value_exact<bool>();
}

std::optional<std::string> TableReader::get_string(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node != nullptr && !node->is_string()) {
    report_error(key, "expected a string");
  }
  return node == nullptr ? std::nullopt : node->value_exact<std::string>();
}

std::optional<std::size_t> TableReader::get_choice(std::string_view key,
                                                   std::span<const std::string_view> choices) {
  const std::optional<std::string> text = get_string(key);
  if (!text) {
    return std::nullopt;
  }
  const auto choice = std::find(choices.begin(), choices.end(), *text);
  if (choice == choices.end()) {
    report_error(key, fmt::format("\"{}\" is not one of {}", *text, fmt::join(choices, ", ")));
    return std::nullopt;
  }
  return choice - choices.begin();
}

TableReader TableReader::get_table(std::string_view key) {
  static const toml::table kEmptyTable;
  const toml::node* node = find_node(key);
  const toml::table* table = node == nullptr ? &kEmptyTable : node->as_table();
  if (table == nullptr) {
    report_error(key, "expected a table");
    table = &kEmptyTable;
  }
  return {*table, fmt::format("{}{}.", prefix_, key), *error_};
}

std::vector<TableReader> TableReader::get_tables(std::string_view key, std::size_t max_count) {
  std::vector<TableReader> readers;
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return readers;
  }
  const toml::array* array = node->as_array();
  if (array == nullptr || (!array->empty() && !array->is_array_of_tables())) {
    report_error(key, "expected an array of tables");
  } else if (array->size() > max_count) {
    report_error(key, fmt::format("has {} tables; the limit is {}", array->size(), max_count));
  } else {
    for (const toml::node& element : *array) {
      readers.emplace_back(*element.as_table(),
                           fmt::format("{}{}.{}.", prefix_, key, readers.size()), *error_);
    }
  }
  return readers;
}

void TableReader::check_keys(const std::vector<std::string_view>& required_keys) {
  for (const auto& entry : *table_) {
    if (!known_keys_.contains(entry.first.str())) {
      report_error(entry.first.str(),
                   fmt::format("unknown key; expected one of {}", fmt::join(known_keys_, ", ")));
    }
  }
  for (const std::string_view key : required_keys) {
    const toml::node* node = table_->get(key);
    if (node == nullptr || (node->is_array() && node->as_array()->empty())) {
      report_error(key, "required key is missing or empty");
    }
  }
}

void TableReader::report_error(std::string_view key, std::string_view problem) {
  if (has_error()) {
    return;
  }
  // A node that an override has inserted has no position in the file.
  const toml::node* node = table_->get(key);
  const toml::source_region& source = node != nullptr ? node->source() : table_->source();
  const std::string location =
      source.path ? fmt::format("{}:{}", *source.path, source.begin.line) : "--set";
  *error_ = fmt::format("{}: {}{}: {}", location, prefix_, key, problem);
}

const toml::node* TableReader::find_node(std::string_view key) {
  known_keys_.emplace(key);
  return table_->get(key);
}

std::optional<double> TableReader::check_number(std::string_view key, const toml::node& node,
                                                Bounds bounds) {
  if (!node.is_number()) {
    report_error(key, "expected a number");
    return std::nullopt;
  }
  const double value = node.is_integer() ? static_cast<double>(node.as_integer()->get())
                                         : node.as_floating_point()->get();
  if (value >= bounds.min && value <= bounds.max) {
    return value;
  }
  report_error(key, fmt::format("{} is outside [{}, {}]", value, bounds.min, bounds.max));
  return std::nullopt;
}

}  // namespace pullwire::lab
