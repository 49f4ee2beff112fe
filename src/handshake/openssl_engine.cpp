#include "handshake/openssl_engine.hpp"

#include <fmt/format.h>
#include <openssl/err.h>

#include <algorithm>
#include <array>

#include "crypto/aead_protector.hpp"
#include "crypto/peer_name.hpp"
#include "crypto/tls_context.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {
namespace {

constexpr std::string_view kExporterLabel = "EXPORTER-pullwire packet secrets";

struct CertificateIdentity final : PeerIdentity {
  explicit CertificateIdentity(VerifiedChain verified_chain) : chain(std::move(verified_chain)) {}
  VerifiedChain chain;
};

class OpenSslSession final : public TlsSession {
 public:
  /// `server_name` is set at a client.
  OpenSslSession(const OpenSslEngine::Trust& trust, KeyLogCallback key_log,
                 std::optional<std::string> server_name)
      : context_(trust.credentials.context()),
        server_name_(std::move(server_name)),
        callbacks_{std::move(key_log), {.role = EndpointRole::sender}},
        connection_(adopt_object(SSL_new(context_->get_handle()))) {
    SSL* connection = connection_.get();
    SSL_set_bio(connection, adopt_object(BIO_new(BIO_s_mem())).release(),
                adopt_object(BIO_new(BIO_s_mem())).release());
    SSL_set_ex_data(connection, 0, &callbacks_);
    if (server_name_) {
      callbacks_.requirements = {EndpointRole::receiver, *server_name_};
      SSL_set_connect_state(connection);
      SSL_set_tlsext_host_name(connection, server_name_->c_str());
    } else {
      SSL_set_accept_state(connection);
    }
    callbacks_.requirements.retained_revocations = trust.retained_revocations;
  }

  Status read_records(std::span<const std::byte> records,
                      std::vector<std::byte>& plaintext) override {
    if (server_name_) {
      // OpenSSL would treat an empty name as no name check, and a leading dot as a wildcard.
      if (Status status = validate_peer_name(*server_name_); !status) {
        return status;
      }
    }
    const ExitGuard guard;
    ERR_clear_error();
    BIO_write(SSL_get_rbio(connection_.get()), records.data(), static_cast<int>(records.size()));
    std::array<std::byte, 4096> block{};
    int size = 0;
    while ((size = SSL_read(connection_.get(), block.data(), block.size())) > 0) {
      plaintext.insert(plaintext.end(), block.begin(), block.begin() + size);
    }
    return SSL_get_error(connection_.get(), size) == SSL_ERROR_WANT_READ ? Status() : make_error();
  }

  bool is_established() const override { return SSL_is_init_finished(connection_.get()) == 1; }

  Status write_plaintext(std::span<const std::byte> plaintext) override {
    const ExitGuard guard;
    ERR_clear_error();
    std::size_t size = 0;
    return SSL_write_ex(connection_.get(), plaintext.data(), plaintext.size(), &size) == 1
               ? Status()
               : make_error();
  }

  void drain_output(std::vector<std::byte>& records) override {
    const ExitGuard guard;
    BIO* output = SSL_get_wbio(connection_.get());
    const std::size_t size = BIO_ctrl_pending(output);
    if (size > 0) {
      records.resize(records.size() + size);
      BIO_read(output, std::span(records).last(size).data(), static_cast<int>(size));
    }
  }

  Result<AuthenticatedPeer> export_peer() override {
    if (!callbacks_.peer_chain || !*callbacks_.peer_chain) {
      return Error{ErrorCode::authentication, "the peer presented no verified certificate"};
    }
    const ExitGuard guard;
    const unsigned char* protocol = nullptr;
    unsigned int protocol_size = 0;
    SSL_get0_alpn_selected(connection_.get(), &protocol, &protocol_size);
    if (protocol_size == 0) {
      return Error{
          ErrorCode::protocol,
          fmt::format("the peer did not negotiate the ALPN protocol \"{}\"", kApplicationProtocol)};
    }
    // The exporter's context binds the keys to the version that the cleartext headers stated.
    std::array<Secret, 2> secrets{};
    if (SSL_export_keying_material(connection_.get(),
                                   reinterpret_cast<unsigned char*>(secrets.data()),
                                   sizeof(secrets), kExporterLabel.data(), kExporterLabel.size(),
                                   reinterpret_cast<const unsigned char*>(&kProtocolVersion),
                                   sizeof(kProtocolVersion), 1) != 1) {
      return make_error();
    }
    const auto& [sender_secret, receiver_secret] = secrets;
    log_secret("PULLWIRE_SENDER_SECRET", sender_secret);
    log_secret("PULLWIRE_RECEIVER_SECRET", receiver_secret);
    const ProtectorOptions options{.suite = static_cast<CipherSuite>(SSL_CIPHER_get_protocol_id(
                                       SSL_get_current_cipher(connection_.get())))};
    auto protector = server_name_ ? create_aead_protector(sender_secret, receiver_secret, options)
                                  : create_aead_protector(receiver_secret, sender_secret, options);
    OPENSSL_cleanse(secrets.data(), sizeof(secrets));
    auto identity = std::make_shared<CertificateIdentity>(std::move(**callbacks_.peer_chain));
    const std::chrono::seconds valid_for(std::clamp<std::time_t>(
        identity->chain.expiry_time - std::time(nullptr), 0, kMaxPeerValidity / 1s));
    return AuthenticatedPeer{.name = identity->chain.name,
                             .identity = std::move(identity),
                             .protector = std::move(protector),
                             .valid_for = valid_for};
  }

