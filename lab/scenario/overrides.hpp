// `--set KEY=VALUE`.
#pragma once

#include <toml++/toml.h>

#include <string_view>

#include "pullwire/result.hpp"

namespace pullwire::lab {

/// Applies `assignment` to `root`. KEY is dotted, and a numeric component indexes an array.
/// VALUE is a TOML value; any other text is a string.
Status apply_override(toml::table& root, std::string_view assignment);

}  // namespace pullwire::lab
