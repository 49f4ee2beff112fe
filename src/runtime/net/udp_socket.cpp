#include "runtime/net/udp_socket.hpp"

#include <fmt/core.h>
#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include "runtime/net/socket_address.hpp"
#include "runtime/net/socket_options.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {
namespace {

// The kernel caps both at net.core.rmem_max and net.core.wmem_max.
constexpr int kReceiveBufferSize = 16 << 20;
constexpr int kSendBufferSize = 4 << 20;
// The kernel charges about 2,300 bytes for a datagram of 1,400.
constexpr double kPayloadFraction = 0.6;

int select_family(const Address& address) {
  return address.is_ipv4() ? AF_INET : AF_INET6;
}

// Sockets are numbered in the order in which they were bound.
Status attach_steering_program(const UdpSocket& socket, std::uint32_t socket_count) {
  std::array<sock_filter, 3> instructions = {{
      {.code = BPF_LD | BPF_B | BPF_ABS, .k = kSteeringByteOffset},
      {.code = BPF_ALU | BPF_MOD, .k = socket_count},
      {.code = BPF_RET | BPF_A},
  }};
  const sock_fprog program{.len = instructions.size(), .filter = instructions.data()};
  if (setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                 sizeof program) != 0) {
    return make_errno_error("setsockopt SO_ATTACH_REUSEPORT_CBPF");
  }
  return {};
}

}  // namespace

