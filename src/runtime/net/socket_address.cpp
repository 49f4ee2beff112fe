#include "runtime/net/socket_address.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "base/standard_descriptors.hpp"
#include "crypto/peer_name.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kIpv4Offset = 12;

Result<std::vector<Address>> look_up_addresses(const HostAndPort& endpoint, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_DGRAM};
  addrinfo* entries = nullptr;
  const StandardDescriptorGuard guard;
  if (const int code = getaddrinfo(endpoint.host.c_str(), nullptr, &hints, &entries); code != 0) {
    return Error{ErrorCode::network,
                 fmt::format("cannot resolve '{}': {}", endpoint.host, gai_strerror(code))};
  }
  std::vector<Address> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    SocketAddress socket_address{};
    std::memcpy(&socket_address, entry->ai_addr, entry->ai_addrlen);
    addresses.push_back(to_address(socket_address));
    addresses.back().port = endpoint.port;
  }
  freeaddrinfo(entries);
  return addresses;
}

// Digits and dots alone are never a DNS name, but the resolver would read "10.1" as 10.0.0.1.
bool is_host_name(std::string_view host) {
  if (host.ends_with('.')) {
    host.remove_suffix(1);
  }
  return validate_peer_name(host) && host.find_first_not_of("0123456789.") != std::string::npos;
}

}  // namespace

SocketAddress to_socket_address(const Address& address, int family) {
  SocketAddress result{};
  if (family == AF_INET) {
    result.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&result.ipv4.sin_addr, &address.ip[kIpv4Offset], sizeof(in_addr));
  } else {
    result.ipv6 = {.sin6_family = AF_INET6,
                   .sin6_port = htons(address.port),
                   .sin6_scope_id = address.scope_id};
    std::memcpy(&result.ipv6.sin6_addr, address.ip.data(), sizeof(in6_addr));
  }
  return result;
}

Address to_address(const SocketAddress& address) {
  if (address.generic.sa_family == AF_INET) {
    return Address::from_ipv4(ntohl(address.ipv4.sin_addr.s_addr), ntohs(address.ipv4.sin_port));
  }
  Address result{.port = ntohs(address.ipv6.sin6_port), .scope_id = address.ipv6.sin6_scope_id};
  std::memcpy(result.ip.data(), &address.ipv6.sin6_addr, sizeof(in6_addr));
  return result;
}

bool is_wildcard(const Address& address) {
  return address.ip == Address{}.ip || address.ip == Address::from_ipv4(0, 0).ip;
}

Result<HostAndPort> parse_host_and_port(std::string_view text) {
  const auto make_error = [text](std::string_view cause) {
    return Error{
        ErrorCode::invalid_argument,
        fmt::format(R"(address '{}' {}; expected "host:port" or "[ipv6]:port")", text, cause)};
  };
  const std::size_t colon_index = text.rfind(':');
  if (colon_index == std::string::npos) {
    return make_error("has no port");
  }
  HostAndPort endpoint{.host = std::string(text.substr(0, colon_index))};
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data() + colon_index + 1, end, endpoint.port);
  if (parsed.ec != std::errc() || parsed.ptr != end) {
    return make_error("has no port from 0 to 65535");
  }
  const bool has_brackets = endpoint.host.starts_with('[') && endpoint.host.ends_with(']');
  if (has_brackets) {
    endpoint.host = endpoint.host.substr(1, endpoint.host.size() - 2);
  }
  const bool has_colon = endpoint.host.find(':') != std::string::npos;
  // The interface of a scope may appear later.
  const HostAndPort without_scope{
      endpoint.host.substr(0, has_colon ? endpoint.host.find('%') : std::string::npos)};
  if (has_brackets != has_colon || endpoint.host.ends_with('%') ||
      endpoint.host.find('\0') != std::string::npos ||
      !(is_host_name(endpoint.host) || parse_numeric_address(without_scope))) {
    return make_error("has an invalid host");
  }
  return endpoint;
}

std::optional<Address> parse_numeric_address(const HostAndPort& endpoint) {
  if (endpoint.host.find('\0') != std::string::npos) {
    return std::nullopt;
  }
  if (in_addr ipv4{}; inet_pton(AF_INET, endpoint.host.c_str(), &ipv4) == 1) {
    return Address::from_ipv4(ntohl(ipv4.s_addr), endpoint.port);
  }
  if (endpoint.host.find(':') == std::string::npos) {
    return std::nullopt;
  }
  // Unlike inet_pton, this understands a scope such as "fe80::1%eth0".
  const auto addresses = look_up_addresses(endpoint, AI_NUMERICHOST);
  return addresses ? std::optional(addresses->front()) : std::nullopt;
}

Result<std::vector<Address>> resolve_addresses(const HostAndPort& endpoint) {
  if (const auto address = parse_numeric_address(endpoint)) {
    return std::vector{*address};
  }
  return look_up_addresses(endpoint,
                           endpoint.host.find(':') == std::string::npos ? 0 : AI_NUMERICHOST);
}

}  // namespace pullwire
