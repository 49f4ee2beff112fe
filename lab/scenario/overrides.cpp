#include "lab/scenario/overrides.hpp"

#include <fmt/format.h>

#include <charconv>

namespace pullwire::lab {
namespace {

toml::table parse_value(std::string_view text) {
  try {
    return toml::parse(fmt::format("value = {}", text));
  } catch (const toml::parse_error&) {
    return toml::table{{"value", text}};
  }
}

/// Returns the element or member `name` of `parent`, or null. A missing member becomes a table.
toml::node* find_child(toml::node& parent, std::string_view name) {
  if (toml::table* table = parent.as_table()) {
    return &table->emplace<toml::table>(name).first->second;
  }
  std::size_t index = 0;
  const auto [end, error] = std::from_chars(name.begin(), name.end(), index);
  const bool is_index = parent.is_array() && error == std::errc() && end == name.end();
  return is_index ? parent.as_array()->get(index) : nullptr;
}

}  // namespace

Status apply_override(toml::table& root, std::string_view assignment) {
  const auto make_error = [&](std::string_view problem) {
    return Error{ErrorCode::invalid_argument, fmt::format("--set {}: {}", assignment, problem)};
  };
  const std::size_t equals = assignment.find('=');
  if (equals == std::string_view::npos || equals == 0) {
    return make_error("expected KEY=VALUE");
  }
  std::string_view key = assignment.substr(0, equals);
  toml::node* parent = &root;
  for (std::size_t dot = key.find('.'); dot != std::string_view::npos; dot = key.find('.')) {
    parent = find_child(*parent, key.substr(0, dot));
    if (parent == nullptr) {
      return make_error(fmt::format("\"{}\" is not a valid array index", key.substr(0, dot)));
    }
    key.remove_prefix(dot + 1);
  }
  if (!parent->is_table()) {
    return make_error(fmt::format("the parent of \"{}\" is not a table", key));
  }
  const toml::table holder = parse_value(assignment.substr(equals + 1));
  parent->as_table()->insert_or_assign(key, *holder.get("value"));
  return {};
}

}  // namespace pullwire::lab
