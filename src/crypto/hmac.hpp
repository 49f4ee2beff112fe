// HMAC-SHA256.
#pragma once

#include <array>
#include <span>

namespace pullwire {

using Secret = std::array<std::byte, 32>;

Secret compute_hmac(const Secret& key, std::span<const std::byte> message);

}  // namespace pullwire
