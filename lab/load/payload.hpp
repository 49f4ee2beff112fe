// Payloads: a pseudo-random stream that depends on the seed, the message and its size.
// Verification generates the stream again and compares every byte.
#pragma once

#include <cstdint>
#include <span>

#include "lab/record/records.hpp"

namespace pullwire::lab {

SharedPayload generate_payload(std::uint64_t seed, MessageKey key, std::uint32_t size);

/// Returns whether `payload` equals `generate_payload(seed, key, payload.size())`.
bool verify_payload(std::uint64_t seed, MessageKey key, std::span<const std::byte> payload);

}  // namespace pullwire::lab
