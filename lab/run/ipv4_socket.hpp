// Socket addresses for the lab's own traffic.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <bit>
#include <cstdint>

namespace pullwire::lab {

/// Both arguments are in host byte order.
inline sockaddr make_socket_address(std::uint32_t address, std::uint32_t port) {
  return std::bit_cast<sockaddr>(sockaddr_in{.sin_family = AF_INET,
                                             .sin_port = htons(static_cast<std::uint16_t>(port)),
                                             .sin_addr = {htonl(address)}});
}

}  // namespace pullwire::lab
