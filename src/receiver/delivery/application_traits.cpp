#include "receiver/delivery/application_traits.hpp"

#include <fmt/core.h>

#include "wire/headers.hpp"

namespace pullwire {

OutcomeRun make_size_rejection(std::uint64_t sequence, std::uint64_t size,
                               std::uint64_t max_message_size) {
  return {{sequence, sequence + 1},
          Verdict::rejected,
          kRejectedTooLarge,
          fmt::format("the message has {} bytes, but the receiver's max_message_size is {}", size,
                      max_message_size)};
}

std::optional<OutcomeRun> ApplicationTraits::check_message(std::uint64_t sequence,
                                                           const Delivery& delivery,
                                                           std::uint64_t max_message_size) const {
  const auto make_rejection = [&](std::string reason) {
    return OutcomeRun{
        {sequence, sequence + 1}, Verdict::rejected, kRejectedUnknownHeader, std::move(reason)};
  };
  const std::span<const std::byte> bytes = delivery.get_stored_bytes();
  const auto headers = delivery.has_headers ? parse_headers(bytes) : std::vector<Header>();
  if (!headers) {
    return make_rejection("the headers are malformed");
  }
  if (const std::uint64_t size = get_counted_size(bytes.size() + delivery.saved_size, *headers);
      size > max_message_size) {
    return make_size_rejection(sequence, size, max_message_size);
  }
  for (const Header& header : *headers) {
    if (header.must_understand && std::ranges::count(known_headers, header.name) == 0) {
      return make_rejection(
          fmt::format("the header '{}' is not among the receiver's known_headers", header.name));
    }
  }
  return std::nullopt;
}

}  // namespace pullwire
