// Ownership of OpenSSL objects, its error queue and PEM text.
#pragma once

#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.hpp"
#include "pullwire/result.hpp"

namespace pullwire {

struct OpenSslDeleter {
  void operator()(ASN1_TIME* object) const { ASN1_TIME_free(object); }
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(EVP_CIPHER_CTX* object) const { EVP_CIPHER_CTX_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(GENERAL_NAMES* object) const { GENERAL_NAMES_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(STACK_OF(X509) * object) const { sk_X509_pop_free(object, X509_free); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(X509_CRL* object) const { X509_CRL_free(object); }
  void operator()(X509_EXTENSION* object) const { X509_EXTENSION_free(object); }
  void operator()(X509_STORE_CTX* object) const { X509_STORE_CTX_free(object); }
};

template <typename T>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter>;

/// Takes ownership of the result of a call that fails only when memory is exhausted.
template <typename T>
OpenSslPointer<T> adopt_object(T* object) {
  PW_CHECK(object != nullptr);
  return OpenSslPointer<T>(object);
}

/// Returns the reason of this thread's oldest OpenSSL error and empties the queue.
std::string take_openssl_error();

/// Returns the bytes of an ASN.1 string or integer.
std::string_view get_asn1_bytes(const ASN1_STRING* value);

/// These accept CRLF and byte-order marks, and skip blocks of other types. They fail unless there
/// is at least one object. `source` names the text in errors.
Result<std::vector<OpenSslPointer<X509>>> parse_certificates(std::string_view pem,
                                                             std::string_view source);
Result<std::vector<OpenSslPointer<X509_CRL>>> parse_revocation_lists(std::string_view pem,
                                                                     std::string_view source);
Result<OpenSslPointer<EVP_PKEY>> parse_private_key(std::string_view pem, std::string_view source);

/// Returns the first DNS subject alternative name, if `validate_peer_name` accepts it.
Result<std::string> get_certificate_name(const X509* certificate);

}  // namespace pullwire