 private:
  void log_secret(std::string_view label, const Secret& secret) const {
    if (callbacks_.key_log) {
      std::array<unsigned char, SSL3_RANDOM_SIZE> client_random{};
      SSL_get_client_random(connection_.get(), client_random.data(), client_random.size());
      callbacks_.key_log(fmt::format("{} {:02x} {:02x}", label, fmt::join(client_random, ""),
                                     fmt::join(secret, "")));
    }
  }

  // Returns the cause that the peer's alert stands for, or nothing if it is not about certificates.
  std::string describe_alert(int reason) const {
    const char* expected_name = SSL_get_servername(connection_.get(), TLSEXT_NAMETYPE_host_name);
    switch (reason - SSL_AD_REASON_OFFSET) {
      case SSL_AD_CERTIFICATE_EXPIRED:
        return "expired certificate";
      case SSL_AD_CERTIFICATE_REVOKED:
        return "revoked certificate";
      case SSL_AD_UNKNOWN_CA:
      case SSL_AD_DECRYPT_ERROR:
        return "wrong CA";
      case SSL_AD_BAD_CERTIFICATE:
        if (!server_name_ && expected_name != nullptr && expected_name != context_->get_name() &&
            validate_peer_name(expected_name)) {
          return fmt::format("wrong name (expected {})", expected_name);
        }
        return "certificate not yet valid (check both clocks) or malformed";
      case SSL_AD_UNSUPPORTED_CERTIFICATE:
        return "wrong role (check the extended key usage)";
      default:
        return {};
    }
  }

  Error make_error() const {
    const std::string cause = describe_alert(ERR_GET_REASON(ERR_peek_error()));
    const std::string reason = take_openssl_error();
    if (callbacks_.peer_chain && !*callbacks_.peer_chain) {
      Error error = callbacks_.peer_chain->error();
      error.message += server_name_ ? fmt::format(" (connecting to {})", *server_name_) : "";
      return error;
    }
    if (cause.empty()) {
      return {ErrorCode::protocol, "the TLS handshake failed: " + reason};
    }
    return {ErrorCode::authentication,
            fmt::format("{}: {} refused the local certificate of {}", cause,
                        server_name_.value_or("the sender"), context_->get_name())};
  }

  std::shared_ptr<const TlsContext> context_;
  std::optional<std::string> server_name_;
  TlsCallbackState callbacks_;
  OpenSslPointer<SSL> connection_;
};

const RevocationSet& get_revocations(const Credentials& credentials) {
  return credentials.context()->get_trust_store().get_revocations();
}

}  // namespace

OpenSslEngine::OpenSslEngine(Credentials credentials, KeyLogCallback key_log)
    : credentials_(std::move(credentials)),
      retained_revocations_(std::make_shared<RevocationSet>()),
      key_log_(std::move(key_log)) {
  PW_CHECK(credentials_.context() != nullptr);
}

Status OpenSslEngine::set_credentials(Credentials credentials) {
  PW_CHECK(credentials.context() != nullptr);
  const ExitGuard guard;
  const std::scoped_lock lock(mutex_);
  Status status = credentials.context()->check_succession(*credentials_.context());
  if (status) {
    retained_revocations_ =
        std::make_shared<RevocationSet>(get_revocations(credentials_)
                                            .merge_lists(*retained_revocations_)
                                            .subtract_lists(get_revocations(credentials)));
    credentials_ = std::move(credentials);
  }
  return status;
}

Credentials OpenSslEngine::get_credentials() const {
  const std::scoped_lock lock(mutex_);
  return credentials_;
}

OpenSslEngine::Trust OpenSslEngine::get_trust() const {
  const std::scoped_lock lock(mutex_);
  return {credentials_, retained_revocations_};
}

std::string OpenSslEngine::encode_revocations() const {
  const ExitGuard guard;
  const auto [credentials, retained_revocations] = get_trust();
  return get_revocations(credentials).merge_lists(*retained_revocations).encode_pem();
}

Result<bool> OpenSslEngine::add_revocations(std::string_view encoding) {
  const ExitGuard guard;
  const Result<RevocationSet> added = RevocationSet::parse_pem(encoding);
  if (!added) {
    return added.error();
  }
  const std::scoped_lock lock(mutex_);
  retained_revocations_ = std::make_shared<RevocationSet>(
      added->merge_lists(*retained_revocations_).subtract_lists(get_revocations(credentials_)));
  return !retained_revocations_->is_empty();
}

std::unique_ptr<TlsSession> OpenSslEngine::create_client(const std::string& server_name) {
  const ExitGuard guard;
  return std::make_unique<OpenSslSession>(get_trust(), key_log_, server_name);
}

std::unique_ptr<TlsSession> OpenSslEngine::create_server() {
  const ExitGuard guard;
  return std::make_unique<OpenSslSession>(get_trust(), key_log_, std::nullopt);
}

Status OpenSslEngine::verify_peer(const PeerIdentity& identity) const {
  const auto* certificate_identity = dynamic_cast<const CertificateIdentity*>(&identity);
  PW_CHECK(certificate_identity != nullptr);
  const VerifiedChain& chain = certificate_identity->chain;
  const ExitGuard guard;
  const auto [credentials, retained_revocations] = get_trust();
  Status status =
      credentials.context()->get_trust_store().verify_chain(chain, retained_revocations);
  if (status && std::time(nullptr) >= chain.expiry_time) {
    return make_session_expiry_error();
  }
  return status;
}

}  // namespace pullwire
