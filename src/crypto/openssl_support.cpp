#include "crypto/openssl_support.hpp"

#include <fmt/format.h>
#include <openssl/err.h>

#include <algorithm>

#include "crypto/peer_name.hpp"

namespace pullwire {
namespace {

Error make_pem_error(std::string_view source, std::string_view cause) {
  ERR_clear_error();
  return {ErrorCode::authentication, fmt::format("{}: {}", source, cause)};
}

// Concatenated files have a byte-order mark before each block, and OpenSSL skips only the first.
OpenSslPointer<BIO> open_pem(std::string_view pem) {
  ERR_clear_error();
  auto stream = adopt_object(BIO_new(BIO_s_mem()));
  BIO_set_mem_eof_return(stream.get(), 0);
  while (!pem.empty()) {
    const std::string_view part = pem.substr(0, pem.find(kByteOrderMark));
    BIO_write(stream.get(), part.data(), static_cast<int>(part.size()));
    pem.remove_prefix(std::min(pem.size(), part.size() + kByteOrderMark.size()));
  }
  return stream;
}

/// DER and UTF-16 always contain a zero byte. Those at the end may terminate a C string.
bool has_binary_part(std::string_view pem) {
  return pem.substr(0, pem.find_last_not_of('\0')).find('\0') != std::string_view::npos;
}

std::size_t count_occurrences(std::string_view text, std::string_view pattern) {
  std::size_t count = 0;
  for (std::size_t index = text.find(pattern); index != std::string_view::npos;
       index = text.find(pattern, index + 1)) {
    ++count;
  }
  return count;
}

Error make_absent_error(std::string_view pem, std::string_view source, std::string_view type) {
  const bool is_binary = has_binary_part(pem);
  return make_pem_error(source,
                        fmt::format("contains no valid PEM {}{}", type,
                                    is_binary ? "; convert DER or UTF-16 to ASCII PEM" : ""));
}

template <typename T>
Result<std::vector<OpenSslPointer<T>>> parse_objects(std::string_view pem, std::string_view source,
                                                     std::string_view type,
                                                     T* (*read_object)(BIO*, T**, pem_password_cb*,
                                                                       void*)) {
  const auto stream = open_pem(pem);
  std::vector<OpenSslPointer<T>> objects;
  while (T* object = read_object(stream.get(), nullptr, copy_passphrase, nullptr)) {
    objects.emplace_back(object);
  }
  if (ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) {
    return make_pem_error(source, fmt::format("{} {} is malformed: {}", type, objects.size() + 1,
                                              take_openssl_error()));
  }
  if (objects.empty()) {
    return make_absent_error(pem, source, type);
  }
  if (has_binary_part(pem)) {
    return make_pem_error(source, "a part of it is not text; convert DER or UTF-16 to ASCII PEM");
  }
  ERR_clear_error();
  return objects;
}

}  // namespace

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

std::string_view get_asn1_bytes(const ASN1_STRING* value) {
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<std::size_t>(ASN1_STRING_length(value))};
}

Result<Certificates> parse_certificates(std::string_view pem, std::string_view source) {
  return parse_objects(pem, source, "certificate", PEM_read_bio_X509);
}

Result<std::vector<OpenSslPointer<X509_CRL>>> parse_revocation_lists(std::string_view pem,
                                                                     std::string_view source) {
  auto lists = parse_objects(pem, source, "revocation list", PEM_read_bio_X509_CRL);
  // OpenSSL takes whatever it does not recognize for a comment.
  if (lists && (count_occurrences(pem, "CRL--") != 2 * lists->size() ||
                count_occurrences(pem, "BEGIN PKCS7") + count_occurrences(pem, "BEGIN CMS") != 0)) {
    return make_pem_error(source, fmt::format("only {} of its lists can be read; each must start "
                                              "with the unindented line -----BEGIN X509 CRL-----",
                                              lists->size()));
  }
  return lists;
}

Result<std::vector<OpenSslPointer<X509_REQ>>> parse_requests(std::string_view pem,
                                                             std::string_view source) {
  return parse_objects(pem, source, "certificate request", PEM_read_bio_X509_REQ);
}

int copy_passphrase(char* buffer, int size, int /*is_writing*/, void* passphrase) {
  const auto* text = static_cast<const std::string_view*>(passphrase);
  if (text == nullptr || text->empty() || std::ssize(*text) > size) {
    return -1;
  }
  return static_cast<int>(text->copy(buffer, text->size()));
}

Result<OpenSslPointer<EVP_PKEY>> parse_private_key(std::string_view pem, std::string_view source,
                                                   std::string_view passphrase) {
  OpenSslPointer<EVP_PKEY> key(
      PEM_read_bio_PrivateKey(open_pem(pem).get(), nullptr, copy_passphrase, &passphrase));
  if (key) {
    return key;
  }
  if (pem.find("ENCRYPTED") != std::string_view::npos) {
    return make_pem_error(source, passphrase.empty()
                                      ? "the private key is encrypted, and there is no passphrase"
                                      : "the passphrase does not decrypt the private key");
  }
  return make_absent_error(pem, source, "private key");
}

Result<std::string> get_certificate_name(const X509* certificate) {
  const OpenSslPointer<GENERAL_NAMES> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)));
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    int type = 0;
    const void* value = GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), index), &type);
    if (type == GEN_DNS) {
      const std::string_view name = get_asn1_bytes(static_cast<const ASN1_STRING*>(value));
      if (const Status status = validate_peer_name(name); !status) {
        return Error{ErrorCode::authentication, status.error().message};
      }
      return std::string(name);
    }
  }
  return Error{ErrorCode::authentication, "the certificate has no DNS subject alternative name"};
}

bool has_role(X509* certificate, EndpointRole role) {
  return (X509_get_extended_key_usage(certificate) &
          (role == EndpointRole::sender ? XKU_SSL_CLIENT : XKU_SSL_SERVER)) != 0;
}

bool is_issued_by(X509* certificate, X509* issuer) {
  ERR_set_mark();
  const bool is_issued = X509_check_issued(issuer, certificate) == X509_V_OK &&
                         X509_verify(certificate, X509_get0_pubkey(issuer)) == 1;
  ERR_pop_to_mark();
  return is_issued;
}

std::vector<X509*> list_pointers(const Certificates& certificates) {
  std::vector<X509*> pointers;
  for (const auto& certificate : certificates) {
    pointers.push_back(certificate.get());
  }
  return pointers;
}

std::vector<X509*> list_reachable(X509* first, std::vector<X509*> candidates,
                                  const std::function<bool(X509*, X509*)>& has_link) {
  std::erase(candidates, first);
  std::vector<X509*> reached = {first};
  for (std::size_t index = 0; index < reached.size(); ++index) {
    const auto linked = std::ranges::partition(
        candidates, [&](X509* candidate) { return !has_link(reached[index], candidate); });
    reached.insert(reached.end(), linked.begin(), linked.end());
    candidates.erase(linked.begin(), linked.end());
  }
  return reached;
}

}  // namespace pullwire
