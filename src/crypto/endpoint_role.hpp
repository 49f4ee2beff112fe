// The two uses of a certificate.
#pragma once

#include <cstdint>
#include <string_view>

namespace pullwire {

/// A sender's certificate has the extended key usage clientAuth, and a receiver's serverAuth.
enum class EndpointRole : std::uint8_t { sender, receiver };

constexpr std::string_view to_string(EndpointRole role) {
  return role == EndpointRole::sender ? "sender" : "receiver";
}

}  // namespace pullwire
