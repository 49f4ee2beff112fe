// A TLS session over a FragmentChannel that carries one payload in each direction.
#pragma once

#include "handshake/fragment_channel.hpp"
#include "handshake/tls_engine.hpp"

namespace pullwire {

inline constexpr std::array<std::uint32_t, 1> kSupportedVersions = {kProtocolVersion};

/// The channel outlives it, and keeps retransmitting the last flight or an alert.
class TlsExchange {
 public:
  /// Each end states its `versions` before its payload. The exchange fails unless kProtocolVersion
  /// is the highest that both have, so a forged version_mismatch packet cannot force a downgrade.
  TlsExchange(std::unique_ptr<TlsSession> session, FragmentChannel& channel,
              std::span<const std::uint32_t> versions = kSupportedVersions)
      : session_(std::move(session)), channel_(&channel), versions_(versions) {}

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
  /// Moves the versions and the size out of `plaintext_`, once they have arrived.
  Status read_preamble();

  std::unique_ptr<TlsSession> session_;
  FragmentChannel* channel_;
  std::span<const std::uint32_t> versions_;
  std::optional<std::size_t> payload_size_;
  bool is_payload_taken_ = false;
  std::vector<std::byte> plaintext_;
  std::vector<std::byte> unsent_plaintext_;
};

}  // namespace pullwire
