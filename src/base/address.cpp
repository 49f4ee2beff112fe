#include "base/address.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <cstring>

namespace pullwire {
namespace {

constexpr std::array<std::uint8_t, 12> kIpv4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

Address Address::from_ipv4(std::uint32_t host, std::uint16_t port) {
  Address address{.port = port};
  const std::uint32_t network_order = htonl(host);
  std::memcpy(address.ip.data(), kIpv4Prefix.data(), kIpv4Prefix.size());
  std::memcpy(&address.ip[kIpv4Prefix.size()], &network_order, sizeof network_order);
  return address;
}

bool Address::is_ipv4() const {
  return std::memcmp(ip.data(), kIpv4Prefix.data(), kIpv4Prefix.size()) == 0;
}

std::string to_string(const Address& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (address.is_ipv4()) {
    inet_ntop(AF_INET, &address.ip[kIpv4Prefix.size()], text.data(), text.size());
    return fmt::format("{}:{}", text.data(), address.port);
  }
  inet_ntop(AF_INET6, address.ip.data(), text.data(), text.size());
  return fmt::format("[{}]:{}", text.data(), address.port);
}

}  // namespace pullwire
