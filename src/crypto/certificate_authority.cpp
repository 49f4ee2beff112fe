#include "crypto/certificate_authority.hpp"

#include <algorithm>
#include <ctime>

#include "crypto/openssl_support.hpp"
#include "crypto/peer_name.hpp"
#include "crypto/revocation_set.hpp"
#include "crypto/system_random.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxCommonNameSize = 64;

enum class CertificateRole : std::uint8_t { authority, sender, receiver, sender_and_receiver };

struct KeyPair {
  OpenSslPointer<X509> certificate;
  OpenSslPointer<EVP_PKEY> key;
};

Result<KeyPair> parse_issuer(const CredentialPem& pem) {
  auto certificates = parse_certificates(pem.certificate, "the CA certificate");
  if (!certificates) {
    return certificates.error();
  }
  auto key = parse_private_key(pem.private_key, "the CA private key");
  if (!key) {
    return key.error();
  }
  KeyPair issuer{std::move(certificates->front()), std::move(*key)};
  if (X509_check_ca(issuer.certificate.get()) == 0) {
    return Error{ErrorCode::authentication, "the CA certificate is not marked as a CA"};
  }
  if (X509_check_private_key(issuer.certificate.get(), issuer.key.get()) != 1) {
    return Error{ErrorCode::authentication,
                 "the CA private key does not match the CA certificate: " + take_openssl_error()};
  }
  return issuer;
}

OpenSslPointer<ASN1_TIME> make_time(std::chrono::seconds offset) {
  return adopt_object(ASN1_TIME_set(nullptr, std::time(nullptr) + offset.count()));
}

Status validate_period(const Validity& validity) {
  constexpr std::chrono::seconds kMaxOffset = std::chrono::years(100);
  if (validity.not_before >= validity.not_after || validity.not_after > kMaxOffset ||
      validity.not_before < -kMaxOffset) {
    return Error{ErrorCode::invalid_argument,
                 "not_before must precede not_after, and both must be within 100 years of now"};
  }
  return {};
}

// Ed25519 signatures take no separate digest.
const EVP_MD* select_digest(const KeyPair& issuer) {
  return EVP_PKEY_is_a(issuer.key.get(), "ED25519") == 1 ? nullptr : EVP_sha256();
}

void add_extensions(X509* certificate, X509* issuer, const std::string& name,
                    CertificateRole role) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const auto add_extension = [&](int identifier, const std::string& value) {
    const auto extension =
        adopt_object(X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    PW_CHECK(X509_add_ext(certificate, extension.get(), -1) == 1);
  };
  add_extension(NID_subject_key_identifier, "hash");
  add_extension(NID_authority_key_identifier, "keyid,issuer");
  if (role == CertificateRole::authority) {
    add_extension(NID_basic_constraints, "critical,CA:TRUE");
    add_extension(NID_key_usage, "critical,keyCertSign,cRLSign");
  } else {
    add_extension(NID_basic_constraints, "critical,CA:FALSE");
    add_extension(NID_key_usage, "critical,digitalSignature");
    add_extension(NID_ext_key_usage, role == CertificateRole::sender     ? "clientAuth"
                                     : role == CertificateRole::receiver ? "serverAuth"
                                                                         : "serverAuth,clientAuth");
    add_extension(NID_subject_alt_name, "DNS:" + name);
  }
}

