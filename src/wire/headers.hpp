// A message's headers, which follow its payload. See docs/contributors/wire-protocol.md.
#pragma once

#include <optional>

#include "pullwire/types.hpp"

namespace pullwire {

/// `parameter` names `name` in the error.
Status validate_header_name(std::string_view parameter, std::string_view name);
Status validate_headers(std::span<const Header> headers);
/// Returns the bytes that `headers` add to a payload.
std::size_t get_block_size(std::span<const Header> headers);
/// Returns a copy of `payload`, followed by `headers`, which must be valid.
SharedPayload append_headers(std::span<const std::byte> payload, std::span<const Header> headers);
/// Returns the bytes that count toward `max_message_size`, of a message that has `size` bytes with
/// its encoded `headers`. Up to kMaxUncountedSize bytes of headers named "pullwire-*" do not count.
std::uint64_t get_counted_size(std::uint64_t size, std::span<const Header> headers);
/// Returns the payload of what `append_headers` has returned.
std::span<const std::byte> strip_headers(std::span<const std::byte> message);
/// Returns nothing unless `append_headers` could have returned `message`.
std::optional<std::vector<Header>> parse_headers(std::span<const std::byte> message);

}  // namespace pullwire
