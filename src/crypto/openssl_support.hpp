// Ownership of OpenSSL objects, its error queue and PEM text.
#pragma once

#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.hpp"
#include "crypto/endpoint_role.hpp"
#include "crypto/exit_guard.hpp"
#include "pullwire/result.hpp"

namespace pullwire {

/// In UTF-8. Some editors begin a text file with it.
inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

/// At least 112 bits: RSA 2048 or any elliptic curve of TLS 1.3.
inline constexpr int kSecurityLevel = 2;

struct OpenSslDeleter {
  template <typename T>
  void operator()(T* object) const {
    const ExitGuard guard;
    free_object(object);
  }

 private:
  /// Also the type of an ASN1_INTEGER and of an ASN1_TIME.
  static void free_object(ASN1_STRING* object) { ASN1_STRING_free(object); }
  static void free_object(BIO* object) { BIO_free(object); }
  static void free_object(EVP_CIPHER_CTX* object) { EVP_CIPHER_CTX_free(object); }
  static void free_object(EVP_PKEY* object) { EVP_PKEY_free(object); }
  static void free_object(GENERAL_NAMES* object) { GENERAL_NAMES_free(object); }
  static void free_object(SSL* object) { SSL_free(object); }
  static void free_object(SSL_CTX* object) { SSL_CTX_free(object); }
  static void free_object(STACK_OF(X509) * object) { sk_X509_pop_free(object, X509_free); }
  static void free_object(X509* object) { X509_free(object); }
  static void free_object(X509_CRL* object) { X509_CRL_free(object); }
  static void free_object(X509_EXTENSION* object) { X509_EXTENSION_free(object); }
  static void free_object(X509_REQ* object) { X509_REQ_free(object); }
  static void free_object(X509_STORE_CTX* object) { X509_STORE_CTX_free(object); }
};

template <typename T>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter>;
using Certificates = std::vector<OpenSslPointer<X509>>;

/// Takes ownership of the result of a call that fails only when memory is exhausted.
template <typename T>
OpenSslPointer<T> adopt_object(T* object) {
  PW_CHECK(object != nullptr);
  return OpenSslPointer<T>(object);
}

template <typename Writer>
std::string write_pem(Writer write_object) {
  const auto stream = adopt_object(BIO_new(BIO_s_mem()));
  PW_CHECK(write_object(stream.get()) == 1);
  char* text = nullptr;
  const long size = BIO_get_mem_data(stream.get(), &text);
  return {text, static_cast<std::size_t>(size)};
}

/// Returns the reason of this thread's oldest OpenSSL error and empties the queue.
std::string take_openssl_error();

/// Returns the bytes of an ASN.1 string or integer.
std::string_view get_asn1_bytes(const ASN1_STRING* value);

/// These accept CRLF and byte-order marks, and skip blocks of other types. They fail unless there
/// is at least one object, and if a part is not text. `source` names the text in errors.
Result<Certificates> parse_certificates(std::string_view pem, std::string_view source);
Result<std::vector<OpenSslPointer<X509_CRL>>> parse_revocation_lists(std::string_view pem,
                                                                     std::string_view source);
Result<std::vector<OpenSslPointer<X509_REQ>>> parse_requests(std::string_view pem,
                                                             std::string_view source);
Result<OpenSslPointer<EVP_PKEY>> parse_private_key(std::string_view pem, std::string_view source,
                                                   std::string_view passphrase = {});
/// A pem_password_cb whose context is null or a `std::string_view*`. OpenSSL's default would prompt
/// on the terminal.
int copy_passphrase(char* buffer, int size, int is_writing, void* passphrase);

/// Returns the first DNS subject alternative name, if `validate_peer_name` accepts it.
Result<std::string> get_certificate_name(const X509* certificate);
/// A certificate without an extended key usage has both roles.
bool has_role(X509* certificate, EndpointRole role);

/// Checks the names and the signature, but not the dates.
bool is_issued_by(X509* certificate, X509* issuer);
std::vector<X509*> list_pointers(const Certificates& certificates);
/// Returns `first`, and each of `candidates` to which a series of `has_link(from, to)` leads.
std::vector<X509*> list_reachable(X509* first, std::vector<X509*> candidates,
                                  const std::function<bool(X509*, X509*)>& has_link);

}  // namespace pullwire