OpenSslPointer<EVP_PKEY> generate_key() {
  return adopt_object(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
}

std::string write_private_key(const EVP_PKEY* key) {
  return write_pem([&](BIO* stream) {
    return PEM_write_bio_PrivateKey(stream, key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

bool add_common_name(X509_NAME* subject, const std::string& name) {
  return X509_NAME_add_entry_by_NID(subject, NID_commonName, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(name.data()),
                                    static_cast<int>(std::min(name.size(), kMaxCommonNameSize)), -1,
                                    0) == 1;
}

Status verify_request(X509_REQ* request, const std::string& name) {
  constexpr int kMinSecurityBits = 112;
  EVP_PKEY* key = X509_REQ_get0_pubkey(request);
  if (key == nullptr || X509_REQ_verify(request, key) != 1) {
    return Error{ErrorCode::authentication,
                 "the request's signature is invalid: " + take_openssl_error()};
  }
  if (EVP_PKEY_get_security_bits(key) < kMinSecurityBits) {
    return Error{ErrorCode::authentication, "the request's key is weaker than RSA 2048"};
  }
  std::array<char, kMaxCommonNameSize + 2> common_name{};
  X509_NAME_get_text_by_NID(X509_REQ_get_subject_name(request), NID_commonName, common_name.data(),
                            common_name.size());
  if (name.substr(0, kMaxCommonNameSize) != common_name.data()) {
    return Error{ErrorCode::authentication,
                 "the request is not for " + name + ": its common name is " + common_name.data()};
  }
  return validate_peer_name(name);
}

CertificateRole select_leaf_role(std::optional<EndpointRole> role) {
  return !role                          ? CertificateRole::sender_and_receiver
         : role == EndpointRole::sender ? CertificateRole::sender
                                        : CertificateRole::receiver;
}

// The result is self-signed if `issuer` is null. A null `public_key` generates a key.
Result<CredentialPem> generate_certificate(const std::string& name, const Validity& validity,
                                           CertificateRole role, const KeyPair* issuer,
                                           EVP_PKEY* public_key = nullptr) {
  if (const Status status = validate_period(validity); !status) {
    return status.error();
  }
  const KeyPair subject{adopt_object(X509_new()), public_key != nullptr
                                                      ? adopt_object(EVP_PKEY_dup(public_key))
                                                      : generate_key()};
  const KeyPair& signer = issuer != nullptr ? *issuer : subject;
  X509* certificate = subject.certificate.get();
  if (!add_common_name(X509_get_subject_name(certificate), name)) {
    return Error{ErrorCode::invalid_argument, "invalid certificate name: " + take_openssl_error()};
  }
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate),
                          SystemRandom().draw_value<std::uint64_t>() | 1U);
  X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get()));
  X509_set1_notBefore(certificate, make_time(validity.not_before).get());
  X509_set1_notAfter(certificate, make_time(validity.not_after).get());
  X509_set_pubkey(certificate, subject.key.get());
  add_extensions(certificate, signer.certificate.get(), name, role);
  if (X509_sign(certificate, signer.key.get(), select_digest(signer)) <= 0) {
    return Error{ErrorCode::authentication, "cannot sign the certificate: " + take_openssl_error()};
  }
  return CredentialPem{
      write_pem([&](BIO* stream) { return PEM_write_bio_X509(stream, certificate); }),
      public_key != nullptr ? "" : write_private_key(subject.key.get())};
}

Result<CredentialPem> issue_certificate(const CredentialPem& issuer_pem, const std::string& name,
                                        const Validity& validity, CertificateRole role,
                                        EVP_PKEY* public_key = nullptr) {
  const auto issuer = parse_issuer(issuer_pem);
  if (!issuer) {
    return issuer.error();
  }
  auto pem = generate_certificate(name, validity, role, &*issuer, public_key);
  if (pem) {
    pem->authority = issuer_pem.authority;
    if (issuer_pem.certificate != issuer_pem.authority) {
      pem->certificate += issuer_pem.certificate;
    }
  }
  return pem;
}

Status copy_revocations(const std::string& previous_list, const KeyPair& issuer, X509_CRL* list,
                        std::uint64_t& previous_number) {
  const auto previous = parse_revocation_lists(previous_list, "the previous revocation list");
  if (!previous) {
    return previous.error();
  }
  for (const auto& source : *previous) {
    if (X509_CRL_verify(source.get(), issuer.key.get()) != 1) {
      return Error{ErrorCode::authentication,
                   "this CA did not sign the previous revocation list: " + take_openssl_error()};
    }
    previous_number = std::max(previous_number, get_list_number(source.get()));
    const auto* entries = X509_CRL_get_REVOKED(source.get());
    for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
      X509_CRL_add0_revoked(list, X509_REVOKED_dup(sk_X509_REVOKED_value(entries, index)));
    }
  }
  return {};
}

Status add_revocation(const std::string& certificate_pem, const KeyPair& issuer, X509_CRL* list) {
  const auto chain = parse_certificates(certificate_pem, "the certificate to revoke");
  if (!chain) {
    return chain.error();
  }
  X509* certificate = chain->front().get();
  if (X509_verify(certificate, issuer.key.get()) != 1) {
    return Error{ErrorCode::authentication,
                 "this CA did not issue the certificate to revoke: " + take_openssl_error()};
  }
  if (X509_CRL_get0_by_serial(list, nullptr, X509_get0_serialNumber(certificate)) != 0) {
    return {};
  }
  X509_REVOKED* entry = X509_REVOKED_new();
  X509_REVOKED_set_serialNumber(entry, X509_get_serialNumber(certificate));
  X509_REVOKED_set_revocationDate(entry, make_time({}).get());
  X509_CRL_add0_revoked(list, entry);
  return {};
}

}  // namespace

Result<CertificateAuthority> CertificateAuthority::generate_root(const std::string& name,
                                                                 const Validity& validity) {
  const ExitGuard guard;
  auto pem = generate_certificate(name, validity, CertificateRole::authority, nullptr);
  if (!pem) {
    return pem.error();
  }
  pem->authority = pem->certificate;
  return CertificateAuthority(std::move(*pem));
}

