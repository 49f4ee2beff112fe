// The addresses, routes and kernel settings on the two sides of the emulator.
#pragma once

#include "lab/load/launch.hpp"
#include "lab/run/network_namespace.hpp"

namespace pullwire::lab {

/// Returns the dotted form of an address in host byte order.
std::string format_ipv4(std::uint32_t address);
/// Both namespaces use the same device names.
std::string get_device_name(std::uint32_t shard);

NamespaceSettings make_gateway_settings(const Scenario& scenario, Transport transport,
                                        std::uint32_t shard_count);
NamespaceSettings make_aggregator_settings(const Scenario& scenario, Transport transport,
                                           std::uint32_t shard_count);

}  // namespace pullwire::lab
