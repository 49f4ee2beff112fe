#include "runtime/sender/tcp_uplink.hpp"

#include <linux/tcp.h>
#include <poll.h>

namespace pullwire {
namespace {

/// A framed datagram and the timestamp option. Such a segment fits IPv6's smallest MTU.
constexpr int kSegmentSize = kBaseDatagramSize + 14;
/// Fits the 576 bytes that every IPv4 host accepts.
constexpr int kSmallSegmentSize = 536;
/// A connection that has carried this much has carried full segments.
constexpr std::uint64_t kProvenSize = 64_KiB;
/// A proxy may acknowledge what it never delivers.
constexpr Duration kSilenceTimeout = 3 * kKeepAliveInterval;
constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 5s;
constexpr std::string_view kCongestionControl = "bbr";

bool bind_socket(const UniqueDescriptor& socket, const UplinkBinding& binding, int family) {
  if (!binding.interface.empty() &&
      !set_socket_option(socket, SOL_SOCKET, SO_BINDTODEVICE, binding.interface)) {
    return false;
  }
  if (!binding.local_address) {
    return true;
  }
  const SocketAddress local = to_socket_address(*binding.local_address, family);
  return set_socket_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1) &&
         bind(socket.get(), &local.generic, sizeof local) == 0;
}

bool connect_socket(const UniqueDescriptor& socket, const Address& remote, int family) {
  SocketAddress address = to_socket_address(remote, family);
  socklen_t size = sizeof address;
  // Without a listener on this host, the socket may get the receiver's port and connect to itself.
  return (connect(socket.get(), &address.generic, size) == 0 || errno == EINPROGRESS) &&
         getsockname(socket.get(), &address.generic, &size) == 0 && to_address(address) != remote;
}

/// Returns the bytes per second that both the pacing rate and the congestion window allow.
double compute_send_rate(const tcp_info& info) {
  const double window = static_cast<double>(info.tcpi_snd_cwnd) * info.tcpi_snd_mss;
  return std::min(static_cast<double>(info.tcpi_pacing_rate),
                  window * 1e6 / std::max(info.tcpi_rtt, 1U));
}

}  // namespace

TcpUplink::~TcpUplink() {
  for (const auto& [remote, destination] : destinations_) {
    if (destination.stream) {
      poller_.remove_socket(destination.stream->get_descriptor());
    }
  }
}

bool TcpUplink::read_datagrams(const BatchHandler& handle_batch) {
  bool has_more = false;
  for (auto& [remote, destination] : destinations_) {
    if (!destination.stream) {
      continue;
    }
    destination.stream->read_datagrams(input_);
    has_more |= input_.has_more;
    const Instant now = read_clock();
    if (!input_.datagrams.empty()) {
      destination.unanswered_time = destination.failure_time = kNever;
      handle_batch(input_.datagrams);
    }
    flush_stream(now, destination);
  }
  return has_more;
}

void TcpUplink::write_datagrams(Instant now, const TransmitQueue& queue) {
  for (auto entry = destinations_.begin(); entry != destinations_.end();) {
    Destination& destination = entry->second;
    if (destination.stream && now - kSilenceTimeout > destination.unanswered_time) {
      close_stream(now, destination);
    }
    const bool is_unused = !destination.stream && now > destination.retry_time + kSilenceTimeout;
    entry = is_unused ? destinations_.erase(entry) : std::next(entry);
  }
  for (const Transmit& transmit : queue.get_transmits()) {
    if (!transmit.route.is_tcp || transmit.route.socket_index != binding_.index) {
      continue;
    }
    Destination& destination = destinations_[transmit.route.remote];
    if (!destination.stream && now >= destination.retry_time) {
      destination.stream = open_stream(transmit.route, destination.needs_small_segments);
      destination.unanswered_time = kNever;
      destination.retry_time = now + kMinRetryDelay;
    }
    if (destination.stream) {
      destination.stream->queue_transmit(queue, transmit);
      destination.unanswered_time = std::min(destination.unanswered_time, now);
    }
  }
  for (auto& [remote, destination] : destinations_) {
    if (destination.stream && destination.stream->has_pending_output()) {
      flush_stream(now, destination);
    }
  }
}

std::optional<TcpStream> TcpUplink::open_stream(const Route& route, bool needs_small_segments) {
  const int family = route.remote.is_ipv4() ? AF_INET : AF_INET6;
  auto socket = open_stream_socket(route.remote, kCongestionControl);
  if (!socket) {
    return std::nullopt;
  }
  if (!set_socket_option(*socket, IPPROTO_TCP, TCP_MAXSEG,
                         needs_small_segments ? kSmallSegmentSize : kSegmentSize) ||
      !bind_socket(*socket, binding_, family) || !connect_socket(*socket, route.remote, family) ||
      !poller_.add_socket(socket->get(), binding_.index, true)) {
    return std::nullopt;
  }
  return TcpStream(std::move(*socket), route);
}

void TcpUplink::flush_stream(Instant now, Destination& destination) {
  TcpStream& stream = *destination.stream;
  stream.flush_output();
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(stream.get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
  destination.acked_bytes = info.tcpi_bytes_acked;
  if (stream.get_error() != 0) {
    close_stream(now, destination);
    return;
  }
  SendState& state = (*send_states_)[stream.get_route().remote];
  // The kernel signals that a socket is writable again only after a write or a poll found it full.
  pollfd request{.fd = stream.get_descriptor(), .events = POLLOUT};
  state.is_writable = !stream.has_pending_output() &&
                      (info.tcpi_notsent_bytes < kMaxUnsentSize / 2 || poll(&request, 1, 0) != 0);
  if (info.tcpi_rtt != 0) {
    state.rate = std::max<double>(compute_send_rate(info), kBaseDatagramSize);
  }
  state.drain_time = now + from_seconds(info.tcpi_notsent_bytes / state.rate);
}

void TcpUplink::close_stream(Instant now, Destination& destination) {
  // A path that drops large segments without an ICMP error passes the SYN and little else.
  const std::uint64_t acked_bytes = std::exchange(destination.acked_bytes, 0);
  if (destination.stream->get_error() == ETIMEDOUT) {
    destination.needs_small_segments = acked_bytes != 0 && acked_bytes < kProvenSize;
  }
  poller_.remove_socket(destination.stream->get_descriptor());
  send_states_->erase(destination.stream->get_route().remote);
  destination.stream.reset();
  destination.failure_time = std::min(destination.failure_time, now);
  destination.retry_time =
      now + std::clamp((now - destination.failure_time) / 8, kMinRetryDelay, kMaxRetryDelay);
}

}  // namespace pullwire
