// Resolution of receivers' host names, off the I/O thread.
#pragma once

#include <deque>
#include <mutex>

#include "runtime/socket_address.hpp"
#include "runtime/worker.hpp"
#include "sender/sender_core.hpp"

namespace pullwire {

/// The addresses of a connection's primary, then those of each standby.
using ReceiverEndpoints = std::vector<std::vector<HostAndPort>>;

struct ParsedConnection {
  /// Holds the numeric addresses only.
  ConnectionConfig config;
  ReceiverEndpoints endpoints;
};

Result<ParsedConnection> parse_connect_options(const ConnectOptions& options);

/// Thread-safe. It starts a thread only for a connection that has a host name.
class NameResolver {
 public:
  struct Resolution {
    std::uint32_t connection_index = 0;
    std::size_t receiver_index = 0;
    /// For a name that failed, these include the addresses that it last had.
    std::vector<Address> addresses;
    Status status;
  };

  /// `callback` runs on the resolver's thread.
  explicit NameResolver(std::function<void(Resolution)> callback)
      : callback_(std::move(callback)) {}

  /// Registers the connection with the next index, and resolves its names until that succeeds.
  void add_connection(const ReceiverEndpoints& endpoints);
  /// Resolves the connection's names again, at most once a second.
  void refresh_connection(std::uint32_t connection_index);
  /// Waits for a running lookup.
  void stop() { worker_.stop(); }

 private:
  struct Lookup {
    HostAndPort endpoint;
    std::vector<Address> addresses;
  };
  struct Entry {
    /// By receiver; used by the worker only. Empty if every address is numeric.
    std::vector<std::vector<Lookup>> lookups;
    bool is_queued = false;
    Instant next_time;
  };

  void resolve_connection(std::uint32_t connection_index, Entry& entry);

  const std::function<void(Resolution)> callback_;
  std::mutex mutex_;
  std::deque<Entry> entries_;
  Worker worker_{"pullwire-dns"};
};

}  // namespace pullwire