Result<CertificateAuthority> CertificateAuthority::parse_pem(const std::string& certificate,
                                                             const std::string& private_key) {
  CredentialPem pem{certificate, private_key, certificate};
  if (const auto issuer = parse_issuer(pem); !issuer) {
    return issuer.error();
  }
  return CertificateAuthority(std::move(pem));
}

Result<CredentialPem> CertificateAuthority::issue_leaf(const std::string& name,
                                                       const Validity& validity,
                                                       std::optional<EndpointRole> role) const {
  const ExitGuard guard;
  if (const Status status = validate_peer_name(name); !status) {
    return status.error();
  }
  return issue_certificate(pem_, name, validity, select_leaf_role(role));
}

Result<CertificateRequest> generate_request(const std::string& name) {
  const auto key = generate_key();
  const auto request = adopt_object(X509_REQ_new());
  if (!add_common_name(X509_REQ_get_subject_name(request.get()), name) ||
      X509_REQ_set_pubkey(request.get(), key.get()) != 1 ||
      X509_REQ_sign(request.get(), key.get(), EVP_sha256()) <= 0) {
    return Error{ErrorCode::invalid_argument,
                 "cannot create a request for " + name + ": " + take_openssl_error()};
  }
  return CertificateRequest{
      write_pem([&](BIO* stream) { return PEM_write_bio_X509_REQ(stream, request.get()); }),
      write_private_key(key.get())};
}

Result<CredentialPem> CertificateAuthority::sign_request(const std::string& request,
                                                         const std::string& name,
                                                         const Validity& validity,
                                                         std::optional<EndpointRole> role) const {
  const auto parsed = parse_requests(request, "the request");
  if (const Status status = parsed ? verify_request(parsed->front().get(), name) : parsed.error();
      !status) {
    return status.error();
  }
  return issue_certificate(pem_, name, validity, select_leaf_role(role),
                           X509_REQ_get0_pubkey(parsed->front().get()));
}

Result<Credentials> CertificateAuthority::issue_credentials(const std::string& name,
                                                            const Validity& validity) const {
  const auto pem = issue_leaf(name, validity);
  return pem ? Credentials::parse_pem(*pem) : pem.error();
}

Result<CertificateAuthority> CertificateAuthority::issue_intermediate(
    const std::string& name, const Validity& validity) const {
  auto pem = issue_certificate(pem_, name, validity, CertificateRole::authority);
  if (!pem) {
    return pem.error();
  }
  return CertificateAuthority(std::move(*pem));
}

Result<std::string> CertificateAuthority::issue_revocation_list(
    const std::vector<std::string>& certificates, const std::string& previous_list,
    const Validity& validity) const {
  const auto issuer = parse_issuer(pem_);
  if (!issuer) {
    return issuer.error();
  }
  const auto list = adopt_object(X509_CRL_new());
  Status status = validate_period(validity);
  std::uint64_t previous_number = 0;
  if (status && !previous_list.empty()) {
    status = copy_revocations(previous_list, *issuer, list.get(), previous_number);
  }
  for (std::size_t index = 0; status && index < certificates.size(); ++index) {
    status = add_revocation(certificates[index], *issuer, list.get());
  }
  if (!status) {
    return status.error();
  }
  X509_CRL_set_version(list.get(), X509_CRL_VERSION_2);
  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(issuer->certificate.get()));
  X509_CRL_set1_lastUpdate(list.get(), make_time(validity.not_before).get());
  X509_CRL_set1_nextUpdate(list.get(), make_time(validity.not_after).get());
  // The key identifier tells apart two CAs of the same name.
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), nullptr, nullptr, list.get(), 0);
  const auto key_identifier = adopt_object(
      X509V3_EXT_conf_nid(nullptr, &context, NID_authority_key_identifier, "keyid,issuer"));
  X509_CRL_add_ext(list.get(), key_identifier.get(), -1);
  const auto number = adopt_object(ASN1_INTEGER_new());
  ASN1_INTEGER_set_uint64(number.get(), previous_number + 1);
  X509_CRL_add1_ext_i2d(list.get(), NID_crl_number, number.get(), 0, 0);
  X509_CRL_sort(list.get());
  if (X509_CRL_sign(list.get(), issuer->key.get(), select_digest(*issuer)) <= 0) {
    return Error{ErrorCode::authentication,
                 "cannot sign the revocation list: " + take_openssl_error()};
  }
  return write_pem([&](BIO* stream) { return PEM_write_bio_X509_CRL(stream, list.get()); });
}

}  // namespace pullwire
