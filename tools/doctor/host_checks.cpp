// Checks of the kernel's UDP support and of its routes.
#include <fmt/format.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <fstream>

#include "base/datagram.hpp"
#include "common/errors.hpp"
#include "common/values.hpp"
#include "doctor/checks.hpp"
#include "runtime/net/routing_table.hpp"
#include "runtime/net/socket_address.hpp"
#include "runtime/net/udp_socket.hpp"

namespace pullwire::tool {
namespace {

/// Below this, a sender's bursts on a fast uplink block on the socket.
constexpr std::uint64_t kMinSendBuffer = 1_MiB;

UdpSocket open_probe_socket() {
  return get_value(UdpSocket::open_uplink("", std::nullopt));
}

int read_socket_option(const UdpSocket& socket, int level, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  check_call(getsockopt(socket.get_descriptor(), level, name, &value, &size), "getsockopt");
  return value;
}

std::string format_ip(const Address& address) {
  const std::string text = to_string(address);
  return text.substr(0, text.rfind(':'));
}

/// The kernel applies the larger of the two settings; 1 is strict.
bool has_strict_reverse_path_filter(const std::string& interface) {
  int mode = 0;
  for (const std::string& name : {std::string("all"), interface}) {
    int value = 0;
    std::ifstream("/proc/sys/net/ipv4/conf/" + name + "/rp_filter") >> value;
    mode = std::max(mode, value);
  }
  return mode == 1;
}

/// Makes the kernel choose a route. It sends nothing. Returns the source address.
Address connect_socket(const UdpSocket& socket, const Address& destination) {
  SocketAddress address = to_socket_address(destination, socket.get_family());
  socklen_t size = socket.get_family() == AF_INET ? sizeof address.ipv4 : sizeof address.ipv6;
  check_call(connect(socket.get_descriptor(), &address.generic, size), "no route");
  check_call(getsockname(socket.get_descriptor(), &address.generic, &size), "getsockname");
  return to_address(address);
}

Finding check_mtu(const UdpSocket& socket, const Address& destination, const std::string& label) {
  const auto mtu = static_cast<std::size_t>(socket.get_family() == AF_INET
                                                ? read_socket_option(socket, IPPROTO_IP, IP_MTU)
                                                : read_socket_option(socket, SOL_IPV6, IPV6_MTU));
  const std::size_t required = kBaseDatagramSize + destination.get_header_size();
  return {mtu < required ? Severity::failure : Severity::ok, "mtu",
          fmt::format("{}: {} bytes", label, mtu),
          fmt::format("raise the route's MTU to at least {}", required)};
}

Finding check_egress(const Uplink& uplink, const Address& source, const Address& destination,
                     const std::string& label) {
  RoutingTable table = get_value(RoutingTable::open());
  const std::string routed = find_interface_name(table.find_output_interface(source, destination));
  const std::string used = uplink.interface.empty() ? routed : uplink.interface;
  Finding finding{.check = "route",
                  .detail = fmt::format("{}: from {} through {}", label, format_ip(source), used)};
  const std::string owner = find_interface_name(table.find_owning_interface(source));
  if (uplink.interface.empty() && !owner.empty() && owner != routed && routed != "lo") {
    finding.severity = Severity::warning;
    finding.detail += fmt::format(", but that address belongs to {}", owner);
    finding.advice =
        fmt::format("name the uplink \"{}\", or add a rule: ip rule add from {} table N", owner,
                    format_ip(source));
  } else if (used != routed && destination.is_ipv4() && has_strict_reverse_path_filter(used)) {
    finding.severity = Severity::failure;
    finding.detail += ", where strict reverse path filtering drops the replies";
    finding.advice = fmt::format("sysctl -w net/ipv4/conf/{}/rp_filter=2", used);
  }
  return finding;
}

}  // namespace

Findings check_socket_buffers(std::uint64_t link_buffer) {
  const UdpSocket socket = open_probe_socket();
  const std::uint64_t receive_capacity = socket.read_receive_capacity();
  // The kernel reports twice the size that it granted.
  const auto send_size =
      static_cast<std::uint64_t>(read_socket_option(socket, SOL_SOCKET, SO_SNDBUF)) / 2;
  return {{receive_capacity < link_buffer ? Severity::warning : Severity::ok, "receive_buffer",
           fmt::format("a socket holds {} of payload",
                       format_size(static_cast<double>(receive_capacity))),
           "a receiver grants less credit than its link allows: sysctl -w "
           "net.core.rmem_max=16777216"},
          {send_size < kMinSendBuffer ? Severity::warning : Severity::ok, "send_buffer",
           fmt::format("a socket gets {}", format_size(static_cast<double>(send_size))),
           "sysctl -w net.core.wmem_max=4194304"}};
}

Findings check_offloads() {
  const UdpSocket socket = open_probe_socket();
  Findings findings;
  for (const auto& [check, name, value] :
       {std::tuple("udp_gso", UDP_SEGMENT, 1200), std::tuple("udp_gro", UDP_GRO, 1)}) {
    const bool is_supported =
        setsockopt(socket.get_descriptor(), SOL_UDP, name, &value, sizeof value) == 0;
    findings.push_back({is_supported ? Severity::ok : Severity::warning, check,
                        is_supported ? "the kernel supports it" : "the kernel does not support it",
                        "it works without, with more CPU per packet; Linux 5.0 and later have it"});
  }
  return findings;
}

Findings check_listen_address(const std::string& address) {
  const Address first = get_value(resolve_addresses(get_value(parse_host_and_port(address)))).at(0);
  // Binding the port itself could take it from a receiver that is starting.
  const auto socket = UdpSocket::open_uplink("", Address{first.ip, 0, first.scope_id});
  if (!socket) {
    return {{Severity::failure, "listen", fmt::format("{}: {}", address, socket.error().message),
             "listen on an address of this host, or on 0.0.0.0"}};
  }
  return {{Severity::ok, "listen", fmt::format("{} is a local address", address)}};
}

std::vector<Uplink> discover_uplinks(const std::vector<Address>& destinations) {
  RoutingTable table = get_value(RoutingTable::open());
  std::vector<Uplink> uplinks;
  for (const DefaultInterface& interface : table.list_default_interfaces()) {
    if (std::ranges::any_of(destinations, [&](const Address& destination) {
          return table.is_alternative_interface({}, destination, interface.index);
        })) {
      uplinks.push_back({.interface = interface.name, .backup = interface.is_backup});
    }
  }
  // The default uplink would fail over to the others, and so hide that its own route is dead.
  Uplink first;
  for (const Address& destination : destinations) {
    if (!uplinks.empty() && first.interface.empty()) {
      first.interface = find_interface_name(table.find_output_interface({}, destination));
    }
  }
  std::erase_if(uplinks, [&](const Uplink& uplink) { return uplink.interface == first.interface; });
  uplinks.insert(uplinks.begin(), first);
  return uplinks;
}

Findings check_route(const Uplink& uplink, const Address& destination) {
  const std::string label = fmt::format("{} to {}", format_uplink(uplink), to_string(destination));
  const auto local = parse_numeric_address({uplink.local_address});
  if (local && local->is_ipv4() != destination.is_ipv4()) {
    return {};
  }
  try {
    const UdpSocket socket = get_value(UdpSocket::open_uplink(uplink.interface, local));
    const Address source = connect_socket(socket, destination);
    return {check_egress(uplink, source, destination, label),
            check_mtu(socket, destination, label)};
  } catch (const std::runtime_error& error) {
    return {{Severity::failure, "route", fmt::format("{}: {}", label, error.what()),
             "check `ip address` and `ip route` for this uplink"}};
  }
}

}  // namespace pullwire::tool
