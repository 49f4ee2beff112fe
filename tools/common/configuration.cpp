#include "common/configuration.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include "common/errors.hpp"
#include "crypto/private_key.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

/// The keys that may stand before the first table, for every command that has them.
constexpr auto kTopLevelKeys = std::to_array<std::string_view>(
    {"credentials", "certificate", "private_key", "passphrase_file", "authority", "revocation_list",
     "max_message_size", "key_log", "udp_only", "metrics"});

/// These belong to one certificate, so `credentials` overrides them together.
constexpr auto kIdentityKeys =
    std::to_array<std::string_view>({"certificate", "private_key", "authority"});

class Configuration {
 public:
  explicit Configuration(ConfigurationFile& file) : path_(file.path) {
    try {
      if (!file.text || is_regular_file(path_)) {
        file.text = read_text_file(path_);
      }
      root_ = toml::parse(*file.text);
    } catch (const toml::parse_error& error) {
      throw UsageError(
          fmt::format("{}:{}: {}", path_.string(), error.source().begin.line, error.description()));
    } catch (const std::runtime_error& error) {
      throw UsageError(error.what());
    }
  }

  /// Applies every table to a scratch command, so that a mistake anywhere is reported.
  void check_file(std::span<const CommandEntry> entries) const {
    for (const auto& [key, node] : root_) {
      const auto entry = std::ranges::find(entries, key.str(), &CommandEntry::name);
      if (entry != entries.end() && !entry->table_names.empty() && node.is_table()) {
        apply_table(entry->name, *entry->create_command(), true);
      } else if (std::ranges::count(kTopLevelKeys, key.str()) == 0) {
        fail_at(node, key.str(),
                fmt::format("unknown key; expected a table such as [send] or [receive], or one of "
                            "{}",
                            fmt::join(kTopLevelKeys, ", ")));
      }
    }
  }

  /// Without `is_owner`, keys that `command` does not have are skipped.
  void apply_table(const std::string& name, Command& command, bool is_owner) const {
    if (const toml::table* table = root_[name].as_table()) {
      command.configured_keys.insert(name);
      apply_keys(*table, name + ".", command.options, is_owner ? &command : nullptr, is_owner);
    }
  }

  void apply_top_level(Command& command) const {
    apply_keys(root_, "", command.options, nullptr, false);
  }

 private:
  [[noreturn]] void fail_at(const toml::node& node, std::string_view key,
                            std::string_view message) const {
    throw UsageError(
        fmt::format("{}:{}: {}: {}", path_.string(), node.source().begin.line, key, message));
  }

  void apply_keys(const toml::table& table, const std::string& prefix, OptionSet& options,
                  Command* group_owner, bool is_strict) const {
    const Option* credentials = options.find_option("credentials");
    const bool is_identity_overridden =
        credentials != nullptr && credentials->is_set && table.contains("certificate");
    for (const auto& [key, node] : table) {
      if (is_identity_overridden && std::ranges::count(kIdentityKeys, key.str()) != 0) {
        continue;
      }
      const std::string full_key = prefix + std::string(key.str());
      Option* option = options.find_option(key.str());
      if (option != nullptr) {
        apply_option(node, full_key, *option);
      } else if (group_owner != nullptr && node.is_table()) {
        apply_group(*node.as_table(), key.str(), full_key, *group_owner);
      } else if (is_strict) {
        std::vector<std::string> keys;
        std::ranges::transform(options.get_options(), std::back_inserter(keys), &Option::key);
        fail_at(node, full_key,
                fmt::format("unknown key; expected one of {}", fmt::join(keys, ", ")));
      }
    }
  }

  void apply_group(const toml::table& table, std::string_view group, const std::string& full_key,
                   Command& command) const {
    for (const auto& [name, node] : table) {
      OptionSet* options = command.open_table(group, std::string(name.str()));
      if (options == nullptr) {
        fail_at(table, full_key, "unknown table");
      }
      const std::string prefix = fmt::format("{}.\"{}\"", full_key, name.str());
      if (!node.is_table()) {
        fail_at(node, prefix, "expected a table");
      }
      apply_keys(*node.as_table(), prefix + ".", *options, nullptr, true);
    }
  }

  void apply_option(const toml::node& node, const std::string& key, Option& option) const {
    if (std::exchange(option.is_set, true)) {
      return;
    }
    if (option.kind == OptionKind::list && node.is_array()) {
      if (node.as_array()->empty() && !option.empty_list_advice.empty()) {
        fail_at(node, key, "the list is empty; " + option.empty_list_advice);
      }
      for (const toml::node& element : *node.as_array()) {
        apply_scalar(element, key, option);
      }
    } else {
      apply_scalar(node, key, option);
    }
  }

  void apply_scalar(const toml::node& node, const std::string& key, Option& option) const {
    std::string text;
    if (option.kind == OptionKind::flag) {
      if (!node.is_boolean()) {
        fail_at(node, key, "expected true or false, without quotes");
      }
      text = node.value_or(false) ? "true" : "false";
    } else if (node.is_string()) {
      text = node.as_string()->get();
    } else if (node.is_number()) {
      text = node.is_integer() ? fmt::to_string(node.as_integer()->get())
                               : fmt::to_string(node.as_floating_point()->get());
    } else {
      fail_at(node, key, fmt::format("expected a string or a number ({})", option.value_name));
    }
    const bool is_program_path =
        option.starts_with_program && option.values.empty() && text.find('/') != std::string::npos;
    std::error_code error_code;
    const bool is_uri = option.key == "private_key" && is_key_uri(text) &&
                        !exists(path_.parent_path() / text, error_code);
    if (is_program_path ||
        (option.value_name == "PATH" && !text.empty() && text != "-" && !is_uri)) {
      text = path_.parent_path() / text;
    }
    try {
      option.apply_value(text);
      option.values.push_back(text);
    } catch (const UsageError& error) {
      fail_at(node, key, error.what());
    }
  }

  std::filesystem::path path_;
  toml::table root_;
};

}  // namespace

void apply_configuration(ConfigurationFile& file, std::span<const CommandEntry> entries,
                         const CommandEntry& entry, Command& command) {
  const Configuration configuration(file);
  configuration.check_file(entries);
  for (const std::string& table_name : entry.table_names) {
    configuration.apply_table(table_name, command, table_name == entry.name);
  }
  configuration.apply_top_level(command);
}

}  // namespace pullwire::tool
