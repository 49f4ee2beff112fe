// Chooses the interface of a multi-homed receiver's replies.
#pragma once

#include <map>
#include <span>

#include "base/datagram.hpp"
#include "runtime/net/routing_table.hpp"

namespace pullwire {

/// With two default routes, the kernel sends every reply by the first, even if it is dead or its
/// provider drops the other's source addresses. See journal/uplink-discovery.md. Not thread-safe.
class ReplyRouter {
 public:
  /// Where netlink is forbidden, the kernel's route is the only one.
  ReplyRouter();

  /// Sets each `Route::reply_interface_index`. Sees a change of the routes within a second.
  void assign_interfaces(std::span<Datagram> datagrams);

 private:
  std::uint32_t find_reply_interface(RoutingTable& table, const Route& route);

  Result<RoutingTable> table_;
  Instant next_check_time_;
  std::map<Route, std::uint32_t> reply_interfaces_;
  std::vector<DefaultInterface> interfaces_;
};

}  // namespace pullwire
