// An anonymous network namespace. The kernel removes it with its last process and descriptor, so
// nothing is left behind however the lab ends.
#pragma once

#include <string>
#include <vector>

#include "runtime/os/system.hpp"

namespace pullwire::lab {

struct NamespaceSettings {
  /// Pairs of a path under /proc/sys/net and its value.
  std::vector<std::pair<std::string, std::string>> sysctls;
  /// Lines for `ip -batch` and `tc -batch`.
  std::string ip_commands;
  std::string tc_commands;
};

/// Moves the calling process, which has one thread, into a new network namespace and returns that.
/// A process that is not root first becomes root of a new user namespace.
Result<UniqueDescriptor> enter_new_network_namespace();

/// Applies `settings` to the calling process's network namespace.
Status configure_network_namespace(const NamespaceSettings& settings);

/// Returns the packets that the devices of the namespace dropped because nobody read them in time.
std::uint64_t count_transmit_drops(const UniqueDescriptor& network_namespace);

}  // namespace pullwire::lab
