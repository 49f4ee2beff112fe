// TLS 1.3 with mutual X.509 authentication.
#pragma once

#include <mutex>

#include "handshake/tls_engine.hpp"
#include "pullwire/credentials.hpp"

namespace pullwire {

class RevocationSet;

class OpenSslEngine final : public TlsEngine {
 public:
  struct Trust {
    Credentials credentials;
    std::shared_ptr<const RevocationSet> retained_revocations;
  };

  /// `credentials.context()` is not null. `key_log` may be empty.
  explicit OpenSslEngine(Credentials credentials, KeyLogCallback key_log = {});

  /// Applies to later sessions and to `verify_peer`. `credentials.context()` is not null.
  /// Refuses a local certificate that is not valid now, and the loss of a revocation.
  /// Afterwards, call `verify_peer` for each open session, and for each IncomingHandshake that
  /// becomes a session later.
  Status set_credentials(Credentials credentials);
  Credentials get_credentials() const;
  /// Returns all revocation lists that apply. A list applies until its signer has replaced it.
  std::string encode_revocations() const;
  /// Applies an earlier result of `encode_revocations`. Returns whether a list
  /// applies that the credentials lack.
  Result<bool> add_revocations(std::string_view encoding);

  std::unique_ptr<TlsSession> create_client(const std::string& server_name) override;
  std::unique_ptr<TlsSession> create_server() override;
  /// Costs under a microsecond for a peer that is still trusted through the same CA certificate.
  Status verify_peer(const PeerIdentity& identity) const override;

 private:
  Trust get_trust() const;

  mutable std::mutex mutex_;
  Credentials credentials_;
  /// The earlier lists that those of `credentials_` do not replace.
  std::shared_ptr<const RevocationSet> retained_revocations_;
  KeyLogCallback key_log_;
};

}  // namespace pullwire
