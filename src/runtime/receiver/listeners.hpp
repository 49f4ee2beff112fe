// All sockets of a receiver.
#pragma once

#include <string>
#include <vector>

#include "runtime/net/udp_socket.hpp"
#include "runtime/receiver/tcp_server.hpp"

namespace pullwire {

/// One UDP socket for each listen address and shard, and a TCP listener on the same port.
class Listeners {
 public:
  /// Takes `ReceiverOptions::listen`. An address whose TCP port is in use has only UDP.
  static Result<Listeners> open(const std::vector<std::string>& listen, std::uint32_t shard_count,
                                bool is_udp_only);
  /// Logs the addresses without TCP, and accepts connections on the others. `logger` outlives this
  /// object. Throws std::system_error if a thread cannot be created.
  void start(const Logger& logger);

  /// Returns the datapaths of one thread. Without `shard_index`, they can only write.
  DatapathList create_datapaths(std::optional<std::uint32_t> shard_index) const;
  std::vector<std::string> get_addresses() const;
  /// Returns the payload bytes that fit into the receive buffers of one listen address, as all
  /// traffic may come to the same one.
  std::uint64_t read_receive_capacity() const;
  std::uint64_t read_drop_count() const;

 private:
  Status add_address(const Address& address, bool is_ipv6_only, std::uint32_t shard_count);

  /// By listen address, then by shard.
  std::vector<std::vector<UdpSocket>> sockets_;
  /// Null for `ReceiverOptions::udp_only`.
  std::unique_ptr<TcpServer> tcp_server_;
  std::vector<Error> tcp_errors_;
};

}  // namespace pullwire
