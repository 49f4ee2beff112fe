// The payloads of `load.payload = "payments"`.
#pragma once

#include <string>

#include "lab/record/records.hpp"

namespace pullwire::lab {

/// Returns an ISO 20022 pacs.008 document of exactly `size` bytes, whose message id names `key`.
/// `seed`, `key` and `size` select its transactions from a fixed pool, and the fields of the last
/// one. A document with one transaction needs about 1 KiB, and is cut off if `size` is smaller.
std::string generate_payment_text(std::uint64_t seed, MessageKey key, std::size_t size);

}  // namespace pullwire::lab
