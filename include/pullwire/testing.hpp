// A connected sender and receiver for an application's tests. It needs no file and no fixed port.
#pragma once

#include "pullwire/receiver.hpp"
#include "pullwire/sender.hpp"

namespace pullwire {

/// A temporary authority, and a loopback relay that can fail. TestPair and its bindings use it.
class PULLWIRE_API TestNetwork {
 public:
  static Result<std::unique_ptr<TestNetwork>> open();
  virtual ~TestNetwork() = default;

  /// Call it once. Returns the address at which one `udp_only` sender reaches `receiver_address`.
  virtual Result<std::string> start_relay(const std::string& receiver_address) = 0;
  /// While true, the relay drops every packet. Thread-safe.
  virtual void set_outage(bool is_active) = 0;

  /// For the names "sender.test" and "receiver.test".
  Credentials sender_credentials;
  Credentials receiver_credentials;
};

struct PULLWIRE_API TestPair {
  /// Replaces the credentials and `listen`. The outbox and the receipts default to memory.
  static Result<TestPair> open(SenderOptions sender_options = {},
                               ReceiverOptions receiver_options = {});

  /// Takes the next message and releases it, so that the application gets it flagged.
  /// These two return `timeout` if no message arrives; nothing else should receive meanwhile.
  Status force_redelivery(Duration timeout);
  /// Rejects the next message before the application gets it.
  Status force_rejection(std::uint32_t code, std::string_view reason, Duration timeout);
  void set_outage(bool is_active) const { network->set_outage(is_active); }

  std::unique_ptr<TestNetwork> network;
  Receiver receiver;
  Sender sender;
  Connection connection;
};

}  // namespace pullwire
