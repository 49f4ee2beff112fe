// All sockets of a receiver.
#pragma once

#include <string>
#include <vector>

#include "runtime/datapath.hpp"
#include "runtime/udp_socket.hpp"

namespace pullwire {

/// One socket for each listen address and shard.
class Listeners {
 public:
  /// Takes `ReceiverOptions::listen`.
  static Result<Listeners> open(const std::vector<std::string>& listen, std::uint32_t shard_count);

  /// Returns the datapaths of one thread. Without `shard_index`, they can only write.
  DatapathList create_datapaths(std::optional<std::uint32_t> shard_index) const;
  std::vector<std::string> get_addresses() const;
  /// Returns the payload bytes that fit into the receive buffers of one listen address, as all
  /// traffic may come to the same one.
  std::uint64_t read_receive_capacity() const;
  std::uint64_t read_drop_count() const;

 private:
  /// By listen address, then by shard.
  std::vector<std::vector<UdpSocket>> sockets_;
};

}  // namespace pullwire
