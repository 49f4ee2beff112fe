// Payloads: pseudo-random bytes or text that depend on the seed, the message and its size.
// Verification generates the payload again and compares every byte.
#pragma once

#include <cstdint>
#include <span>

#include "lab/record/records.hpp"
#include "lab/scenario/scenario.hpp"

namespace pullwire::lab {

SharedPayload generate_payload(std::uint64_t seed, MessageKey key, std::uint32_t size,
                               PayloadKind kind = PayloadKind::random);

/// Returns whether `payload` equals `generate_payload(seed, key, payload.size(), kind)`.
bool verify_payload(std::uint64_t seed, MessageKey key, std::span<const std::byte> payload,
                    PayloadKind kind = PayloadKind::random);

}  // namespace pullwire::lab
