// The CRC-32C (Castagnoli) checksum.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace pullwire {

/// Returns the checksum of the bytes whose checksum is `checksum`, followed by `bytes`.
std::uint32_t extend_crc32c(std::uint32_t checksum, std::span<const std::byte> bytes);

}  // namespace pullwire
