#include "lab/run/namespace_settings.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "lab/emulator/address_plan.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint32_t kEthernetMtu = 1500;
/// Frames that a device holds until the emulator reads them.
constexpr std::uint32_t kDeviceQueueLength = 32'000;
constexpr std::uint32_t kFirstRoutingTable = 100;
constexpr std::uint32_t kFirstShardTable = 1000;

template <typename... Arguments>
void append_line(std::string& text, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  text += fmt::format(format, std::forward<Arguments>(arguments)...) + "\n";
}

std::uint32_t get_device_mtu(const Scenario& scenario) {
  std::uint32_t mtu = kEthernetMtu;
  for (const GatewaySpec& gateway : scenario.gateways) {
    for (const PathSpec& path : gateway.paths) {
      mtu = std::max(mtu, path.mtu);
    }
  }
  return mtu;
}

std::uint32_t get_max_path_count(const Scenario& scenario) {
  std::size_t count = 0;
  for (const GatewaySpec& gateway : scenario.gateways) {
    count = std::max(count, gateway.paths.size());
  }
  return static_cast<std::uint32_t>(count);
}

std::vector<std::uint32_t> list_endpoints(const Scenario& scenario) {
  std::vector<std::uint32_t> endpoints;
  for (std::uint32_t aggregator = 0; aggregator < scenario.aggregators.count; ++aggregator) {
    endpoints.push_back(get_endpoint(aggregator, false));
    if (scenario.aggregators.standby) {
      endpoints.push_back(get_endpoint(aggregator, true));
    }
  }
  return endpoints;
}

NamespaceSettings make_common_settings(const Scenario& scenario, Transport transport,
                                       std::uint32_t shard_count) {
  NamespaceSettings settings{.sysctls = {{"ipv4/tcp_slow_start_after_idle", "0"},
                                         {"ipv4/tcp_no_metrics_save", "1"},
                                         {"ipv4/tcp_rmem", "4096 1048576 33554432"},
                                         {"ipv4/tcp_wmem", "4096 1048576 33554432"},
                                         {"ipv4/tcp_max_syn_backlog", "16384"},
                                         {"core/somaxconn", "16384"}}};
  append_line(settings.ip_commands, "link set lo up");
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    append_line(settings.tc_commands, "qdisc replace dev {} root noqueue", get_device_name(shard));
    append_line(settings.ip_commands, "link set {} mtu {} txqueuelen {} up", get_device_name(shard),
                get_device_mtu(scenario), kDeviceQueueLength);
  }
  if (transport == Transport::mptcp) {
    // Some kernels start a namespace with it off.
    settings.sysctls.emplace_back("mptcp/enabled", "1");
    append_line(settings.ip_commands, "mptcp limits set subflows 8 add_addr_accepted 0");
  }
  return settings;
}

/// The kernel has one MPTCP endpoint per path index, which is a backup only if it is for all.
void add_mptcp_endpoint(const Scenario& scenario, std::uint32_t path, std::string& commands) {
  const bool is_backup = std::ranges::all_of(scenario.gateways, [&](const GatewaySpec& gateway) {
    return path >= gateway.paths.size() || gateway.paths[path].backup;
  });
  append_line(commands, "mptcp endpoint add {} subflow{}", format_ipv4(get_path_address(path)),
              is_backup ? " backup" : "");
}

/// Calls `add_prefix(prefix, shard)` for each range of the gateways' own addresses.
void visit_own_prefixes(const Scenario& scenario, std::uint32_t shard_count,
                        const auto& add_prefix) {
  const std::uint32_t path_count =
      scenario.aggregators.lane_count != 0 ? get_max_path_count(scenario) : 0;
  for (std::uint32_t path = 0; path < path_count; ++path) {
    for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
      add_prefix(fmt::format("{}/{}",
                             format_ipv4(get_path_address(path, get_own_host(shard, shard_count))),
                             32 - count_own_host_bits(shard_count)),
                 shard);
    }
  }
}

}  // namespace

std::string format_ipv4(std::uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24U, (address >> 16U) & 0xffU,
                     (address >> 8U) & 0xffU, address & 0xffU);
}

std::string get_device_name(std::uint32_t shard) {
  return fmt::format("shard{}", shard);
}

NamespaceSettings make_gateway_settings(const Scenario& scenario, Transport transport,
                                        std::uint32_t shard_count) {
  NamespaceSettings settings = make_common_settings(scenario, transport, shard_count);
  settings.sysctls.emplace_back(
      "ipv4/ip_local_port_range",
      fmt::format("{} {}", kFirstGatewayPort, kFirstGatewayPort + kGatewayPortCount - 1));
  std::string& commands = settings.ip_commands;
  const bool is_tcp = transport != Transport::pullwire;
  for (std::uint32_t path = 0; path < get_max_path_count(scenario); ++path) {
    const std::string address = format_ipv4(get_path_address(path));
    append_line(commands, "address add {}/32 dev lo", address);
    if (is_tcp) {
      append_line(commands, "rule add from {} table {}", address, kFirstRoutingTable + path);
    }
    if (transport == Transport::mptcp) {
      add_mptcp_endpoint(scenario, path, commands);
    }
  }
  for (const std::uint32_t endpoint : list_endpoints(scenario)) {
    for (std::uint32_t gateway = 0; gateway < scenario.gateways.size(); ++gateway) {
      const std::string route =
          fmt::format("route add {} dev {}", format_ipv4(get_endpoint_address(endpoint, gateway)),
                      get_device_name(get_shard(gateway, shard_count)));
      append_line(commands, "{} src {}", route, format_ipv4(get_path_address(0)));
      // The TCP peers are told each path's MTU. pullwire has to discover it.
      const std::vector<PathSpec>& paths = scenario.gateways[gateway].paths;
      for (std::uint32_t path = 0; is_tcp && path < paths.size(); ++path) {
        append_line(commands, "{} table {} mtu {}", route, kFirstRoutingTable + path,
                    paths[path].mtu);
      }
    }
  }
  visit_own_prefixes(scenario, shard_count, [&](const std::string& prefix, std::uint32_t shard) {
    const std::uint32_t table = kFirstShardTable + shard;
    append_line(commands, "route add local {} dev lo", prefix);
    append_line(commands, "rule add from {} table {}", prefix, table);
    append_line(commands, "route replace default dev {} table {}", get_device_name(shard), table);
  });
  return settings;
}

NamespaceSettings make_aggregator_settings(const Scenario& scenario, Transport transport,
                                           std::uint32_t shard_count) {
  NamespaceSettings settings = make_common_settings(scenario, transport, shard_count);
  for (const std::uint32_t endpoint : list_endpoints(scenario)) {
    append_line(settings.ip_commands, "address add {}/32 dev lo",
                format_ipv4(get_endpoint_address(endpoint)));
  }
  for (std::uint32_t gateway = 0; gateway < scenario.gateways.size(); ++gateway) {
    for (std::uint32_t path = 0; path < scenario.gateways[gateway].paths.size(); ++path) {
      append_line(settings.ip_commands, "route add {} dev {}",
                  format_ipv4(get_path_address(path, gateway)),
                  get_device_name(get_shard(gateway, shard_count)));
    }
  }
  visit_own_prefixes(scenario, shard_count, [&](const std::string& prefix, std::uint32_t shard) {
    append_line(settings.ip_commands, "route add {} dev {}", prefix, get_device_name(shard));
  });
  return settings;
}

}  // namespace pullwire::lab
