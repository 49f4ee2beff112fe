// Queries of the kernel's routes, through netlink. None needs a privilege or sends a packet.
#pragma once

#include <linux/netlink.h>

#include <optional>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "pullwire/result.hpp"
#include "runtime/os/system.hpp"

namespace pullwire {

/// An interface that has a default route in the main table.
struct DefaultInterface {
  std::uint32_t index = 0;
  std::string name;
  /// Another interface has a default route of that IP version with a lower metric.
  bool is_ipv4_backup = false;
  bool is_ipv6_backup = false;
  /// Whether it is a backup for each IP version in which it is one of several.
  bool is_backup = false;
  bool operator==(const DefaultInterface&) const = default;
};

/// Returns an empty string if there is no interface with `index`.
std::string find_interface_name(std::uint32_t index);

/// Not thread-safe.
class RoutingTable {
 public:
  enum class Change : std::uint8_t { none, specific_route, any };

  static Result<RoutingTable> open();

  /// Is readable while `read_changes` has something to read.
  int get_descriptor() const { return notifications_.get(); }
  /// Consumes the notifications. `specific_route` leaves `list_default_interfaces` as it was.
  Change read_changes();

  /// Returns the interfaces, primaries first, of each IP version that has more than one.
  std::vector<DefaultInterface> list_default_interfaces();
  /// Returns the index of the interface that the kernel chooses for UDP to `destination`, or 0.
  /// A `source` of {} is left to the kernel.
  std::uint32_t find_output_interface(const Address& source, const Address& destination);
  /// Whether the kernel chooses the IP address of `source` for IPv6 through the interface.
  bool is_preferred_source(const Address& source, const Address& destination,
                           std::uint32_t interface_index);
  /// Returns the index of the interface that has the address `local`, or 0.
  std::uint32_t find_owning_interface(const Address& local);
  /// Whether the kernel reaches `destination` by a default route of the main table, and the
  /// interface has another such route. It is false wherever a more specific route or a policy rule
  /// decides, or might: a query cannot tell which mark the firewall gives to a packet.
  bool is_alternative_interface(const Address& source, const Address& destination,
                                std::uint32_t interface_index);
  /// The same, but also true for the interface that the kernel has chosen.
  bool is_eligible_interface(const Address& source, const Address& destination,
                             std::uint32_t interface_index);

 private:
  struct Entry;
  struct Query;

  /// Sends `request` and calls `handle_reply` for each reply, until the end or an error.
  void run_request(nlmsghdr& request, const std::function<void(const nlmsghdr&)>& handle_reply);
  std::optional<Entry> look_up_route(const Query& query);
  bool has_opaque_rule(std::uint8_t family);

  UniqueDescriptor queries_;
  UniqueDescriptor notifications_;
  std::vector<std::byte> buffer_;
};

}  // namespace pullwire
