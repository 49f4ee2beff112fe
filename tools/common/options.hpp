// Declares options once for the command line and the configuration file.
#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/output.hpp"

namespace pullwire::tool {

enum class OptionKind : std::uint8_t { flag, single, list };

/// `--link-rate` on the command line is `link_rate` in the configuration file.
struct Option {
  std::string key;
  OptionKind kind = OptionKind::single;
  /// Shown in the help. A "PATH" in the configuration file is relative to that file.
  std::string value_name;
  std::string help;
  /// Called once per value; a flag's value is "true" or "false". Throws UsageError.
  std::function<void(const std::string&)> apply_value;
  bool is_positional = false;
  bool is_set = false;
  /// The first value names a program, and is a path if it has a "/".
  bool starts_with_program = false;
  /// Set if an empty array would be misread; it says what to write instead.
  std::string empty_list_advice;
  /// The texts that were applied, for the comparison at a reload.
  std::vector<std::string> values;
};

/// The targets must outlive the set.
class OptionSet {
 public:
  template <typename T, typename Parse>
  Option& add_value(std::string key, std::string value_name, T& target, Parse parse,
                    std::string help) {
    return add_option({std::move(key), OptionKind::single, std::move(value_name), std::move(help),
                       [&target, parse](const std::string& text) { target = parse(text); }});
  }

  template <typename T, typename Parse>
  Option& add_list(std::string key, std::string value_name, std::vector<T>& target, Parse parse,
                   std::string help) {
    return add_option(
        {std::move(key), OptionKind::list, std::move(value_name), std::move(help),
         [&target, parse](const std::string& text) { target.emplace_back(parse(text)); }});
  }

  Option& add_path(std::string key, std::filesystem::path& target, std::string help) {
    return add_value(std::move(key), "PATH", target, std::identity(), std::move(help));
  }

  template <typename Boolean>
  Option& add_flag(std::string key, Boolean& target, std::string help) {
    return add_option({std::move(key), OptionKind::flag, "", std::move(help),
                       [&target](const std::string& text) { target = text == "true"; }});
  }

  /// Returns null if there is no such option.
  Option* find_option(std::string_view key) {
    const auto option = std::ranges::find(options_, key, &Option::key);
    return option == options_.end() ? nullptr : &*option;
  }

  std::deque<Option>& get_options() { return options_; }

 private:
  Option& add_option(Option option) { return options_.emplace_back(std::move(option)); }

  std::deque<Option> options_;
};

/// One subcommand. Its constructor declares the options.
class Command {
 public:
  Command() = default;
  Command(const Command&) = delete;
  Command& operator=(const Command&) = delete;
  virtual ~Command() = default;

  /// Returns the exit status.
  virtual int run(const Output& output) = 0;
  /// Returns the options of the configuration table `[<command>.<group>.<name>]`, or null if the
  /// command has no such group. The result is valid until the next call.
  virtual OptionSet* open_table(std::string_view /*group*/, const std::string& /*name*/) {
    return nullptr;
  }

  OptionSet options;
  /// The configuration's tables that were applied, such as "send".
  std::set<std::string> configured_keys;
  /// Parses the arguments and the configuration file again, into a new command of the same type.
  /// Throws UsageError.
  std::function<std::unique_ptr<Command>()> parse_again;
  /// Like `parse_again`, but ignores the configuration table `table_name`.
  std::function<std::unique_ptr<Command>(std::string_view table_name)> parse_without_table;
};

struct CommandEntry {
  /// Such as "send" or "cert issue".
  std::string name;
  std::string description;
  std::unique_ptr<Command> (*create_command)();
  /// The configuration tables that it reads, in order of precedence.
  std::vector<std::string> table_names;
};

}  // namespace pullwire::tool
