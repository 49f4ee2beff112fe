// Debian 12 has PKCS #11 only as an engine.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "crypto/private_key.hpp"

#include <fmt/format.h>
#include <openssl/engine.h>
#include <openssl/err.h>
#include <openssl/store.h>
#include <openssl/ui.h>

#include <algorithm>
#include <map>
#include <mutex>

namespace pullwire {
namespace {

template <typename T, auto Free>
using Handle = std::unique_ptr<T, decltype([](T* object) { Free(object); })>;

constexpr std::string_view kLabel = "pullwire reset";

OpenSslPointer<EVP_PKEY> load_from_store(const std::string& uri, UI_METHOD* prompt,
                                         std::string_view* passphrase) {
  const Handle<OSSL_STORE_CTX, OSSL_STORE_close> store(
      OSSL_STORE_open(uri.c_str(), prompt, passphrase, nullptr, nullptr));
  if (!store || OSSL_STORE_expect(store.get(), OSSL_STORE_INFO_PKEY) != 1) {
    return nullptr;
  }
  // Only one attempt, because a token counts each wrong PIN.
  const Handle<OSSL_STORE_INFO, OSSL_STORE_INFO_free> object(OSSL_STORE_load(store.get()));
  return OpenSslPointer<EVP_PKEY>(object ? OSSL_STORE_INFO_get1_PKEY(object.get()) : nullptr);
}

/// Returns null if there is no such engine. An engine stays loaded, as its keys share its sessions.
ENGINE* open_engine(const std::string& name) {
  static std::mutex mutex;
  static auto& engines = *new std::map<std::string, ENGINE*>();
  const std::scoped_lock lock(mutex);
  ENGINE*& engine = engines[name];
  if (engine == nullptr) {
    const Handle<ENGINE, ENGINE_free> found(ENGINE_by_id(name.c_str()));
    engine = found && ENGINE_init(found.get()) == 1 ? found.get() : nullptr;
  }
  return engine;
}

/// ECDH of the key with its own public key. Computing it from the public key is as hard as ECDH.
std::vector<std::byte> agree_with_itself(EVP_PKEY* key, EVP_PKEY* public_key) {
  const Handle<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(EVP_PKEY_CTX_new(key, nullptr));
  std::vector<std::byte> result(static_cast<std::size_t>(std::max(EVP_PKEY_get_size(key), 0)));
  std::size_t size = result.size();
  const bool has_result =
      context && EVP_PKEY_derive_init(context.get()) == 1 &&
      EVP_PKEY_derive_set_peer_ex(context.get(), public_key, 0) == 1 &&
      EVP_PKEY_derive(context.get(), reinterpret_cast<unsigned char*>(result.data()), &size) == 1;
  result.resize(has_result ? size : 0);
  return result;
}

/// TLS 1.3 and X.509 sign no such text, so no peer ever sees this signature.
std::vector<std::byte> sign_label(EVP_PKEY* key) {
  const Handle<EVP_MD_CTX, EVP_MD_CTX_free> context(EVP_MD_CTX_new());
  std::vector<std::byte> result(static_cast<std::size_t>(std::max(EVP_PKEY_get_size(key), 0)));
  std::size_t size = result.size();
  EVP_PKEY_CTX* parameters = nullptr;
  const bool has_result =
      context && EVP_DigestSignInit(context.get(), &parameters, nullptr, nullptr, key) == 1 &&
      (EVP_PKEY_is_a(key, "RSA-PSS") != 1 ||
       EVP_PKEY_CTX_set_rsa_pss_saltlen(parameters, 0) == 1) &&
      EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(result.data()), &size,
                     reinterpret_cast<const unsigned char*>(kLabel.data()), kLabel.size()) == 1;
  result.resize(has_result ? size : 0);
  return result;
}

}  // namespace

bool is_key_uri(const std::filesystem::path& location) {
  const std::string& text = location.native();
  const std::size_t scheme_size = text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789");
  std::error_code error;
  return scheme_size != 0 && scheme_size != std::string::npos && text[scheme_size] == ':' &&
         !std::filesystem::exists(location, error);
}

Result<OpenSslPointer<EVP_PKEY>> load_private_key(const std::string& uri,
                                                  std::string_view passphrase) {
  // Errors and process lists show the URI.
  if (uri.find("pin-value=") != std::string::npos) {
    return Error{ErrorCode::invalid_argument,
                 "the private_key URI has a pin-value; pass the PIN as the passphrase"};
  }
  const std::string scheme = uri.substr(0, uri.find(':'));
  const Handle<UI_METHOD, UI_destroy_method> prompt(
      UI_UTIL_wrap_read_pem_callback(copy_passphrase, 0));
  OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, nullptr);
  const Handle<OSSL_STORE_LOADER, OSSL_STORE_LOADER_free> loader(
      OSSL_STORE_LOADER_fetch(nullptr, scheme.c_str(), nullptr));
  ENGINE* engine = loader ? nullptr : open_engine(scheme);
  ERR_clear_error();
  if (!loader && engine == nullptr) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("{}: there is no such private_key file, and OpenSSL has no provider "
                             "or engine for the scheme {}",
                             uri, scheme)};
  }
  OpenSslPointer<EVP_PKEY> key = loader ? load_from_store(uri, prompt.get(), &passphrase)
                                        : OpenSslPointer<EVP_PKEY>(ENGINE_load_private_key(
                                              engine, uri.c_str(), prompt.get(), &passphrase));
  if (!key) {
    return Error{ErrorCode::authentication,
                 fmt::format("{}: cannot load the private key {} a passphrase: {}", uri,
                             passphrase.empty() ? "without" : "with", take_openssl_error())};
  }
  ERR_clear_error();
  return key;
}

std::optional<Secret> derive_key_secret(EVP_PKEY* key, EVP_PKEY* public_key) {
  const bool has_agreement = EVP_PKEY_is_a(public_key, "EC") == 1;
  std::vector<std::byte> result =
      has_agreement ? agree_with_itself(key, public_key) : sign_label(key);
  ERR_clear_error();
  if (result.empty()) {
    return std::nullopt;
  }
  // HKDF-Extract (RFC 5869), with the label as its salt.
  Secret salt{};
  std::ranges::copy(std::as_bytes(std::span(kLabel)), salt.begin());
  const Secret secret = compute_hmac(salt, result);
  OPENSSL_cleanse(result.data(), result.size());
  return secret;
}

}  // namespace pullwire
