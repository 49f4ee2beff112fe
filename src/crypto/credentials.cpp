#include "pullwire/credentials.hpp"

#include "crypto/credential_reader.hpp"
#include "crypto/tls_context.hpp"

namespace pullwire {

Result<Credentials> Credentials::load_files(const CredentialFiles& files) {
  const auto pem = read_credential_files(files);
  return pem ? parse_sources(*pem, files) : pem.error();
}

Result<Credentials> Credentials::parse_pem(const CredentialPem& pem) {
  return parse_sources(pem, {"certificate", "private_key", "authority",
                             pem.revocation_list.empty() ? "" : "revocation_list"});
}

Result<Credentials> Credentials::parse_sources(const CredentialPem& pem,
                                               const CredentialFiles& sources) {
  auto context = TlsContext::create_context(pem, sources);
  if (!context) {
    return context.error();
  }
  Credentials credentials;
  credentials.context_ = std::move(*context);
  return credentials;
}

std::string Credentials::name() const {
  return context_ ? context_->get_name() : std::string();
}

}  // namespace pullwire
