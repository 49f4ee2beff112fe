// Non-blocking TCP and MPTCP sockets.
#pragma once

#include <optional>
#include <string>

#include "base/address.hpp"
#include "lab/load/launch.hpp"
#include "runtime/os/system.hpp"

namespace pullwire::lab {

struct TcpOptions {
  Transport transport = Transport::tcp_bbr;
  std::optional<Address> local_address;
  /// TCP_MAXSEG; 0 is the route's.
  std::uint32_t max_segment_size = 0;
  /// SO_MAX_PACING_RATE in bytes per second; 0 is unlimited.
  std::uint64_t max_pacing_rate = 0;
  /// TCP_NOTSENT_LOWAT; 0 is unlimited.
  std::uint32_t unsent_limit = 0;
};

/// Part of TCP_INFO, in bytes and bytes per second.
struct TcpState {
  Duration round_trip_time{};
  double pacing_rate = 0;
  double congestion_window = 0;
  double bytes_in_flight = 0;
  std::uint64_t acknowledged_bytes = 0;
  std::uint64_t unsent_bytes = 0;
};

/// Resolves "host:port" to its first address.
Result<Address> resolve_endpoint(const std::string& endpoint);

/// Returns a socket for `remote` that has `options` and is not connected.
Result<UniqueDescriptor> open_tcp_socket(const Address& remote, const TcpOptions& options);
/// Starts connecting. A failure to connect shows in a later read or write.
Result<UniqueDescriptor> open_tcp_connection(const Address& remote, const TcpOptions& options);
Result<UniqueDescriptor> open_tcp_listener(const Address& local, Transport transport);

TcpState read_tcp_state(int socket);
/// Discards the connection's BBR model, and keeps its congestion window.
void restart_bbr(int socket);

}  // namespace pullwire::lab
