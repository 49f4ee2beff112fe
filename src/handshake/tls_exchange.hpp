// A TLS session over a FragmentChannel that carries one payload in each direction.
#pragma once

#include "handshake/fragment_channel.hpp"
#include "handshake/tls_engine.hpp"

namespace pullwire {

/// The channel outlives it, and keeps retransmitting the last flight or an alert.
class TlsExchange {
 public:
  TlsExchange(std::unique_ptr<TlsSession> session, FragmentChannel& channel)
      : session_(std::move(session)), channel_(&channel) {}

  /// Passes the channel's input to TLS, and TLS's output to the channel. Once the peer is
  /// authenticated, the payload from `set_payload` follows in the same flight.
  Status process_input();
  /// Call it once, then `process_input`. `payload` has at most kMaxHandshakePayloadSize bytes.
  void set_payload(std::span<const std::byte> payload);

  bool is_established() const { return session_->is_established(); }
  /// Returns the peer's payload once, when all of it has arrived.
  std::optional<std::vector<std::byte>> take_payload();
  /// Fails if the credentials of `engine` have stopped trusting the peer since the session began.
  Result<AuthenticatedPeer> export_peer(const TlsEngine& engine);

  std::size_t get_buffered_size() const { return plaintext_.size() + unsent_plaintext_.size(); }

 private:
  std::optional<std::size_t> get_payload_size() const;

  std::unique_ptr<TlsSession> session_;
  FragmentChannel* channel_;
  std::vector<std::byte> plaintext_;
  std::vector<std::byte> unsent_plaintext_;
};

}  // namespace pullwire
