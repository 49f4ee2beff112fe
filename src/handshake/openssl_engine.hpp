// TLS 1.3 with mutual X.509 authentication.
#pragma once

#include <mutex>

#include "handshake/tls_engine.hpp"
#include "pullwire/credentials.hpp"

namespace pullwire {

class OpenSslEngine final : public TlsEngine {
 public:
  /// `credentials.context()` is not null. `key_log` may be empty.
  explicit OpenSslEngine(Credentials credentials, KeyLogCallback key_log = {});

  /// Applies to later sessions and to `verify_peer`. `credentials.context()` is not null.
  /// Refuses a local certificate that is not valid now, and the loss of a revocation.
  /// Afterwards, call `verify_peer` for each open session, and for each IncomingHandshake that
  /// becomes a session later.
  Status set_credentials(Credentials credentials);
  Credentials get_credentials() const;

  std::unique_ptr<TlsSession> create_client(const std::string& server_name) override;
  std::unique_ptr<TlsSession> create_server() override;
  /// Costs under a microsecond for a peer that is still trusted through the same CA certificate.
  Status verify_peer(const PeerIdentity& identity) const override;

 private:
  mutable std::mutex mutex_;
  Credentials credentials_;
  KeyLogCallback key_log_;
};

}  // namespace pullwire
