// The extensions of a data frame. See docs/contributors/wire-protocol.md.
#pragma once

#include <array>
#include <optional>

#include "base/byte_io.hpp"
#include "base/time.hpp"

namespace pullwire {

using ExtensionBuffer = std::array<std::byte, 2 + kMaxVarintSize>;

/// Returns the extensions, in `buffer`, of a message that expires in `lifetime_us` microseconds.
std::span<const std::byte> encode_lifetime(std::uint64_t lifetime_us, ExtensionBuffer& buffer);
/// Returns nothing unless `extensions` has a valid lifetime.
std::optional<Duration> parse_lifetime(std::span<const std::byte> extensions);

}  // namespace pullwire
