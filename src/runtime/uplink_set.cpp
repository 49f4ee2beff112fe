#include "runtime/uplink_set.hpp"

#include <fmt/core.h>
#include <net/if.h>

#include <algorithm>

namespace pullwire {
namespace {

constexpr Duration kRepairInterval = 1s;
/// Longer than any pause between the probes or handshakes of a route that is in use.
constexpr Duration kUnusedSocketTimeout = 10min;

std::string describe_uplink(const Uplink& uplink) {
  return fmt::format("uplink (interface '{}', local_address '{}')", uplink.interface,
                     uplink.local_address);
}

// The kernel's rule for device names.
bool is_interface_name(std::string_view name) {
  return name.size() < IFNAMSIZ && name != "." && name != ".." &&
         std::ranges::none_of(name, [](char character) {
           return character == '/' || character == ':' ||
                  static_cast<unsigned char>(character) <= ' ';
         });
}

unsigned look_up_interface_index(const Uplink& uplink) {
  return uplink.interface.empty() ? 0 : if_nametoindex(uplink.interface.c_str());
}

}  // namespace

Error make_uplink_error(const Uplink& uplink, std::string_view cause) {
  return {ErrorCode::invalid_argument, fmt::format("{} {}", describe_uplink(uplink), cause)};
}

Status UplinkSet::add_uplink(Instant now, const Uplink& uplink,
                             decltype(UplinkConfig::find_name) find_name) {
  if (!is_interface_name(uplink.interface)) {
    return make_uplink_error(
        uplink, "has an invalid interface; expected at most 15 bytes without '/', ':' or spaces");
  }
  const auto local_address = parse_numeric_address({.host = uplink.local_address});
  if (!local_address && !uplink.local_address.empty()) {
    return make_uplink_error(
        uplink, "has an invalid local_address; expected an IP address without brackets or port");
  }
  if (find_uplink(uplink)) {
    return make_uplink_error(uplink, "is already present");
  }
  if (!find_name) {
    find_name = [name = uplink.interface.empty() ? uplink.local_address : uplink.interface](
                    const Address&) { return std::optional(name); };
  }
  const auto index =
      core_.add_uplink(now, {.is_backup = uplink.backup,
                             .supports_ipv4 = !local_address || local_address->is_ipv4(),
                             .supports_ipv6 = !local_address || !local_address->is_ipv4(),
                             .find_name = std::move(find_name)});
  if (!index) {
    return index.error();
  }
  entries_[*index] = std::make_unique<Entry>(Entry{uplink, local_address});
  open_socket(*index);
  return {};
}

Status UplinkSet::remove_uplink(Instant now, const Uplink& uplink) {
  const auto index = find_uplink(uplink);
  if (!index) {
    return make_uplink_error(uplink, "is not present");
  }
  core_.remove_uplink(now, *index);
  close_socket(*index);
  entries_[*index].reset();
  return {};
}

void UplinkSet::close_sockets() {
  for (std::uint32_t index = 0; index < kMaxPathCount; ++index) {
    close_socket(index);
    entries_[index].reset();
  }
}

bool UplinkSet::read_datagrams(std::uint32_t uplink_index, DatagramReader& reader) {
  Entry* entry = entries_[uplink_index].get();
  if (entry == nullptr || !entry->socket) {
    return false;
  }
  bool has_more = false;
  const auto read_socket = [&](const UdpSocket& socket) {
    const std::span<Datagram> datagrams = reader.read_datagrams(socket, uplink_index);
    const Instant now = read_clock();
    for (Datagram& datagram : datagrams) {
      // A reset comes from a receiver that lacks the session, such as another behind a balancer.
      if (get_packet_kind(datagram.bytes) != PacketKind::reset_hint) {
        entry->silences.add_reply(datagram.route.remote);
      }
      datagram.route.local = {};
      core_.handle_datagram(now, datagram);
    }
    has_more |= reader.is_full();
  };
  read_socket(*entry->socket);
  for (const auto& [remote, dedicated] : entry->dedicated_sockets) {
    read_socket(dedicated.socket);
  }
  return has_more;
}

void UplinkSet::assign_socket(Instant now, const TransmitQueue& queue, Transmit& transmit) {
  Route& route = transmit.route;
  Entry* entry = entries_[route.socket_index].get();
  if (entry == nullptr || !entry->socket) {
    return;
  }
  if ((transmit.has_probe || get_packet_kind(queue.get_bytes(transmit)) == PacketKind::handshake) &&
      entry->silences.add_probe(now, route.remote)) {
    replace_source_port(route.socket_index, route.remote);
  }
  if (const auto dedicated = entry->dedicated_sockets.find(route.remote);
      dedicated != entry->dedicated_sockets.end()) {
    dedicated->second.send_time = now;
    const UdpSocket* socket = &dedicated->second.socket;
    route.socket_index = std::ranges::find(sockets_, socket) - sockets_.begin();
    if (route.socket_index == sockets_.size()) {
      sockets_.push_back(socket);
    }
  }
}

void UplinkSet::replace_source_port(std::uint32_t uplink_index, const Address& remote) {
  Result<UdpSocket> socket = create_socket(uplink_index);
  if (!socket) {
    return;  // The next period of silence tries again.
  }
  auto& sockets = entries_[uplink_index]->dedicated_sockets;
  if (const auto previous = sockets.find(remote); previous != sockets.end()) {
    poller_.remove_socket(previous->second.socket.get_descriptor());
  }
  sockets.insert_or_assign(remote, DedicatedSocket{*std::move(socket)});
}

void UplinkSet::close_unused_sockets(Instant now) {
  next_cleanup_time_ = now + kUnusedSocketTimeout;
  for (const auto& entry : entries_) {
    if (entry) {
      entry->silences.erase_older_than(now - kUnusedSocketTimeout);
      std::erase_if(entry->dedicated_sockets, [&](const auto& element) {
        const bool is_unused = now > element.second.send_time + kUnusedSocketTimeout;
        if (is_unused) {
          poller_.remove_socket(element.second.socket.get_descriptor());
        }
        return is_unused;
      });
    }
  }
}

void UplinkSet::write_datagrams(Instant now, TransmitQueue& queue) {
  if (queue.get_transmits().empty()) {
    return;
  }
  if (now >= next_cleanup_time_) {
    close_unused_sockets(now);
  }
  sockets_.resize(kMaxPathCount);
  for (Transmit& transmit : queue.get_mutable_transmits()) {
    assign_socket(now, queue, transmit);
  }
  if (writer_.write_datagrams(queue, sockets_) || now < next_repair_time_) {
    return;
  }
  next_repair_time_ = now + kRepairInterval;
  for (std::uint32_t index = 0; index < kMaxPathCount; ++index) {
    const Entry* entry = entries_[index].get();
    if (entry != nullptr &&
        (!entry->socket || entry->interface_index != look_up_interface_index(entry->uplink))) {
      close_socket(index);
      open_socket(index);
    }
  }
}

std::optional<std::uint32_t> UplinkSet::find_uplink(const Uplink& uplink) const {
  for (std::uint32_t index = 0; index < kMaxPathCount; ++index) {
    if (entries_[index] && entries_[index]->uplink.interface == uplink.interface &&
        entries_[index]->uplink.local_address == uplink.local_address) {
      return index;
    }
  }
  return std::nullopt;
}

Result<UdpSocket> UplinkSet::create_socket(std::uint32_t uplink_index) {
  const Entry& entry = *entries_[uplink_index];
  auto socket = UdpSocket::open_uplink(entry.uplink.interface, entry.local_address);
  if (socket) {
    if (const Status status = poller_.add_socket(socket->get_descriptor(), uplink_index); !status) {
      return status.error();
    }
  }
  return socket;
}

void UplinkSet::open_socket(std::uint32_t uplink_index) {
  Entry& entry = *entries_[uplink_index];
  entry.interface_index = look_up_interface_index(entry.uplink);
  Result<UdpSocket> socket = create_socket(uplink_index);
  const Status status = socket ? Status() : socket.error();
  if (status) {
    sockets_[uplink_index] = &entry.socket.emplace(std::move(*socket));
  }
  if (std::exchange(entry.is_failure_logged, !status) != !status) {
    const std::string name = describe_uplink(entry.uplink);
    if (status) {
      logger_.write_line(LogLevel::info, name + " is available");
    } else {
      logger_.write_line(LogLevel::warning, fmt::format("{} is unavailable and will be retried: {}",
                                                        name, status.error().message));
    }
  }
}

void UplinkSet::close_socket(std::uint32_t uplink_index) {
  if (const UdpSocket* socket = std::exchange(sockets_[uplink_index], nullptr)) {
    poller_.remove_socket(socket->get_descriptor());
    Entry& entry = *entries_[uplink_index];
    entry.socket.reset();
    for (const auto& [remote, dedicated] : std::exchange(entry.dedicated_sockets, {})) {
      poller_.remove_socket(dedicated.socket.get_descriptor());
    }
  }
}

}  // namespace pullwire
