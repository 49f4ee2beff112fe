#include "crypto/tls_context.hpp"

#include <fmt/format.h>
#include <openssl/err.h>

#include <algorithm>
#include <limits>

namespace pullwire {
namespace {

constexpr int kMaxIntermediateCount = 4;
constexpr long kMaxCertificateListSize = 16L * 1024;
// At least 112 bits: RSA 2048 or any elliptic curve of TLS 1.3.
constexpr int kSecurityLevel = 2;

std::string encode_certificate(const X509* certificate) {
  std::string encoding(static_cast<std::size_t>(i2d_X509(certificate, nullptr)), '\0');
  auto* cursor = reinterpret_cast<unsigned char*>(encoding.data());
  i2d_X509(certificate, &cursor);
  return encoding;
}

std::string_view classify_verification_error(int code) {
  switch (code) {
    case X509_V_ERR_CERT_HAS_EXPIRED:
      return "expired certificate";
    case X509_V_ERR_CERT_NOT_YET_VALID:
      return "certificate not yet valid (check both clocks)";
    case X509_V_ERR_CERT_REVOKED:
      return "revoked certificate";
    case X509_V_ERR_HOSTNAME_MISMATCH:
      return "wrong name";
    case X509_V_ERR_CERT_SIGNATURE_FAILURE:
    case X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT:
    case X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN:
    case X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT:
    case X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY:
    case X509_V_ERR_UNABLE_TO_VERIFY_LEAF_SIGNATURE:
      return "wrong CA";
    default:
      return "invalid certificate";
  }
}

Error make_verification_error(const X509_STORE_CTX* context) {
  const int code = X509_STORE_CTX_get_error(context);
  const auto name = get_certificate_name(X509_STORE_CTX_get0_cert(context));
  const bool is_about_name = !name && code == X509_V_ERR_APPLICATION_VERIFICATION;
  ERR_clear_error();
  return {ErrorCode::authentication,
          fmt::format("{}: refused the certificate of {}: {}", classify_verification_error(code),
                      name ? *name : "the peer",
                      is_about_name ? name.error().message : X509_verify_cert_error_string(code))};
}

int filter_verification_result(int is_valid, X509_STORE_CTX* context) {
  if (is_valid == 0) {
    // A CA needs no list, and an out-of-date list still revokes what it names.
    const int code = X509_STORE_CTX_get_error(context);
    if (code != X509_V_ERR_UNABLE_TO_GET_CRL && code != X509_V_ERR_CRL_HAS_EXPIRED &&
        code != X509_V_ERR_CRL_NOT_YET_VALID) {
      return 0;
    }
    X509_STORE_CTX_set_error(context, X509_V_OK);
  } else if (X509_STORE_CTX_get_error_depth(context) == 0 &&
             !get_certificate_name(X509_STORE_CTX_get0_cert(context))) {
    X509_STORE_CTX_set_error(context, X509_V_ERR_APPLICATION_VERIFICATION);
    return 0;
  }
  return 1;
}

TlsCallbackState& get_callback_state(const SSL* connection) {
  return *static_cast<TlsCallbackState*>(SSL_get_ex_data(connection, 0));
}

// OpenSSL discards a chain that it refuses, so the error is described while the chain exists.
int record_verification_result(int is_valid, X509_STORE_CTX* context) {
  if (filter_verification_result(is_valid, context) == 1) {
    return 1;
  }
  const auto* connection = static_cast<const SSL*>(
      X509_STORE_CTX_get_ex_data(context, SSL_get_ex_data_X509_STORE_CTX_idx()));
  get_callback_state(connection).verification_error = make_verification_error(context);
  return 0;
}

void forward_key_log_line(const SSL* connection, const char* line) {
  if (const KeyLogCallback& key_log = get_callback_state(connection).key_log) {
    key_log(line);
  }
}

OpenSslPointer<SSL_CTX> create_handle() {
  auto handle = adopt_object(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = handle.get();
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_security_level(context, kSecurityLevel);
  PW_CHECK(SSL_CTX_set1_groups_list(context, "X25519") == 1);
  PW_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  // Without NO_AUTO_CHAIN, every handshake verifies the local chain and transmits its root.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateListSize);
  SSL_CTX_set_verify_depth(context, kMaxIntermediateCount);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                     record_verification_result);
  SSL_CTX_set_keylog_callback(context, forward_key_log_line);
  return handle;
}

Error make_source_error(const std::filesystem::path& source, std::string_view cause) {
  ERR_clear_error();
  return {ErrorCode::authentication, fmt::format("{}: {}", source.string(), cause)};
}

}  // namespace

VerifiedChain summarize_chain(const STACK_OF(X509) * certificates) {
  VerifiedChain chain{.expiry_time = std::numeric_limits<std::time_t>::max()};
  for (int index = 0; index < sk_X509_num(certificates); ++index) {
    const X509* certificate = sk_X509_value(certificates, index);
    chain.anchor_offset = chain.encoding.size();
    chain.encoding += encode_certificate(certificate);
    chain.serial_numbers.emplace_back(get_asn1_bytes(X509_get0_serialNumber(certificate)));
    std::tm expiry{};
    ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &expiry);
    chain.expiry_time = std::min(chain.expiry_time, timegm(&expiry));
  }
  chain.encoding.shrink_to_fit();
  return chain;
}

