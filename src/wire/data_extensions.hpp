// The extensions of a data frame. See docs/contributors/wire-protocol.md.
#pragma once

#include <array>
#include <optional>

#include "base/byte_io.hpp"
#include "base/time.hpp"
#include "wire/message_fingerprint.hpp"

namespace pullwire {

/// A fingerprint and a payload checksum.
inline constexpr std::size_t kMaxFingerprintValueSize =
    sizeof(MessageFingerprint) + sizeof(std::uint32_t);

using ExtensionBuffer = std::array<std::byte, 4 + kMaxVarintSize + kMaxFingerprintValueSize>;

/// Returns the extensions, in `buffer`, of a message that expires at `deadline_us` on the sender's
/// session clock, or never. `checksum`, the CRC-32C of the payload, needs a `fingerprint`.
std::span<const std::byte> encode_extensions(std::optional<std::uint64_t> deadline_us,
                                             MessageFingerprint fingerprint,
                                             std::optional<std::uint32_t> checksum,
                                             ExtensionBuffer& buffer);
/// Returns zeros unless `extensions` has a valid fingerprint.
MessageFingerprint parse_fingerprint(std::span<const std::byte> extensions);
/// Returns nothing unless `extensions` has a payload checksum.
std::optional<std::uint32_t> parse_checksum(std::span<const std::byte> extensions);
/// Returns nothing unless `extensions` has a valid deadline.
std::optional<Duration> parse_deadline(std::span<const std::byte> extensions);

}  // namespace pullwire
