// The syntax of endpoint names.
#pragma once

#include <string_view>

#include "pullwire/result.hpp"

namespace pullwire {

inline constexpr std::size_t kMaxPeerNameSize = 253;

/// Accepts dot-separated labels of 1 to 63 ASCII letters, digits, '_' and inner '-'.
/// Such a name is safe as a file name, a metric label and log text.
Status validate_peer_name(std::string_view name);

}  // namespace pullwire
