// Typed, range-checked access to a TOML table.
#pragma once

#include <toml++/toml.h>

#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "lab/scenario/seeded_random.hpp"

namespace pullwire::lab {

/// The valid values of a number, both ends included.
struct Bounds {
  double min;
  double max;
};

/// A number, or `[low, high]`.
struct NumberRange {
  double low;
  double high;
  double draw_value(SeededRandom& random) const {
    return low + (high - low) * random.draw_fraction();
  }
};

/// Keeps the first error in a shared string, so that a parser can read on and check once.
/// A getter returns nothing for a key that is absent or invalid.
class TableReader {
 public:
  /// `prefix` is the table's dotted name with a trailing dot. `error` outlives the reader.
  TableReader(const toml::table& table, std::string prefix, std::string& error);

  std::optional<double> get_number(std::string_view key, Bounds bounds);
  std::optional<std::uint64_t> get_integer(std::string_view key, Bounds bounds);
  std::optional<NumberRange> get_range(std::string_view key, Bounds bounds);
  std::optional<bool> get_boolean(std::string_view key);
  std::optional<std::string> get_string(std::string_view key);
  /// Returns the index of the key's value in `choices`.
  std::optional<std::size_t> get_choice(std::string_view key,
                                        std::span<const std::string_view> choices);
  /// An absent table reads as an empty one.
  TableReader get_table(std::string_view key);
  std::vector<TableReader> get_tables(std::string_view key, std::size_t max_count);

  /// Reports a key that no getter has asked for, or else a missing one of `required_keys`.
  void check_keys(const std::vector<std::string_view>& required_keys = {});
  void report_error(std::string_view key, std::string_view problem);
  bool has_error() const { return !error_->empty(); }

 private:
  const toml::node* find_node(std::string_view key);
  std::optional<double> check_number(std::string_view key, const toml::node& node, Bounds bounds);

  const toml::table* table_;
  std::string prefix_;
  std::string* error_;
  std::set<std::string, std::less<>> known_keys_;
};

}  // namespace pullwire::lab
