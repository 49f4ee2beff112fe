#include "crypto/tls_context.hpp"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/rand.h>

#include <algorithm>

#include "crypto/packet_cipher.hpp"
#include "crypto/private_key.hpp"

namespace pullwire {
namespace {

constexpr long kMaxCertificateListSize = 16L * 1024;

TlsCallbackState& get_callback_state(const SSL* connection) {
  return *static_cast<TlsCallbackState*>(SSL_get_ex_data(connection, 0));
}

int verify_peer_certificates(X509_STORE_CTX* context, void* trust_store) {
  TlsCallbackState& state = get_callback_state(static_cast<const SSL*>(
      X509_STORE_CTX_get_ex_data(context, SSL_get_ex_data_X509_STORE_CTX_idx())));
  std::vector<X509*> presented = {X509_STORE_CTX_get0_cert(context)};
  const auto* certificates = X509_STORE_CTX_get0_untrusted(context);
  for (int index = 0; index < sk_X509_num(certificates); ++index) {
    presented.push_back(sk_X509_value(certificates, index));
  }
  ChainVerification verification = static_cast<const TrustStore*>(trust_store)
                                       ->verify_certificates(presented, state.requirements);
  state.peer_chain = std::move(verification.chain);
  X509_STORE_CTX_set_error(context, verification.code);
  return verification.code == X509_V_OK ? 1 : 0;
}

int select_application_protocol(SSL* /*connection*/, const unsigned char** selection,
                                unsigned char* selection_size, const unsigned char* offers,
                                unsigned int offers_size, void* /*context*/) {
  // OpenSSL has checked that `offers` is a sequence of strings with one-byte lengths.
  for (unsigned int offset = 0; offset < offers_size; offset += 1U + offers[offset]) {
    *selection = offers + offset + 1;
    *selection_size = offers[offset];
    if (std::string_view(reinterpret_cast<const char*>(*selection), *selection_size) ==
        kApplicationProtocol) {
      return SSL_TLSEXT_ERR_OK;
    }
  }
  return SSL_TLSEXT_ERR_ALERT_FATAL;
}

void forward_key_log_line(const SSL* connection, const char* line) {
  if (const KeyLogCallback& key_log = get_callback_state(connection).key_log) {
    key_log(line);
  }
}

OpenSslPointer<SSL_CTX> create_handle(TrustStore& trust_store) {
  auto handle = adopt_object(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = handle.get();
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_security_level(context, kSecurityLevel);
  // A configuration that prefers the provider of a TPM can take a group away.
  for (const char* groups : {"X25519:P-256", "X25519", "P-256"}) {
    if (SSL_CTX_set1_groups_list(context, groups) == 1) {
      break;
    }
    ERR_clear_error();
  }
  // ChaCha20 is selected if either end lists it first, which it does without AES instructions.
  PW_CHECK(
      SSL_CTX_set_ciphersuites(
          context,
          has_aes_instructions()
              ? "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256"
              : "TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384") == 1);
  SSL_CTX_set_options(
      context, SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  // Without NO_AUTO_CHAIN, every handshake verifies the local chain and transmits its root.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateListSize);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, verify_peer_certificates, &trust_store);
  const std::string offer =
      static_cast<char>(kApplicationProtocol.size()) + std::string(kApplicationProtocol);
  PW_CHECK(SSL_CTX_set_alpn_protos(context, reinterpret_cast<const unsigned char*>(offer.data()),
                                   static_cast<unsigned>(offer.size())) == 0);
  SSL_CTX_set_alpn_select_cb(context, select_application_protocol, nullptr);
  SSL_CTX_set_keylog_callback(context, forward_key_log_line);
  return handle;
}

/// Without a secret of the key, the tokens are valid only until the process ends.
Secret derive_reset_secret(EVP_PKEY* key, const X509* certificate) {
  static const Secret kProcessSecret = [] {
    Secret secret{};
    PW_CHECK(RAND_priv_bytes(reinterpret_cast<unsigned char*>(secret.data()), secret.size()) == 1);
    return secret;
  }();
  const std::string_view public_key = get_asn1_bytes(X509_get0_pubkey_bitstr(certificate));
  return derive_key_secret(key, X509_get0_pubkey(certificate))
      .value_or(compute_hmac(kProcessSecret, std::as_bytes(std::span(public_key))));
}

Error make_source_error(const std::filesystem::path& source, std::string_view cause) {
  ERR_clear_error();
  return {ErrorCode::authentication, fmt::format("{}: {}", source.string(), cause)};
}

Result<RevocationSet> load_revocations(const Certificates& chain, const Certificates& authorities,
                                       const CredentialPem& pem, const CredentialFiles& sources) {
  Result<std::vector<OpenSslPointer<X509_CRL>>> lists = std::vector<OpenSslPointer<X509_CRL>>();
  if (!sources.revocation_list.empty()) {
    lists = parse_revocation_lists(pem.revocation_list, sources.revocation_list.string());
  }
  if (!lists) {
    return lists.error();
  }
  Certificates signers;
  for (const auto group : {std::span(authorities), std::span(chain).subspan(1)}) {
    for (const auto& certificate : group) {
      X509_up_ref(certificate.get());
      signers.emplace_back(certificate.get());
    }
  }
  auto revocations = RevocationSet::create_set(std::move(*lists), std::move(signers));
  if (!revocations) {
    return make_source_error(sources.revocation_list,
                             revocations.error().message + " in " + sources.authority.string());
  }
  return revocations;
}

}  // namespace

Result<std::shared_ptr<const TlsContext>> TlsContext::create_context(const CredentialPem& pem,
                                                                     const CredentialFiles& sources,
                                                                     std::string_view passphrase) {
  const ExitGuard guard;
  auto chain = parse_certificates(pem.certificate, sources.certificate.string());
  if (!chain) {
    return chain.error();
  }
  auto authorities = parse_certificates(pem.authority, sources.authority.string());
  if (!authorities) {
    return authorities.error();
  }
  auto name = get_certificate_name(chain->front().get());
  if (!name) {
    return make_source_error(sources.certificate, name.error().message);
  }
  auto revocations = load_revocations(*chain, *authorities, pem, sources);
  if (!revocations) {
    return revocations.error();
  }
  auto context =
      std::make_shared<TlsContext>(std::move(*name), std::move(*chain),
                                   TrustStore(std::move(*authorities), std::move(*revocations)));
  if (const Status status = context->load_identity(pem, sources, passphrase); !status) {
    return status.error();
  }
  context->expiry_time_ = context->find_expiry_time();
  return {std::move(context)};
}

TlsContext::TlsContext(std::string name, Certificates chain, TrustStore trust_store)
    : name_(std::move(name)),
      chain_(std::move(chain)),
      trust_store_(std::move(trust_store)),
      handle_(create_handle(trust_store_)) {}

Status TlsContext::load_identity(const CredentialPem& pem, const CredentialFiles& sources,
                                 std::string_view passphrase) {
  const auto key =
      is_key_uri(sources.private_key)
          ? load_private_key(sources.private_key.string(), passphrase)
          : parse_private_key(pem.private_key, sources.private_key.string(), passphrase);
  if (!key) {
    return key.error();
  }
  if (X509_check_private_key(chain_.front().get(), key->get()) != 1) {
    return make_source_error(
        sources.private_key,
        "the private key does not match the first certificate in " + sources.certificate.string());
  }
  if (has_role(chain_.front().get(), EndpointRole::receiver)) {
    reset_secret_ = derive_reset_secret(key->get(), chain_.front().get());
  }
  bool is_usable = SSL_CTX_use_certificate(get_handle(), chain_.front().get()) == 1 &&
                   SSL_CTX_use_PrivateKey(get_handle(), key->get()) == 1;
  for (std::size_t index = 1; is_usable && index < chain_.size(); ++index) {
    is_usable = SSL_CTX_add1_chain_cert(get_handle(), chain_[index].get()) == 1;
  }
  return is_usable ? Status() : make_source_error(sources.certificate, take_openssl_error());
}

bool TlsContext::needs_certificate(const std::function<bool(X509*)>& is_unusable,
                                   const ChainRequirements& requirements) const {
  const std::vector<X509*> presented = list_pointers(chain_);
  return is_unusable(presented.front()) ||
         (std::ranges::any_of(presented, is_unusable) &&
          !trust_store_.verify_certificates(presented, requirements).chain);
}

Status TlsContext::check_role(EndpointRole role) const {
  const ExitGuard guard;
  if (!needs_certificate([&](X509* certificate) { return !has_role(certificate, role); },
                         {.role = role, .ignores_time = true})) {
    return {};
  }
  return Error{ErrorCode::authentication,
               fmt::format("wrong role: the local certificate of {} is not issued for a {}", name_,
                           to_string(role))};
}

Status TlsContext::check_succession(const TlsContext& previous) const {
  const ExitGuard guard;
  const auto is_expired = [](X509* certificate) {
    return X509_cmp_current_time(X509_get0_notAfter(certificate)) < 0;
  };
  const auto is_not_yet_valid = [](X509* certificate) {
    return X509_cmp_current_time(X509_get0_notBefore(certificate)) > 0;
  };
  if (needs_certificate(is_expired, {})) {
    return Error{ErrorCode::authentication,
                 fmt::format("expired certificate: the local chain of {} has expired", name_)};
  }
  if (needs_certificate(is_not_yet_valid, {})) {
    return Error{ErrorCode::authentication,
                 fmt::format("certificate not yet valid (check the clock): the local chain "
                             "of {}",
                             name_)};
  }
  return trust_store_.get_revocations().check_succession(previous.trust_store_.get_revocations());
}

Result<VerifiedChain> TlsContext::verify_own_certificates() const {
  const ExitGuard guard;
  return trust_store_.verify_certificates(list_pointers(chain_), {}).chain;
}

Status TlsContext::verify_local_chain() const {
  const Result<VerifiedChain> chain = verify_own_certificates();
  return chain ? Status() : chain.error();
}

std::time_t TlsContext::find_expiry_time() const {
  if (const Result<VerifiedChain> chain = verify_own_certificates()) {
    return chain->expiry_time;
  }
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(chain_.front().get()), &expiry);
  return timegm(&expiry);
}

}  // namespace pullwire
