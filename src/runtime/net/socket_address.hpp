// Conversions between text, Address and the kernel's socket addresses.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "pullwire/result.hpp"

namespace pullwire {

union SocketAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;
};

/// With `family` AF_INET6 an IPv4 address stays IPv4-mapped. AF_INET requires an IPv4 address.
SocketAddress to_socket_address(const Address& address, int family);
Address to_address(const SocketAddress& address);
/// Whether the IP address is 0.0.0.0 or ::.
bool is_wildcard(const Address& address);

struct HostAndPort {
  std::string host;
  std::uint16_t port = 0;
};

/// Splits "host:port" or "[ipv6]:port", without resolving the host.
Result<HostAndPort> parse_host_and_port(std::string_view text);
/// Returns nothing unless the host is a numeric address. Never blocks.
std::optional<Address> parse_numeric_address(const HostAndPort& endpoint);
/// Asks the system's resolver, which may block.
Result<std::vector<Address>> resolve_addresses(const HostAndPort& endpoint);

}  // namespace pullwire
