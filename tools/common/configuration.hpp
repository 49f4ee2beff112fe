// The TOML configuration file.
#pragma once

#include <optional>
#include <span>

#include "common/options.hpp"

namespace pullwire::tool {

struct ConfigurationFile {
  std::filesystem::path path;
  /// What was read last. A pipe can be read only once.
  std::optional<std::string> text;
};

/// Checks the whole file against `entries`, then sets each option of `command` that is still unset:
/// from the tables of `entry`, then from the top level.
/// Throws UsageError, naming the file, the line and the key.
void apply_configuration(ConfigurationFile& file, std::span<const CommandEntry> entries,
                         const CommandEntry& entry, Command& command);

}  // namespace pullwire::tool
