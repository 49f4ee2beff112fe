// Finds a sender's uplinks in the routing table.
#pragma once

#include <map>

#include "runtime/net/routing_table.hpp"
#include "runtime/sender/uplink_set.hpp"

namespace pullwire {

/// While the application's only uplink is the default one, each further interface with a default
/// route is an uplink too, for the destinations that depend on a default route. The default uplink
/// stays, so whatever the kernel can reach is reached. See journal/uplink-discovery.md.
/// Not thread-safe.
class UplinkDiscovery {
 public:
  UplinkDiscovery(UplinkSet& uplinks, SenderPoller& poller, const Logger& logger);

  /// Add and remove the application's uplinks.
  Status add_uplink(Instant now, const Uplink& uplink);
  Status remove_uplink(Instant now, const Uplink& uplink);
  /// Follows SenderPoller::kRoutingIndex.
  void handle_route_changes(Instant now);
  /// Queries the routes again, at most once a second. The kernel also selects its default route by
  /// the state of each router's neighbor entry, and sends no notification when that changes it.
  void poll_routes(Instant now);
  void close_sockets();

 private:
  struct DiscoveredUplink {
    DefaultInterface interface;
    /// The answers that the core has been given.
    std::map<Address, bool> is_used_by_destination;
  };

  void read_interfaces();
  /// Makes `discovered_` match `interfaces_` and the current routes.
  void update_uplinks(Instant now);
  bool is_current(const DiscoveredUplink& uplink);
  void add_discovered_uplink(Instant now, const DefaultInterface& interface);
  /// Returns the interface of the default uplink for `destination`, if it has a route.
  std::string find_default_name(const Address& destination);

  UplinkSet& uplinks_;
  SenderPoller& poller_;
  const Logger& logger_;
  /// Empty where netlink is forbidden.
  std::optional<RoutingTable> table_;
  bool has_default_uplink_ = false;
  std::size_t named_uplink_count_ = 0;
  std::vector<DefaultInterface> interfaces_;
  std::vector<std::shared_ptr<DiscoveredUplink>> discovered_;
  std::map<Address, std::string> default_names_;
  Instant next_poll_time_;
};

}  // namespace pullwire
