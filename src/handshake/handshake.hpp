// The interface between the handshake and the rest of the protocol core.
//
// A handshake authenticates both ends and reliably carries one opaque request to the receiver,
// with the sender's last TLS flight, and one opaque reply back. Both are encrypted.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/datagram.hpp"
#include "crypto/packet_protector.hpp"

namespace pullwire {

/// The bound on a handshake's request and on its reply.
inline constexpr std::size_t kMaxHandshakePayloadSize = 192 * 1024;

/// The verified certificate chain of a peer, kept so that new credentials can check it again.
class PeerIdentity : public std::enable_shared_from_this<PeerIdentity> {
 public:
  virtual ~PeerIdentity() = default;
};

/// The bound on `AuthenticatedPeer::valid_for`, which keeps `now + valid_for` from overflowing.
inline constexpr Duration kMaxPeerValidity = std::chrono::years(100);

/// Ends a session that has outlived the certificate of its handshake. It is no refusal: the peer
/// may have a new certificate by now, and the next handshake checks that.
inline Error make_session_expiry_error() {
  return {ErrorCode::closed, "the session is renewed, because its certificate's validity ended"};
}

struct AuthenticatedPeer {
  std::string name;
  std::shared_ptr<const PeerIdentity> identity;
  std::unique_ptr<PacketProtector> protector;
  /// The route of the latest handshake exchange; its remote address is validated.
  Route route;
  /// The time from the handshake until the peer's chain expires. The session must end then.
  Duration valid_for = kMaxPeerValidity;
};

struct CompletedHandshake {
  AuthenticatedPeer peer;
  std::vector<std::byte> reply;
  Duration round_trip_time{};
};

/// Lets a sender restrict the routes of its handshakes. The default restricts nothing.
class RoutePolicy {
 public:
  virtual ~RoutePolicy() = default;

  /// Whether `route` joins a handshake only once the others have stalled, as a TCP route does.
  virtual bool is_fallback(const Route& /*route*/) const { return false; }
  /// Returns whether a packet may leave on `route`, which is not the one that has answered last.
  virtual bool take_probe(Instant /*now*/, const Route& /*route*/) { return true; }
  virtual void count_bytes(Instant /*now*/, const Route& /*route*/, std::size_t /*wire_size*/,
                           bool /*is_received*/) {}
};

/// One attempt by a sender. It tries all its routes, so neither a dead one nor an address
/// that fails stalls it, and retransmits until it is destroyed.
class ClientHandshake {
 public:
  virtual ~ClientHandshake() = default;

  /// Returns false if the handshake packet `datagram` belongs to another handshake.
  virtual bool handle_datagram(Instant now, const Datagram& datagram) = 0;
  /// Queues what is due and returns the time of the next call. Call it after `handle_datagram`.
  virtual Instant poll_transmit(Instant now, TransmitQueue& output) = 0;
  /// Whether the receiver has answered at all.
  virtual bool has_response() const = 0;
  /// Returns the result once, when the handshake has ended. Call it after `poll_transmit`.
  virtual std::optional<Result<CompletedHandshake>> take_result() = 0;
  /// Says that the reply was a refusal, so that the next handshake prefers the other addresses.
  virtual void report_refusal() {}
  /// Returns the `client_id` that answers to it carry, if it has one.
  virtual std::optional<std::uint64_t> get_client_id() const { return std::nullopt; }
  /// Whether no server can have its request, and none has gone silent. It may then rest without
  /// calls, and `resume` later with another request, which repeats no TLS work at either end.
  virtual bool can_resume(Instant /*now*/) const { return false; }
  virtual void resume(Instant /*now*/, const std::vector<std::byte>& /*request*/) {}
  /// Call it before the first `poll_transmit`. `policy` outlives the handshake.
  virtual void set_route_policy(RoutePolicy& /*policy*/) {}
};

class ClientHandshakeFactory {
 public:
  virtual ~ClientHandshakeFactory() = default;
  /// `routes` is not empty and is in order of preference.
  virtual std::unique_ptr<ClientHandshake> start_handshake(Instant now,
                                                           const std::string& receiver_name,
                                                           std::vector<Route> routes,
                                                           std::vector<std::byte> request) = 0;
};

/// An authenticated sender whose handshake waits for the reply.
struct IncomingHandshake {
  /// Identifies the handshake to the server that produced it.
  std::uint64_t handshake_id = 0;
  AuthenticatedPeer peer;
  std::vector<std::byte> request;
};

}  // namespace pullwire
