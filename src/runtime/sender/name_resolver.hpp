// Resolution of receivers' host names, off the I/O thread.
#pragma once

#include <functional>
#include <memory>

#include "runtime/net/socket_address.hpp"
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

/// Thread-safe. Each host name has its own thread while it needs a lookup, so one that the resolver
/// does not answer delays no other.
class NameResolver {
 public:
  struct Resolution {
    std::uint32_t connection_index = 0;
    std::size_t receiver_index = 0;
    /// For a name that failed, these include the addresses that it last had.
    std::vector<Address> addresses;
    Status status;
  };

  using LookUp = std::function<Result<std::vector<Address>>(const HostAndPort&)>;

  /// `callback` runs on a lookup's thread, one call at a time.
  explicit NameResolver(std::function<void(Resolution)> callback,
                        LookUp look_up = resolve_addresses);
  NameResolver(const NameResolver&) = delete;
  NameResolver& operator=(const NameResolver&) = delete;
  ~NameResolver() { stop(); }

  /// Registers the connection with the next index, and resolves its names until that succeeds. An
  /// address with a scope, such as "fe80::2%eth0", is resolved every second: the interface's index
  /// changes when it is created again.
  void add_connection(const ReceiverEndpoints& endpoints);
  /// Resolves the connection's names, or only its primary's, again, at most once a second.
  void refresh_connection(std::uint32_t connection_index, bool includes_standbys = true);
  /// Waits for a running callback, but for no lookup. No callback follows.
  void stop();

 private:
  class State;
  /// Shared with the threads, which may outlive this object.
  std::shared_ptr<State> state_;
};

}  // namespace pullwire
