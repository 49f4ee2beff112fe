#include "runtime/receiver/tcp_server.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/resource.h>

#include <climits>

#include "runtime/net/socket_address.hpp"
#include "runtime/net/socket_options.hpp"

namespace pullwire {
namespace {

constexpr Duration kExpiryInterval = 1s;
constexpr Duration kWarningInterval = 1min;
/// The listener stays readable while the process has no descriptor or memory left.
constexpr Duration kAcceptRetryDelay = 20ms;
/// BBR would pace the replies at the low rate that it measures for them. Every user may select
/// this.
constexpr std::string_view kCongestionControl = "reno";

std::size_t read_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace

Result<std::unique_ptr<TcpServer>> TcpServer::open(std::uint32_t shard_count) {
  std::vector<UniqueDescriptor> epolls;
  while (epolls.size() < shard_count) {
    auto epoll =
        open_private_descriptor("epoll_create1", [] { return epoll_create1(EPOLL_CLOEXEC); });
    if (!epoll) {
      return epoll.error();
    }
    epolls.push_back(std::move(*epoll));
  }
  auto stop_descriptor = open_event_descriptor();
  if (!stop_descriptor) {
    return stop_descriptor.error();
  }
  return std::make_unique<TcpServer>(std::move(epolls), std::move(*stop_descriptor));
}

TcpServer::TcpServer(std::vector<UniqueDescriptor> epolls, UniqueDescriptor stop_descriptor)
    : limits_(TcpAdmission::choose_limits(read_descriptor_limit())),
      connections_(std::move(epolls), limits_),
      stop_descriptor_(std::move(stop_descriptor)) {}

TcpServer::~TcpServer() {
  if (thread_.joinable()) {
    set_event_descriptor(stop_descriptor_);
    thread_.join();
  }
}

Status TcpServer::add_listener(const Address& address, bool is_ipv6_only) {
  auto socket = open_stream_socket(address, kCongestionControl);
  if (!socket) {
    return socket.error();
  }
  const SocketAddress local = to_socket_address(address, address.is_ipv4() ? AF_INET : AF_INET6);
  if (const Status status = set_socket_options(
          socket->get(),
          {{"SO_REUSEADDR", SOL_SOCKET, SO_REUSEADDR, 1},
           {"SO_TIMESTAMPNS", SOL_SOCKET, SO_TIMESTAMPNS, 1},
           {"IPV6_V6ONLY", IPPROTO_IPV6, IPV6_V6ONLY, is_ipv6_only ? 1 : 0, !address.is_ipv4()}});
      !status) {
    return status.error();
  }
  if (bind(socket->get(), &local.generic, sizeof local) != 0 ||
      listen(socket->get(), INT_MAX) != 0) {
    return make_errno_error("listen on TCP " + to_string(address));
  }
  listeners_.push_back(std::move(*socket));
  return {};
}

void TcpServer::start(const Logger& logger) {
  thread_ = start_thread("pullwire-tcp", [this, &logger] { run_loop(logger); });
}

void TcpServer::run_loop(const Logger& logger) {
  std::vector<pollfd> entries = {{.fd = stop_descriptor_.get(), .events = POLLIN}};
  for (const UniqueDescriptor& listener : listeners_) {
    entries.push_back({.fd = listener.get(), .events = POLLIN});
  }
  Instant expiry_time;
  Instant warning_time;
  while (entries.front().revents == 0) {
    poll(entries.data(), entries.size(), kExpiryInterval / 1ms);
    for (const pollfd& entry : std::span(entries).subspan(1)) {
      if (entry.revents != 0) {
        accept_connection(entry.fd);
      }
    }
    const Instant now = read_clock();
    if (now >= expiry_time) {
      expiry_time = now + kExpiryInterval;
      connections_.close_expired_connections(now);
    }
    if (now >= warning_time && connections_.take_overflow_flag()) {
      warning_time = now + kWarningInterval;
      logger.write_line(LogLevel::warning,
                        fmt::format("senders need more than {} TCP connections, so some are "
                                    "closed; raise RLIMIT_NOFILE and restart",
                                    limits_.authenticated_count));
    }
  }
}

void TcpServer::accept_connection(int listener) {
  SocketAddress remote{};
  SocketAddress local{};
  socklen_t size = sizeof remote;
  UniqueDescriptor socket = UniqueDescriptor::open_private(
      [&] { return accept4(listener, &remote.generic, &size, SOCK_NONBLOCK | SOCK_CLOEXEC); });
  if (socket && getsockname(socket.get(), &local.generic, &size) == 0) {
    const Route route{.remote = to_address(remote), .local = to_address(local), .is_tcp = true};
    connections_.add_connection(read_clock(), TcpStream(std::move(socket), route));
  } else if (errno != EAGAIN && errno != ECONNABORTED) {
    std::this_thread::sleep_for(kAcceptRetryDelay);
  }
}

}  // namespace pullwire
