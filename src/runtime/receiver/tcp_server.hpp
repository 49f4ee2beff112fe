// A receiver's TCP listeners.
#pragma once

#include "runtime/logger.hpp"
#include "runtime/receiver/tcp_connection_table.hpp"

namespace pullwire {

/// Accepts connections and closes expired ones on a thread of its own, so that a flood of them
/// takes no time from a shard.
class TcpServer {
 public:
  static Result<std::unique_ptr<TcpServer>> open(std::uint32_t shard_count);
  TcpServer(std::vector<UniqueDescriptor> epolls, UniqueDescriptor stop_descriptor);
  ~TcpServer();

  /// Precedes `start`.
  Status add_listener(const Address& address, bool is_ipv6_only);
  /// `logger` outlives this object. Throws std::system_error if the thread cannot be created.
  void start(const Logger& logger);
  TcpConnectionTable& get_connections() { return connections_; }

 private:
  void run_loop(const Logger& logger);
  void accept_connection(int listener);

  const TcpAdmission::Limits limits_;
  TcpConnectionTable connections_;
  std::vector<UniqueDescriptor> listeners_;
  const UniqueDescriptor stop_descriptor_;
  std::thread thread_;
};

}  // namespace pullwire
