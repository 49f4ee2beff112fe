// Resolution of receivers' host names, off the I/O thread.
#pragma once

#include <functional>
#include <memory>

#include "runtime/net/socket_address.hpp"
#include "sender/sender_core.hpp"

namespace pullwire {

/// The result holds the numeric addresses only.
Result<ResolvedReceiver> parse_receiver_address(ReceiverAddress receiver);
Result<ConnectionConfig> parse_connect_options(const ConnectOptions& options);

/// Thread-safe. Each host name has its own thread while it needs a lookup, so one that the resolver
/// does not answer delays no other.
class NameResolver final : public AddressResolver {
 public:
  struct Resolution {
    /// As given to `request_addresses`.
    ResolvedReceiver receiver;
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

  Result<ResolvedReceiver> parse_receiver(const ReceiverAddress& receiver) const override {
    return parse_receiver_address(receiver);
  }
  /// Resolves each name until that succeeds, at most once a second. An address with a scope, such
  /// as "fe80::2%eth0", is resolved every second: the interface's index changes when it is created
  /// again.
  void request_addresses(const ResolvedReceiver& receiver) override;
  void forget_receiver(const ResolvedReceiver& receiver) override;
  /// Waits for a running callback, but for no lookup. No callback follows.
  void stop();

 private:
  class State;
  /// Shared with the threads, which may outlive this object.
  std::shared_ptr<State> state_;
};

}  // namespace pullwire
