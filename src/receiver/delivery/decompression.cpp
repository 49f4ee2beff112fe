#include "receiver/delivery/decompression.hpp"

#include <fmt/core.h>

namespace pullwire {

DeliveryList decompress_deliveries(PayloadCodec& codec, const ApplicationTraits& traits,
                                   DeliveryList& handed) noexcept {
  DeliveryList malformed;
  for (std::unique_ptr<Delivery>& delivery : handed) {
    const std::span<std::byte> bytes = delivery->payload.get_bytes();
    const std::uint32_t saved_size = std::exchange(delivery->saved_size, 0);
    if (saved_size == 0 || codec.decompress_in_place(bytes, saved_size, delivery->has_headers)) {
      continue;
    }
    delivery->is_malformed = true;
    --delivery->retry.delivery_count;
    delivery->settle(
        Settlement::needs_receipt,
        traits.select_refusal_verdict(*delivery->source, delivery->is_redelivered),
        kRejectedMalformed,
        fmt::format("the message does not decompress to its stated {} bytes", bytes.size()));
    malformed.push_back(std::move(delivery));
  }
  if (!malformed.empty()) {
    std::erase(handed, nullptr);
  }
  return malformed;
}

}  // namespace pullwire
