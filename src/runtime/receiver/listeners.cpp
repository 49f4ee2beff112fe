#include "runtime/receiver/listeners.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "runtime/net/socket_address.hpp"
#include "runtime/receiver/udp_listener.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxListenCount = 16;
/// For port 0, the attempts at a port that is free in both transports.
constexpr int kMaxBindAttempts = 16;

Result<std::vector<Address>> parse_listen_addresses(const std::vector<std::string>& listen) {
  if (listen.empty() || listen.size() > kMaxListenCount) {
    return Error{
        ErrorCode::invalid_argument,
        fmt::format("listen has {} addresses; expected 1 to {}", listen.size(), kMaxListenCount)};
  }
  std::vector<Address> addresses;
  for (const std::string& text : listen) {
    const auto endpoint = parse_host_and_port(text);
    if (!endpoint) {
      return Error{ErrorCode::invalid_argument, "listen " + endpoint.error().message};
    }
    const auto address = parse_numeric_address(*endpoint);
    if (!address) {
      return Error{
          ErrorCode::invalid_argument,
          fmt::format(
              "listen address '{}' has a host name or an unknown interface; expected an IP address",
              text)};
    }
    addresses.push_back(*address);
  }
  return addresses;
}

}  // namespace

Result<Listeners> Listeners::open(const std::vector<std::string>& listen, std::uint32_t shard_count,
                                  bool is_udp_only) {
  const auto addresses = parse_listen_addresses(listen);
  if (!addresses) {
    return addresses.error();
  }
  Listeners listeners;
  if (!is_udp_only) {
    auto server = TcpServer::open(shard_count);
    if (!server) {
      return server.error();
    }
    listeners.tcp_server_ = std::move(*server);
  }
  for (const Address& address : *addresses) {
    // "[::]:port" also takes IPv4, unless another entry does.
    const bool is_ipv6_only = std::ranges::any_of(*addresses, [&](const Address& other) {
      return other.is_ipv4() && other.port == address.port;
    });
    if (const Status status = listeners.add_address(address, is_ipv6_only, shard_count); !status) {
      return status.error();
    }
  }
  return listeners;
}

Status Listeners::add_address(const Address& address, bool is_ipv6_only,
                              std::uint32_t shard_count) {
  for (int attempt = 1;; ++attempt) {
    auto sockets = UdpSocket::open_listeners(address, is_ipv6_only, shard_count);
    if (!sockets) {
      return sockets.error();
    }
    const Status status =
        tcp_server_ ? tcp_server_->add_listener(sockets->front().get_local_address(), is_ipv6_only)
                    : Status();
    if (!status && address.port == 0 && attempt < kMaxBindAttempts) {
      continue;
    }
    if (!status) {
      tcp_errors_.push_back(status.error());
    }
    sockets_.push_back(std::move(*sockets));
    return {};
  }
}

void Listeners::start(const Logger& logger) {
  for (const Error& error : tcp_errors_) {
    logger.write_line(LogLevel::warning,
                      "senders whose UDP is blocked cannot connect: " + error.message);
  }
  if (tcp_server_) {
    tcp_server_->start(logger);
  }
}

DatapathList Listeners::create_datapaths(std::optional<std::uint32_t> shard_index) const {
  std::vector<const UdpSocket*> sockets;
  sockets.reserve(sockets_.size());
  for (const auto& group : sockets_) {
    sockets.push_back(&group[shard_index.value_or(0)]);
  }
  DatapathList datapaths;
  datapaths.push_back(std::make_unique<UdpListener>(std::move(sockets), shard_index.has_value()));
  if (tcp_server_) {
    datapaths.push_back(tcp_server_->get_connections().create_datapath(shard_index));
  }
  return datapaths;
}

std::vector<std::string> Listeners::get_addresses() const {
  std::vector<std::string> addresses;
  for (const auto& group : sockets_) {
    addresses.push_back(to_string(group.front().get_local_address()));
  }
  return addresses;
}

std::uint64_t Listeners::read_receive_capacity() const {
  return sockets_.front().size() * sockets_.front().front().read_receive_capacity();
}

std::uint64_t Listeners::read_drop_count() const {
  std::uint64_t drop_count = 0;
  for (const auto& group : sockets_) {
    for (const UdpSocket& socket : group) {
      drop_count += socket.read_drop_count();
    }
  }
  return drop_count;
}

}  // namespace pullwire
