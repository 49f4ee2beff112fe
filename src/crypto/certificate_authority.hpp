// Issues P-256 certificates and revocation lists as PEM text.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "crypto/endpoint_role.hpp"
#include "pullwire/credentials.hpp"

namespace pullwire {

/// A validity period, as offsets from the current time.
struct Validity {
  std::chrono::seconds not_after = std::chrono::days(365);
  /// The default tolerates a peer whose clock is behind.
  std::chrono::seconds not_before = -std::chrono::hours(1);
};

struct CertificateRequest {
  /// PKCS #10.
  std::string request;
  std::string private_key;
};

Result<CertificateRequest> generate_request(const std::string& name);

/// Immutable and thread-safe.
class CertificateAuthority {
 public:
  /// Generates a self-signed root.
  static Result<CertificateAuthority> generate_root(const std::string& name,
                                                    const Validity& validity = {
                                                        std::chrono::days(3650)});
  static Result<CertificateAuthority> parse_pem(const std::string& certificate,
                                                const std::string& private_key);

  /// Generates a key and a certificate for the DNS name `name`. Without `role`, it serves
  /// both roles. Fills every field but `revocation_list`.
  Result<CredentialPem> issue_leaf(const std::string& name, const Validity& validity = {},
                                   std::optional<EndpointRole> role = {}) const;
  /// As `issue_leaf`, for the key of `request`, whose common name must be `name`. Its extensions
  /// are ignored. The result has no `private_key`.
  Result<CredentialPem> sign_request(const std::string& request, const std::string& name,
                                     const Validity& validity,
                                     std::optional<EndpointRole> role) const;
  /// `issue_leaf`, then `Credentials::parse_pem`.
  Result<Credentials> issue_credentials(const std::string& name,
                                        const Validity& validity = {}) const;
  /// The leaves of the result carry its certificate as their chain.
  Result<CertificateAuthority> issue_intermediate(const std::string& name,
                                                  const Validity& validity = {}) const;
  /// Returns a list that revokes the first certificate of each PEM text in `certificates`, and
  /// all that `previous_list` (PEM, or empty) revokes. Its number follows that of `previous_list`.
  Result<std::string> issue_revocation_list(const std::vector<std::string>& certificates,
                                            const std::string& previous_list = {},
                                            const Validity& validity = {}) const;

  const std::string& get_certificate() const { return pem_.certificate; }
  const std::string& get_private_key() const { return pem_.private_key; }

 private:
  explicit CertificateAuthority(CredentialPem pem) : pem_(std::move(pem)) {}

  /// `authority` is the root's certificate.
  CredentialPem pem_;
};

}  // namespace pullwire
