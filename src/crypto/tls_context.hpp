// The parsed form of Credentials.
#pragma once

#include <ctime>
#include <set>
#include <string>
#include <vector>

#include "crypto/openssl_support.hpp"
#include "pullwire/credentials.hpp"

namespace pullwire {

/// A certificate chain that passed verification. It holds no OpenSSL object, as those take about
/// ten times the memory.
struct VerifiedChain {
  /// The DER encodings, concatenated, from the leaf to the trust anchor.
  std::string encoding;
  std::size_t anchor_offset = 0;
  std::vector<std::string> serial_numbers;
  /// The earliest expiry in the chain.
  std::time_t expiry_time = 0;
};

VerifiedChain summarize_chain(const STACK_OF(X509) * certificates);

/// Immutable and thread-safe.
class TlsContext {
 public:
  /// Each field of `sources` names the same field of `pem` in errors.
  static Result<std::shared_ptr<const TlsContext>> create_context(const CredentialPem& pem,
                                                                  const CredentialFiles& sources);

  SSL_CTX* get_handle() const { return handle_.get(); }
  const std::string& get_name() const { return name_; }
  /// Does public-key work only if `chain` has expired, lost its anchor or may be revoked.
  Status verify_chain(const VerifiedChain& chain) const;

 private:
  using Certificates = std::vector<OpenSslPointer<X509>>;

  Status load_identity(const Certificates& chain, const CredentialPem& pem,
                       const CredentialFiles& sources);
  void load_authorities(const Certificates& authorities);
  Status load_revocation_lists(const Certificates& issuers, const CredentialPem& pem,
                               const CredentialFiles& sources);

  OpenSslPointer<SSL_CTX> handle_;
  std::string name_;
  std::set<std::string, std::less<>> anchor_encodings_;
  std::set<std::string, std::less<>> revoked_serial_numbers_;
};

/// Every SSL object of a TlsContext has one of these as its application data.
struct TlsCallbackState {
  KeyLogCallback key_log;
  /// Why the peer's certificate was refused.
  std::optional<Error> verification_error;
};

}  // namespace pullwire
