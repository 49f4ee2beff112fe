// Addresses and routes.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>

namespace pullwire {

/// An IP address and port. IPv4 addresses are stored IPv4-mapped (::ffff:a.b.c.d).
struct Address {
  std::array<std::uint8_t, 16> ip{};
  std::uint16_t port = 0;
  std::uint32_t scope_id = 0;

  /// `host` is in host byte order.
  static Address from_ipv4(std::uint32_t host, std::uint16_t port);

  bool is_ipv4() const;
  /// Returns the size of the IP and UDP headers.
  std::uint32_t get_header_size() const { return is_ipv4() ? 28 : 48; }
  auto operator<=>(const Address&) const = default;
};

/// Returns "a.b.c.d:port" or "[ipv6]:port".
std::string to_string(const Address& address);

/// By how much TCP's header with timestamps, and a datagram's length, exceed UDP's header.
inline constexpr std::uint32_t kTcpHeaderExcess = 26;

/// The way that a datagram came or goes.
struct Route {
  /// The uplink's index at a sender; the listen address's index at a receiver.
  std::uint32_t socket_index = 0;
  Address remote;
  /// At a receiver, the address that was reached and that replies come from. Otherwise unset.
  Address local;
  /// At a multi-homed receiver, the interface of `local` if the kernel's route uses another. Each
  /// reply then leaves through both. Otherwise 0.
  std::uint32_t reply_interface_index = 0;
  /// Whether the datagrams travel in a TCP connection, each after its length.
  bool is_tcp = false;

  /// Returns the bytes that the transport adds to a datagram.
  std::uint32_t get_header_size() const {
    return remote.get_header_size() + (is_tcp ? kTcpHeaderExcess : 0);
  }
  /// Returns how many copies of each datagram are sent.
  std::uint32_t get_copy_count() const { return reply_interface_index == 0 ? 1 : 2; }
  auto operator<=>(const Route&) const = default;
};

}  // namespace pullwire