Result<std::shared_ptr<const TlsContext>> TlsContext::create_context(
    const CredentialPem& pem, const CredentialFiles& sources) {
  auto chain = parse_certificates(pem.certificate, sources.certificate.string());
  if (!chain) {
    return chain.error();
  }
  auto issuers = parse_certificates(pem.authority, sources.authority.string());
  if (!issuers) {
    return issuers.error();
  }
  auto context = std::make_shared<TlsContext>();
  context->handle_ = create_handle();
  context->load_authorities(*issuers);
  Status status = context->load_identity(*chain, pem, sources);
  if (status && !sources.revocation_list.empty()) {
    std::move(chain->begin() + 1, chain->end(), std::back_inserter(*issuers));
    status = context->load_revocation_lists(*issuers, pem, sources);
  }
  if (!status) {
    return status.error();
  }
  return {std::move(context)};
}

Status TlsContext::load_identity(const Certificates& chain, const CredentialPem& pem,
                                 const CredentialFiles& sources) {
  auto name = get_certificate_name(chain.front().get());
  if (!name) {
    return make_source_error(sources.certificate, name.error().message);
  }
  name_ = std::move(*name);
  const auto key = parse_private_key(pem.private_key, sources.private_key.string());
  if (!key) {
    return key.error();
  }
  if (X509_check_private_key(chain.front().get(), key->get()) != 1) {
    return make_source_error(
        sources.private_key,
        "the private key does not match the first certificate in " + sources.certificate.string());
  }
  bool is_usable = SSL_CTX_use_certificate(get_handle(), chain.front().get()) == 1 &&
                   SSL_CTX_use_PrivateKey(get_handle(), key->get()) == 1;
  for (std::size_t index = 1; is_usable && index < chain.size(); ++index) {
    is_usable = SSL_CTX_add1_chain_cert(get_handle(), chain[index].get()) == 1;
  }
  return is_usable ? Status() : make_source_error(sources.certificate, take_openssl_error());
}

void TlsContext::load_authorities(const Certificates& authorities) {
  X509_STORE* store = SSL_CTX_get_cert_store(get_handle());
  bool has_root = false;
  for (const auto& authority : authorities) {
    PW_CHECK(X509_STORE_add_cert(store, authority.get()) == 1);
    anchor_encodings_.insert(encode_certificate(authority.get()));
    has_root = has_root || X509_self_signed(authority.get(), 0) == 1;
  }
  // With a root present, intermediates are not anchors, so that the root can revoke them.
  if (!has_root) {
    X509_STORE_set_flags(store, X509_V_FLAG_PARTIAL_CHAIN);
  }
}

Status TlsContext::load_revocation_lists(const Certificates& issuers, const CredentialPem& pem,
                                         const CredentialFiles& sources) {
  const auto lists = parse_revocation_lists(pem.revocation_list, sources.revocation_list.string());
  if (!lists) {
    return lists.error();
  }
  X509_STORE* store = SSL_CTX_get_cert_store(get_handle());
  X509_STORE_set_flags(store, X509_V_FLAG_CRL_CHECK | X509_V_FLAG_CRL_CHECK_ALL);
  std::set<const X509*> used_issuers;
  for (const auto& list : *lists) {
    const auto issuer = std::ranges::find_if(issuers, [&](const auto& candidate) {
      return X509_CRL_verify(list.get(), X509_get0_pubkey(candidate.get())) == 1;
    });
    if (issuer == issuers.end()) {
      return make_source_error(
          sources.revocation_list,
          "a revocation list is signed by no certificate in " + sources.authority.string());
    }
    // OpenSSL would consult only one of them.
    if (!used_issuers.insert(issuer->get()).second) {
      return make_source_error(sources.revocation_list,
                               "contains two revocation lists of one CA; keep only the newest");
    }
    PW_CHECK(X509_STORE_add_crl(store, list.get()) == 1);
    const auto* entries = X509_CRL_get_REVOKED(list.get());
    for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
      revoked_serial_numbers_.emplace(
          get_asn1_bytes(X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index))));
    }
  }
  ERR_clear_error();
  return {};
}

Status TlsContext::verify_chain(const VerifiedChain& chain) const {
  const auto is_listed = [this](const std::string& serial_number) {
    return revoked_serial_numbers_.contains(serial_number);
  };
  if (anchor_encodings_.contains(std::string_view(chain.encoding).substr(chain.anchor_offset)) &&
      std::time(nullptr) < chain.expiry_time &&
      std::ranges::none_of(chain.serial_numbers, is_listed)) {
    return {};
  }
  const auto certificates = adopt_object(sk_X509_new_null());
  const auto* cursor = reinterpret_cast<const unsigned char*>(chain.encoding.data());
  for (const auto* end = cursor + chain.encoding.size(); cursor != end;) {
    sk_X509_push(certificates.get(),
                 adopt_object(d2i_X509(nullptr, &cursor, end - cursor)).release());
  }
  X509* leaf = sk_X509_value(certificates.get(), 0);
  const auto verification = adopt_object(X509_STORE_CTX_new());
  PW_CHECK(X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(get_handle()), leaf,
                               certificates.get()) == 1);
  X509_STORE_CTX_set_verify_cb(verification.get(), filter_verification_result);
  if (X509_verify_cert(verification.get()) == 1) {
    return {};
  }
  return make_verification_error(verification.get());
}

}  // namespace pullwire
