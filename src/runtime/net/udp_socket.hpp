// Non-blocking UDP sockets that set DF and stamp each arrival.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "runtime/os/system.hpp"

namespace pullwire {

/// Every method of an open socket is thread-safe.
class UdpSocket {
 public:
  /// Opens a sender's socket. Without `local_address` it has both IP versions, if the kernel
  /// does. `interface` may be empty.
  static Result<UdpSocket> open_uplink(const std::string& interface,
                                       const std::optional<Address>& local_address);
  /// Opens `count` sockets that share `address`. The kernel gives each datagram to the socket
  /// that its steering byte selects. Fails if any other socket holds the port.
  static Result<std::vector<UdpSocket>> open_listeners(const Address& address, bool is_ipv6_only,
                                                       std::uint32_t count);

  /// Opens a socket with this listener's address and a send buffer of its own. It gets no input.
  Result<UdpSocket> open_send_only_socket() const;

  int get_descriptor() const { return descriptor_.get(); }
  /// Returns AF_INET or AF_INET6.
  int get_family() const { return family_; }
  const Address& get_local_address() const { return local_address_; }
  /// Whether this listener has the wildcard address, so that each reply must name its source.
  bool is_wildcard_listener() const { return is_wildcard_listener_; }

  /// Returns how many payload bytes in full-size datagrams the receive buffer holds.
  std::uint64_t read_receive_capacity() const;
  /// Returns how often the receive buffer overflowed. A coalesced batch counts once.
  std::uint64_t read_drop_count() const;

 private:
  static Result<UdpSocket> create_socket(int family);
  static Result<UdpSocket> open_listener(const Address& address, bool is_ipv6_only,
                                         bool shares_port);
  Status bind_address(const Address& address);
  /// Whether the kernel accepted the option.
  bool set_option(int level, int name, int value) const;

  UniqueDescriptor descriptor_;
  int family_ = 0;
  Address local_address_;
  bool is_wildcard_listener_ = false;
  /// The arguments of `open_listeners`.
  bool is_ipv6_only_ = false;
  std::uint32_t listener_count_ = 0;
};

}  // namespace pullwire
