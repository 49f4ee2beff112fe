// Derives the certificates and revocation lists that other CA programs write.
#pragma once

#include <functional>

#include "crypto/certificate_authority.hpp"
#include "crypto/openssl_support.hpp"

namespace pullwire {

inline OpenSslPointer<X509> parse_certificate(const std::string& pem) {
  return std::move(parse_certificates(pem, "test")->front());
}

inline std::string read_memory_stream(BIO* stream) {
  char* text = nullptr;
  const long size = BIO_get_mem_data(stream, &text);
  return {text, static_cast<std::size_t>(size)};
}

/// `value` has the syntax of OpenSSL's configuration files.
inline OpenSslPointer<X509_EXTENSION> make_extension(int identifier, const char* value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, nullptr, nullptr, nullptr, nullptr, 0);
  return adopt_object(X509V3_EXT_conf_nid(nullptr, &context, identifier, value));
}

/// Without `value`, only removes the extension.
inline void replace_extension(X509* certificate, int identifier, const char* value = nullptr) {
  X509_EXTENSION_free(
      X509_delete_ext(certificate, X509_get_ext_by_NID(certificate, identifier, -1)));
  if (value != nullptr) {
    X509_add_ext(certificate, make_extension(identifier, value).get(), -1);
  }
}

/// Returns the first certificate of `pem`, changed by `edit` and issued by `issuer`, without an
/// authority key identifier.
inline std::string edit_certificate(
    const std::string& pem, const CertificateAuthority& issuer,
    const std::function<void(X509*)>& edit = [](X509*) {}) {
  const auto certificate = parse_certificate(pem);
  replace_extension(certificate.get(), NID_authority_key_identifier);
  X509_set_issuer_name(certificate.get(),
                       X509_get_subject_name(parse_certificate(issuer.get_certificate()).get()));
  edit(certificate.get());
  X509_sign(certificate.get(), parse_private_key(issuer.get_private_key(), "test")->get(),
            EVP_sha256());
  const auto stream = adopt_object(BIO_new(BIO_s_mem()));
  PEM_write_bio_X509(stream.get(), certificate.get());
  return read_memory_stream(stream.get());
}

/// Returns the list `pem`, without its extensions, changed by `edit` and issued by `issuer`.
inline std::string edit_list(
    const std::string& pem, const CertificateAuthority& issuer,
    const std::function<void(X509_CRL*)>& edit = [](X509_CRL*) {}) {
  const auto list = std::move(parse_revocation_lists(pem, "test")->front());
  while (X509_CRL_get_ext_count(list.get()) > 0) {
    X509_EXTENSION_free(X509_CRL_delete_ext(list.get(), 0));
  }
  X509_CRL_set_issuer_name(
      list.get(), X509_get_subject_name(parse_certificate(issuer.get_certificate()).get()));
  edit(list.get());
  X509_CRL_sign(list.get(), parse_private_key(issuer.get_private_key(), "test")->get(),
                EVP_sha256());
  const auto stream = adopt_object(BIO_new(BIO_s_mem()));
  PEM_write_bio_X509_CRL(stream.get(), list.get());
  return read_memory_stream(stream.get());
}

}  // namespace pullwire
