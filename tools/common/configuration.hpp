// The TOML configuration file.
#pragma once

#include <span>

#include "common/options.hpp"

namespace pullwire::tool {

/// Checks the whole file against `entries`, then sets each option of `command` that is still unset:
/// from the tables of `entry`, then from the top level.
/// Throws UsageError, naming the file, the line and the key.
void apply_configuration(const std::filesystem::path& path, std::span<const CommandEntry> entries,
                         const CommandEntry& entry, Command& command);

}  // namespace pullwire::tool
