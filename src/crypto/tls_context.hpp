// The parsed form of Credentials.
#pragma once

#include <optional>
#include <string>

#include "crypto/hmac.hpp"
#include "crypto/trust_store.hpp"
#include "pullwire/credentials.hpp"

namespace pullwire {

/// The ALPN identifier. The wire version is negotiated apart from it.
inline constexpr std::string_view kApplicationProtocol = "pullwire";

/// Immutable and thread-safe.
class TlsContext {
 public:
  /// Each field of `sources` names the same field of `pem` in errors. The private key's may be
  /// a URI instead.
  static Result<std::shared_ptr<const TlsContext>> create_context(const CredentialPem& pem,
                                                                  const CredentialFiles& sources,
                                                                  std::string_view passphrase);
  TlsContext(std::string name, Certificates chain, TrustStore trust_store);

  SSL_CTX* get_handle() const { return handle_.get(); }
  const std::string& get_name() const { return name_; }
  const TrustStore& get_trust_store() const { return trust_store_; }
  /// Returns the first expiry on the path to an authority, or the leaf's if there is no such path.
  std::time_t get_expiry_time() const { return expiry_time_; }
  /// For a receiver. Depends only on the private key, if `derive_key_secret` has a result.
  const Secret& get_reset_secret() const { return reset_secret_; }

  /// Fails if the extended key usage of the local chain excludes `role`.
  Status check_role(EndpointRole role) const;
  /// Fails if the local chain is not valid now, or if a revocation of `previous` is lost.
  Status check_succession(const TlsContext& previous) const;
  /// Verifies the local chain as would a peer with the same authorities and revocation lists.
  Status verify_local_chain() const;

 private:
  Status load_identity(const CredentialPem& pem, const CredentialFiles& sources,
                       std::string_view passphrase);
  Result<VerifiedChain> verify_own_certificates() const;
  /// Whether the local chain has a certificate that `is_unusable`, and no known path without it.
  bool needs_certificate(const std::function<bool(X509*)>& is_unusable,
                         const ChainRequirements& requirements) const;
  std::time_t find_expiry_time() const;

  std::string name_;
  Certificates chain_;
  TrustStore trust_store_;
  OpenSslPointer<SSL_CTX> handle_;
  Secret reset_secret_{};
  std::time_t expiry_time_ = 0;
};

/// Every SSL object of a TlsContext has one of these as its application data.
struct TlsCallbackState {
  KeyLogCallback key_log;
  ChainRequirements requirements;
  /// Set once the peer has presented certificates.
  std::optional<Result<VerifiedChain>> peer_chain;
};

}  // namespace pullwire
