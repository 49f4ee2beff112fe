// The hash function of a UniqueId, for unordered containers.
#pragma once

#include <string_view>

#include "pullwire/types.hpp"

namespace pullwire {

/// A sender chooses its stream ids, and so their collisions, but each id costs it an attach.
struct IdHash {
  std::size_t operator()(const UniqueId& id) const noexcept {
    return std::hash<std::string_view>()(
        {reinterpret_cast<const char*>(id.bytes.data()), id.bytes.size()});
  }
};

}  // namespace pullwire
