// The receiver's end of the handshake, without sockets, threads or clocks. See
// docs/contributors/handshake.md.
#pragma once

#include <memory>
#include <vector>

#include "base/random.hpp"
#include "handshake/handshake.hpp"
#include "handshake/tls_engine.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {

/// The limits of one HandshakeServer.
struct HandshakeLimits {
  /// The bound on handshakes in progress.
  std::size_t max_handshake_count = 512;
  /// With this many handshakes from unvalidated addresses, new ones get a stateless retry.
  std::size_t retry_threshold = 256;
  /// The bound on buffered bytes, summed over all handshakes.
  std::size_t max_buffered_size = 16_MiB;
  /// A handshake that makes no progress for this long is dropped.
  Duration idle_timeout = 10s;
};

struct HandshakeFailure {
  Address remote;
  /// Contains no unescaped text from the peer.
  Error error;
};

/// Returns which of `server_count` servers handles the handshake packet `datagram`.
/// The steering byte is random and constant within one handshake.
inline std::size_t get_handshake_server_index(std::span<const std::byte> datagram,
                                              std::size_t server_count) {
  return static_cast<std::size_t>(datagram[kSteeringByteOffset]) % server_count;
}

/// One per handshake thread; not thread-safe. Several may share `engine` and `random`.
///
/// The loop: `handle_datagram` for each packet that waits, `send_reply` for each reply that is
/// ready, `poll_transmit`, then `take_incoming` and `take_failures`.
class HandshakeServer {
 public:
  HandshakeServer(TlsEngine& engine, RandomSource& random, const HandshakeLimits& limits = {});
  ~HandshakeServer();

  /// Takes a datagram of PacketKind::handshake. Does no public-key work.
  /// May queue a stateless answer.
  void handle_datagram(Instant now, const Datagram& datagram, TransmitQueue& output);
  /// Does a few milliseconds of TLS work at most, queues what is due and returns the time of the
  /// next call, which is `now` while work remains and kNever when idle.
  Instant poll_transmit(Instant now, TransmitQueue& output);

  /// Returns the senders that were authenticated since the last call. Each needs a `send_reply`.
  std::vector<IncomingHandshake> take_incoming();
  /// Does nothing if the handshake has expired. `reply` has at most kMaxHandshakePayloadSize
  /// bytes. Call `poll_transmit` afterwards.
  void send_reply(Instant now, std::uint64_t handshake_id, const std::vector<std::byte>& reply);
  /// Returns the failures since the last call, 256 at most.
  std::vector<HandshakeFailure> take_failures();

  std::size_t get_handshake_count() const;
  std::size_t get_buffered_size() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace pullwire