Result<UdpSocket> UdpSocket::create_socket(int family) {
  auto descriptor = open_private_descriptor(
      family == AF_INET ? "IPv4 socket" : "IPv6 socket",
      [family] { return socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
  if (!descriptor) {
    return descriptor.error();
  }
  UdpSocket result;
  result.descriptor_ = std::move(*descriptor);
  result.family_ = family;
  // PMTUDISC_PROBE sets DF and ignores the kernel's path MTU, which forged ICMP could lower.
  if (const Status status =
          set_socket_options(result.get_descriptor(),
                             {{"IP_MTU_DISCOVER", IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE},
                              {"IPV6_MTU_DISCOVER", IPPROTO_IPV6, IPV6_MTU_DISCOVER,
                               IPV6_PMTUDISC_PROBE, family == AF_INET6},
                              {"IPV6_DONTFRAG", IPPROTO_IPV6, IPV6_DONTFRAG, 1, family == AF_INET6},
                              {"IPV6_V6ONLY", IPPROTO_IPV6, IPV6_V6ONLY, 0, family == AF_INET6},
                              {"SO_TIMESTAMPNS", SOL_SOCKET, SO_TIMESTAMPNS, 1},
                              {"SO_RCVBUF", SOL_SOCKET, SO_RCVBUF, kReceiveBufferSize},
                              {"SO_SNDBUF", SOL_SOCKET, SO_SNDBUF, kSendBufferSize}});
      !status) {
    return status.error();
  }
  return result;
}

Result<UdpSocket> UdpSocket::open_uplink(const std::string& interface,
                                         const std::optional<Address>& local_address) {
  auto result = create_socket(local_address ? select_family(*local_address) : AF_INET6);
  if (!result && !local_address) {
    result = create_socket(AF_INET);  // The kernel was booted without IPv6.
  }
  if (!result) {
    return result;
  }
  if (!interface.empty() &&
      setsockopt(result->get_descriptor(), SOL_SOCKET, SO_BINDTODEVICE, interface.data(),
                 static_cast<socklen_t>(interface.size())) != 0) {
    return make_errno_error(fmt::format("bind to interface '{}'", interface));
  }
  if (const Status status = result->bind_address(local_address.value_or(Address{})); !status) {
    return status.error();
  }
  return result;
}

Result<UdpSocket> UdpSocket::open_listener(const Address& address, bool is_ipv6_only,
                                           bool shares_port) {
  auto socket = create_socket(select_family(address));
  if (!socket) {
    return socket;
  }
  const bool is_ipv4 = address.is_ipv4();
  socket->is_wildcard_listener_ = is_wildcard(address);
  socket->is_ipv6_only_ = is_ipv6_only;
  // Without GRO, the kernel delivers datagrams one by one.
  std::ignore = socket->set_option(SOL_UDP, UDP_GRO, 1);
  if (const Status status = set_socket_options(
          socket->get_descriptor(),
          {{"SO_REUSEPORT", SOL_SOCKET, SO_REUSEPORT, shares_port ? 1 : 0},
           {"IPV6_V6ONLY", IPPROTO_IPV6, IPV6_V6ONLY, is_ipv6_only ? 1 : 0, !is_ipv4},
           {"IP_PKTINFO", IPPROTO_IP, IP_PKTINFO, socket->is_wildcard_listener_ ? 1 : 0, is_ipv4},
           {"IPV6_RECVPKTINFO", IPPROTO_IPV6, IPV6_RECVPKTINFO,
            socket->is_wildcard_listener_ ? 1 : 0, !is_ipv4}});
      !status) {
    return status.error();
  }
  if (const Status status = socket->bind_address(address); !status) {
    return status.error();
  }
  return socket;
}

Result<UdpSocket> UdpSocket::open_send_only_socket() const {
  if (!set_option(SOL_SOCKET, SO_REUSEPORT, 1)) {
    return make_errno_error("setsockopt SO_REUSEPORT");
  }
  auto socket = open_listener(local_address_, is_ipv6_only_, true);
  // The program selects only the listeners. A single listener has had none so far.
  if (const Status status = socket ? attach_steering_program(*socket, listener_count_) : Status();
      !status) {
    return status.error();
  }
  return socket;
}

Result<std::vector<UdpSocket>> UdpSocket::open_listeners(const Address& address, bool is_ipv6_only,
                                                         std::uint32_t count) {
  std::vector<UdpSocket> sockets;
  while (sockets.size() < count) {
    // The first socket binds without SO_REUSEPORT, so it fails if another receiver has the port.
    auto socket = open_listener(sockets.empty() ? address : sockets.front().local_address_,
                                is_ipv6_only, !sockets.empty());
    if (!socket) {
      return socket.error();
    }
    socket->listener_count_ = count;
    if (count > 1 && !socket->set_option(SOL_SOCKET, SO_REUSEPORT, 1)) {
      return make_errno_error("setsockopt SO_REUSEPORT");
    }
    sockets.push_back(std::move(*socket));
  }
  if (count > 1) {
    if (const Status status = attach_steering_program(sockets.front(), count); !status) {
      return status.error();
    }
  }
  return sockets;
}

std::uint64_t UdpSocket::read_receive_capacity() const {
  int size = 0;
  socklen_t length = sizeof size;
  getsockopt(get_descriptor(), SOL_SOCKET, SO_RCVBUF, &size, &length);
  return static_cast<std::uint64_t>(size * kPayloadFraction);
}

std::uint64_t UdpSocket::read_drop_count() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> counters{};
  socklen_t length = sizeof counters;
  getsockopt(get_descriptor(), SOL_SOCKET, SO_MEMINFO, counters.data(), &length);
  return counters[SK_MEMINFO_DROPS];
}

Status UdpSocket::bind_address(const Address& address) {
  SocketAddress socket_address = to_socket_address(address, family_);
  socklen_t length = sizeof socket_address;
  if (bind(get_descriptor(), &socket_address.generic, length) != 0 ||
      getsockname(get_descriptor(), &socket_address.generic, &length) != 0) {
    return make_errno_error("bind to " + to_string(address));
  }
  local_address_ = to_address(socket_address);
  return {};
}

bool UdpSocket::set_option(int level, int name, int value) const {
  return setsockopt(get_descriptor(), level, name, &value, sizeof value) == 0;
}

}  // namespace pullwire
