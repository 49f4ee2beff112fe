// How a receiver that has lost a session says so. See docs/contributors/wire-protocol.md.
#pragma once

#include <array>
#include <mutex>

#include "base/datagram.hpp"
#include "crypto/hmac.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {

inline constexpr std::size_t kResetSize = kPacketHeaderSize + sizeof(ResetToken);

/// A token depends only on the secret, the server id and the session id, so a restarted receiver
/// computes it again. Thread-safe.
class ResetTokenIssuer {
 public:
  explicit ResetTokenIssuer(std::uint8_t server_id = 0) : server_id_(server_id) {}

  /// Takes `TlsContext::get_reset_secret`. Call it at the start and after each new credentials.
  void set_secret(const Secret& secret);
  /// The value of `SessionId::server_id` in this receiver's sessions.
  std::uint8_t get_server_id() const { return server_id_; }

  ResetToken issue_token(SessionId session_id) const;
  /// Answers the protected packet `datagram`, whose session does not exist. Returns false, and
  /// queues nothing, unless the reset is smaller than `datagram`.
  bool queue_reset(const Datagram& datagram, TransmitQueue& output) const;

 private:
  const std::uint8_t server_id_;
  mutable std::mutex mutex_;
  Secret secret_{};
};

/// Whether `datagram`, of PacketKind::reset_hint, carries `token`.
bool has_reset_token(std::span<const std::byte> datagram, const ResetToken& token);

}  // namespace pullwire
