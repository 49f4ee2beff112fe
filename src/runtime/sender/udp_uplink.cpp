#include "runtime/sender/udp_uplink.hpp"

#include <fmt/core.h>
#include <net/if.h>

#include <algorithm>

namespace pullwire {
namespace {

constexpr Duration kRepairInterval = 1s;
/// Longer than any pause between the probes or handshakes of a route that is in use.
constexpr Duration kUnusedSocketTimeout = 10min;

}  // namespace

UdpUplink::UdpUplink(UplinkBinding binding, SenderPoller& poller, DatagramReader& reader,
                     const Logger& logger)
    : binding_(std::move(binding)), poller_(poller), reader_(reader), logger_(logger) {
  open_socket();
}

bool UdpUplink::read_datagrams(const BatchHandler& handle_batch) {
  if (!socket_) {
    return false;
  }
  bool has_more = false;
  std::map<Address, const UdpSocket*> late_handshake_sockets;
  const auto read_socket = [&](const UdpSocket& socket) {
    const std::span<Datagram> datagrams = reader_.read_datagrams(socket, binding_.index);
    for (Datagram& datagram : datagrams) {
      // A reset comes from a receiver that lacks the session, such as another behind a balancer.
      if (get_packet_kind(datagram.bytes) != PacketKind::reset_hint) {
        silences_.add_reply(datagram.route.remote);
        const auto dedicated = dedicated_sockets_.find(datagram.route.remote);
        if (dedicated != dedicated_sockets_.end() && &dedicated->second.socket == &socket) {
          dedicated->second.has_reply = true;
        } else if (dedicated != dedicated_sockets_.end()) {
          silences_.add_late_reply(datagram.route.remote);
          if (get_packet_kind(datagram.bytes) == PacketKind::handshake) {
            late_handshake_sockets[datagram.route.remote] = &socket;
          }
        }
      }
      datagram.route.local = {};
    }
    handle_batch(datagrams);
    has_more |= reader_.is_full();
  };
  read_socket(*socket_);
  for (const auto& [remote, dedicated] : dedicated_sockets_) {
    if (dedicated.replaced_socket) {
      read_socket(*dedicated.replaced_socket);
    }
    read_socket(dedicated.socket);
  }
  // The token in the answer is valid only from that port.
  for (const auto& [remote, socket] : late_handshake_sockets) {
    restore_source_port(remote, socket);
  }
  return has_more;
}

void UdpUplink::assign_socket(Instant now, const TransmitQueue& queue, Transmit& transmit) {
  Route& route = transmit.route;
  route.socket_index = 0;
  if (!socket_) {
    return;
  }
  if ((transmit.has_probe || get_packet_kind(queue.get_bytes(transmit)) == PacketKind::handshake) &&
      silences_.add_probe(now, route.remote)) {
    replace_source_port(now, route.remote);
  }
  if (const auto dedicated = dedicated_sockets_.find(route.remote);
      dedicated != dedicated_sockets_.end()) {
    dedicated->second.send_time = now;
    if (now >= dedicated->second.close_time) {
      close_socket(dedicated->second.replaced_socket);
    }
    const UdpSocket* socket = &dedicated->second.socket;
    route.socket_index = std::ranges::find(write_sockets_, socket) - write_sockets_.begin();
    if (route.socket_index == write_sockets_.size()) {
      write_sockets_.push_back(socket);
    }
  }
}

void UdpUplink::replace_source_port(Instant now, const Address& remote) {
  Result<UdpSocket> socket = create_socket();
  if (!socket) {
    return;  // The next period of silence tries again.
  }
  const auto entry = dedicated_sockets_.find(remote);
  if (entry == dedicated_sockets_.end()) {
    dedicated_sockets_.emplace(remote, DedicatedSocket{*std::move(socket)});
    return;
  }
  DedicatedSocket& dedicated = entry->second;
  dedicated.has_reply = false;
  std::optional previous = std::exchange(dedicated.socket, *std::move(socket));
  if (dedicated.replaced_socket) {
    close_socket(previous);
  } else {
    dedicated.replaced_socket = std::move(previous);
    dedicated.close_time = now + SilenceDetector::kExtendedTimeout;
  }
}

void UdpUplink::restore_source_port(const Address& remote, const UdpSocket* socket) {
  DedicatedSocket& dedicated = dedicated_sockets_.at(remote);
  if (std::exchange(dedicated.has_reply, true)) {
    return;
  }
  poller_.remove_socket(dedicated.socket.get_descriptor());
  if (dedicated.replaced_socket && &*dedicated.replaced_socket == socket) {
    dedicated.socket = *std::move(dedicated.replaced_socket);
    dedicated.replaced_socket = std::nullopt;
  } else {
    close_socket(dedicated.replaced_socket);
    dedicated_sockets_.erase(remote);
  }
}

void UdpUplink::close_socket(std::optional<UdpSocket>& socket) {
  if (socket) {
    poller_.remove_socket(socket->get_descriptor());
    socket.reset();
  }
}

void UdpUplink::close_unused_sockets(Instant now) {
  next_cleanup_time_ = now + kUnusedSocketTimeout;
  silences_.erase_older_than(now - kUnusedSocketTimeout);
  for (auto& [remote, dedicated] : dedicated_sockets_) {
    if (now >= dedicated.close_time) {
      close_socket(dedicated.replaced_socket);
    }
  }
  std::erase_if(dedicated_sockets_, [&](const auto& element) {
    const bool is_unused = now > element.second.send_time + kUnusedSocketTimeout;
    if (is_unused) {
      poller_.remove_socket(element.second.socket.get_descriptor());
    }
    return is_unused;
  });
}

void UdpUplink::write_datagrams(Instant now, const TransmitQueue& queue) {
  if (now >= next_cleanup_time_) {
    close_unused_sockets(now);
  }
  transmits_.clear();
  write_sockets_.assign(1, socket_ ? &*socket_ : nullptr);
  for (const Transmit& transmit : queue.get_transmits()) {
    if (transmit.route.socket_index == binding_.index && !transmit.route.is_tcp) {
      assign_socket(now, queue, transmits_.emplace_back(transmit));
    }
  }
  if (writer_.write_transmits(queue, transmits_, write_sockets_) || now < next_repair_time_) {
    return;
  }
  next_repair_time_ = now + kRepairInterval;
  if (!socket_ || interface_index_ != look_up_interface_index()) {
    close_sockets();
    open_socket();
  }
}

unsigned UdpUplink::look_up_interface_index() const {
  return binding_.interface.empty() ? 0 : if_nametoindex(binding_.interface.c_str());
}

Result<UdpSocket> UdpUplink::create_socket() {
  auto socket = UdpSocket::open_uplink(binding_.interface, binding_.local_address);
  if (socket) {
    if (const Status status = poller_.add_socket(socket->get_descriptor(), binding_.index);
        !status) {
      return status.error();
    }
  }
  return socket;
}

void UdpUplink::open_socket() {
  interface_index_ = look_up_interface_index();
  Result<UdpSocket> socket = create_socket();
  const Status status = socket ? Status() : socket.error();
  if (status) {
    socket_ = std::move(*socket);
  }
  if (std::exchange(is_failure_logged_, !status) == !status) {
    return;
  }
  if (status) {
    logger_.write_line(LogLevel::info, binding_.description + " is available");
  } else {
    logger_.write_line(LogLevel::warning,
                       fmt::format("{} is unavailable and will be retried: {}",
                                   binding_.description, status.error().message));
  }
}

void UdpUplink::close_sockets() {
  close_socket(socket_);
  for (auto& [remote, dedicated] : std::exchange(dedicated_sockets_, {})) {
    close_socket(dedicated.replaced_socket);
    poller_.remove_socket(dedicated.socket.get_descriptor());
  }
}

}  // namespace pullwire
