// The TLS implementation under the handshake. The simulator substitutes its own.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "handshake/handshake.hpp"

namespace pullwire {

/// One end of a TLS connection over in-memory byte streams. Not thread-safe.
class TlsSession {
 public:
  virtual ~TlsSession() = default;

  /// Consumes the next `records` from the peer and appends decrypted data to `plaintext`.
  /// A client starts with an empty `records`. After an error, the output holds the alert.
  virtual Status read_records(std::span<const std::byte> records,
                              std::vector<std::byte>& plaintext) = 0;
  /// Whether the peer is authenticated.
  virtual bool is_established() const = 0;
  /// Requires `is_established`.
  virtual Status write_plaintext(std::span<const std::byte> plaintext) = 0;
  /// Moves the records that wait for transmission to the end of `records`.
  virtual void drain_output(std::vector<std::byte>& records) = 0;
  /// Derives the packet keys; leaves `route` unset. Requires `is_established`. Call it once.
  virtual Result<AuthenticatedPeer> export_peer() = 0;
};

/// Thread-safe. Outlives its sessions.
class TlsEngine {
 public:
  virtual ~TlsEngine() = default;

  virtual std::unique_ptr<TlsSession> create_client(const std::string& server_name) = 0;
  virtual std::unique_ptr<TlsSession> create_server() = 0;
  /// Checks `identity` against the current trust roots, revocation list and time. The error
  /// for a chain that has only expired is `make_session_expiry_error`.
  virtual Status verify_peer(const PeerIdentity& identity) const = 0;
};

}  // namespace pullwire
