#include "pullwire/credentials.hpp"

#include "crypto/credential_reader.hpp"
#include "crypto/tls_context.hpp"

namespace pullwire {

Result<Credentials> Credentials::load_files(const CredentialFiles& files,
                                            std::string_view passphrase) {
  const auto pem = read_credential_files(files);
  return pem ? parse_sources(*pem, files, passphrase) : pem.error();
}

Result<Credentials> Credentials::parse_pem(const CredentialPem& pem, std::string_view passphrase) {
  return parse_sources(pem,
                       {"certificate", "private_key", "authority",
                        pem.revocation_list.empty() ? "" : "revocation_list"},
                       passphrase);
}

Result<Credentials> Credentials::parse_sources(const CredentialPem& pem,
                                               const CredentialFiles& sources,
                                               std::string_view passphrase) {
  auto context = TlsContext::create_context(pem, sources, passphrase);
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
