#include "encoding.hpp"

#include <algorithm>
#include <cstring>

namespace pullwire::java {
namespace {

std::string_view take_bytes(std::string_view& bytes, std::size_t size) {
  const std::string_view prefix = bytes.substr(0, size);
  bytes = bytes.substr(size);
  return prefix;
}

std::int64_t take_integer(std::string_view& bytes) {
  std::int64_t value = 0;
  std::memcpy(&value, take_bytes(bytes, sizeof value).data(), sizeof value);
  return value;
}

}  // namespace

void check_status(pullwire_status status) {
  if (status != PULLWIRE_OK) {
    throw Failure{status, pullwire_get_last_error()};
  }
}

void Options::parse_node(std::string_view& bytes) {
  name_ = take_bytes(bytes, take_integer(bytes));
  integer_ = take_integer(bytes);
  text_ = take_bytes(bytes, take_integer(bytes));
  for (std::int64_t count = take_integer(bytes); count > 0; --count) {
    children_.push_back({});
    children_.back().parse_node(bytes);
  }
}

Options* Options::find_child(std::string_view name) {
  const auto child = std::ranges::find(children_, name, &Options::name_);
  if (child == children_.end()) {
    return nullptr;
  }
  child->is_read_ = true;
  return &*child;
}

void Options::check_range(std::uint64_t max_value) const {
  max_value = std::min<std::uint64_t>(max_value, INT64_MAX);
  if (static_cast<std::uint64_t>(integer_) > max_value) {
    throw Failure{PULLWIRE_INVALID_ARGUMENT, name_ + " is " + std::to_string(integer_) +
                                                 "; expected 0 to " + std::to_string(max_value)};
  }
}

void Options::check_children_read() const {
  if (const auto child = std::ranges::find(children_, false, &Options::is_read_);
      child != children_.end()) {
    throw Failure{PULLWIRE_INTERNAL, "the C struct has no field " + child->name_};
  }
}

}  // namespace pullwire::java
