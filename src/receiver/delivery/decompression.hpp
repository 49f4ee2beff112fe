// The last step before a hand-over, on the application's thread.
#pragma once

#include "receiver/delivery/application_traits.hpp"
#include "wire/compression.hpp"

namespace pullwire {

/// Decompresses the payloads of `handed`, which the queue has just returned. Removes the malformed
/// messages, and returns them with their verdicts, for their shards.
DeliveryList decompress_deliveries(PayloadCodec& codec, const ApplicationTraits& traits,
                                   DeliveryList& handed) noexcept;

}  // namespace pullwire
