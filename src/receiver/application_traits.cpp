#include "receiver/application_traits.hpp"

#include <fmt/core.h>

#include "wire/headers.hpp"

namespace pullwire {

std::optional<OutcomeRun> ApplicationTraits::check_headers(std::uint64_t sequence,
                                                           const Delivery& delivery) const {
  const auto make_rejection = [&](std::string reason) {
    return OutcomeRun{
        {sequence, sequence + 1}, Verdict::rejected, kRejectedUnknownHeader, std::move(reason)};
  };
  const auto headers = parse_headers(delivery.payload.get_bytes());
  if (!headers) {
    return make_rejection("the headers are malformed");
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
