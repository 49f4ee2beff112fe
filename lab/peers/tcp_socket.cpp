#include "lab/peers/tcp_socket.hpp"

#include <fmt/format.h>
#include <linux/tcp.h>
#include <sys/socket.h>

#include <cerrno>
#include <climits>

#include "runtime/net/socket_address.hpp"

namespace pullwire::lab {
namespace {

int get_family(const Address& address) {
  return address.is_ipv4() ? AF_INET : AF_INET6;
}

template <typename Value>
bool set_option(const UniqueDescriptor& socket, int level, int name, const Value& value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

Status bind_socket(const UniqueDescriptor& socket, const Address& address) {
  const SocketAddress native = to_socket_address(address, get_family(address));
  if (bind(socket.get(), &native.generic, sizeof native) != 0) {
    return make_errno_error(fmt::format("bind to {}", to_string(address)));
  }
  return {};
}

bool set_congestion_control(int socket, std::string_view algorithm) {
  return setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size()) == 0;
}

Result<UniqueDescriptor> open_socket(const Address& address, Transport transport,
                                     std::string_view algorithm) {
  const int protocol = transport == Transport::mptcp ? IPPROTO_MPTCP : IPPROTO_TCP;
  auto opened = adopt_descriptor(
      socket(get_family(address), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol),
      fmt::format("open a socket for {}", to_string(transport)));
  if (opened && (!set_congestion_control(opened->get(), algorithm) ||
                 !set_option(*opened, IPPROTO_TCP, TCP_NODELAY, 1))) {
    return make_errno_error(fmt::format("select the congestion control {}", algorithm));
  }
  return opened;
}

}  // namespace

Result<Address> resolve_endpoint(const std::string& endpoint) {
  const auto parsed = parse_host_and_port(endpoint);
  if (!parsed) {
    return parsed.error();
  }
  const auto addresses = resolve_addresses(*parsed);
  if (!addresses) {
    return addresses.error();
  }
  return addresses->front();
}

Result<UniqueDescriptor> open_tcp_socket(const Address& remote, const TcpOptions& options) {
  auto opened = open_socket(remote, options.transport,
                            options.transport == Transport::tcp_cubic ? "cubic" : "bbr");
  if (!opened) {
    return opened;
  }
  const auto set_limit = [&](int level, int name, auto value) {
    return value == 0 || set_option(*opened, level, name, value);
  };
  if (!set_limit(IPPROTO_TCP, TCP_MAXSEG, options.max_segment_size) ||
      !set_limit(SOL_SOCKET, SO_MAX_PACING_RATE, options.max_pacing_rate) ||
      !set_limit(IPPROTO_TCP, TCP_NOTSENT_LOWAT, options.unsent_limit)) {
    return make_errno_error("set TCP_MAXSEG, SO_MAX_PACING_RATE or TCP_NOTSENT_LOWAT");
  }
  // Keep-alives reveal an aggregator that rebooted while the gateway only waited for its acks. The
  // largest probe count lets a connection outlast a cut. MPTCP before Linux 6.10 refuses them.
  constexpr int kMaxProbeCount = 127;
  set_option(*opened, IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set_option(*opened, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  if (set_option(*opened, IPPROTO_TCP, TCP_KEEPCNT, kMaxProbeCount)) {
    set_option(*opened, SOL_SOCKET, SO_KEEPALIVE, 1);
  }
  if (options.local_address) {
    if (const Status bound = bind_socket(*opened, *options.local_address); !bound) {
      return bound.error();
    }
  }
  return opened;
}

Result<UniqueDescriptor> open_tcp_connection(const Address& remote, const TcpOptions& options) {
  auto opened = open_tcp_socket(remote, options);
  if (!opened) {
    return opened;
  }
  const SocketAddress native = to_socket_address(remote, get_family(remote));
  if (connect(opened->get(), &native.generic, sizeof native) != 0 && errno != EINPROGRESS) {
    return make_errno_error(fmt::format("connect to {}", to_string(remote)));
  }
  return opened;
}

Result<UniqueDescriptor> open_tcp_listener(const Address& local, Transport transport) {
  // BBR would pace the acks at the tiny rate that it measures for them, and delay some by seconds.
  auto opened = open_socket(local, transport, "cubic");
  if (!opened) {
    return opened;
  }
  set_option(*opened, SOL_SOCKET, SO_REUSEADDR, 1);
  if (const Status bound = bind_socket(*opened, local); !bound) {
    return bound.error();
  }
  if (listen(opened->get(), INT_MAX) != 0) {
    return make_errno_error("listen");
  }
  return opened;
}

TcpState read_tcp_state(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  const double segment_size = info.tcpi_snd_mss;
  const double segments_in_flight = static_cast<double>(info.tcpi_unacked + info.tcpi_retrans) -
                                    info.tcpi_sacked - info.tcpi_lost;
  return {.round_trip_time = std::chrono::microseconds(info.tcpi_rtt),
          .pacing_rate = static_cast<double>(info.tcpi_pacing_rate),
          .congestion_window = info.tcpi_snd_cwnd * segment_size,
          .bytes_in_flight = segments_in_flight * segment_size,
          // The count of a connecting socket includes its SYN.
          .acknowledged_bytes = std::max<std::uint64_t>(info.tcpi_bytes_acked, 1) - 1,
          .unsent_bytes = info.tcpi_notsent_bytes};
}

void restart_bbr(int socket) {
  // The kernel initialises an algorithm only when it replaces another.
  set_congestion_control(socket, "reno");
  set_congestion_control(socket, "bbr");
}

}  // namespace pullwire::lab
