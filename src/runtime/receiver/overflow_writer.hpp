// Sends the replies that do not fit a listener's send buffer.
#pragma once

#include <map>

#include "base/datagram.hpp"
#include "runtime/net/routing_table.hpp"
#include "runtime/net/udp_socket.hpp"

namespace pullwire {

/// A datagram counts against its socket until it leaves the host, so one interface with a stalled
/// transmit queue blocks a listener for all interfaces. This has a socket for each output
/// interface. Not thread-safe.
class OverflowWriter {
 public:
  /// Sends one copy of `transmit` from the address of `listener`. After a failure it is lost.
  void write_transmit(Instant now, const UdpSocket& listener, const TransmitQueue& queue,
                      const Transmit& transmit);

 private:
  /// Returns 0 if there is no route, or netlink is forbidden.
  std::uint32_t find_output_interface(const Route& route);

  Result<RoutingTable> table_ = RoutingTable::open();
  /// When the cached interfaces and the failures to open a socket are discarded.
  Instant expiry_time_;
  std::map<Route, std::uint32_t> output_interfaces_;
  /// By `Route::socket_index` and output interface.
  std::map<std::pair<std::uint32_t, std::uint32_t>, Result<UdpSocket>> sockets_;
};

}  // namespace pullwire
