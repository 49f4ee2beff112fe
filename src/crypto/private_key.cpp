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

/// TLS 1.3 and X.509 sign no such text, so no peer ever sees this signature. With `pss_salt_size`,
/// the padding is PSS. Returns an empty vector after a failure.
std::vector<std::byte> sign_label(EVP_PKEY* key, std::optional<int> pss_salt_size) {
  const Handle<EVP_MD_CTX, EVP_MD_CTX_free> context(EVP_MD_CTX_new());
  std::vector<std::byte> result(static_cast<std::size_t>(std::max(EVP_PKEY_get_size(key), 0)));
  std::size_t size = result.size();
  EVP_PKEY_CTX* parameters = nullptr;
  const bool has_result =
      context && EVP_DigestSignInit(context.get(), &parameters, nullptr, nullptr, key) == 1 &&
      (!pss_salt_size || (EVP_PKEY_CTX_set_rsa_padding(parameters, RSA_PKCS1_PSS_PADDING) == 1 &&
                          EVP_PKEY_CTX_set_rsa_pss_saltlen(parameters, *pss_salt_size) == 1)) &&
      EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(result.data()), &size,
                     reinterpret_cast<const unsigned char*>(kLabel.data()), kLabel.size()) == 1;
  result.resize(has_result ? size : 0);
  return result;
}

/// Signs with the padding of TLS 1.3.
bool can_sign(EVP_PKEY* key) {
  const bool is_rsa = EVP_PKEY_is_a(key, "RSA") == 1;
  return !sign_label(key, is_rsa ? std::optional(RSA_PSS_SALTLEN_DIGEST) : std::nullopt).empty();
}

struct PassphraseRequest {
  std::string_view passphrase;
  bool is_requested = false;
};

int answer_request(char* buffer, int size, int is_writing, void* context) {
  auto* request = static_cast<PassphraseRequest*>(context);
  if (request == nullptr) {
    return -1;
  }
  request->is_requested = true;
  return copy_passphrase(buffer, size, is_writing, &request->passphrase);
}

/// Its user data is null or a `PassphraseRequest*`. It is never freed, because engines keep it.
UI_METHOD* get_prompt() {
  static UI_METHOD* const kPrompt = UI_UTIL_wrap_read_pem_callback(answer_request, 0);
  return kPrompt;
}

OpenSslPointer<EVP_PKEY> load_from_store(const std::string& uri, PassphraseRequest& request) {
  const Handle<OSSL_STORE_CTX, OSSL_STORE_close> store(
      OSSL_STORE_open(uri.c_str(), get_prompt(), &request, nullptr, nullptr));
  if (!store || OSSL_STORE_expect(store.get(), OSSL_STORE_INFO_PKEY) != 1) {
    return nullptr;
  }
  // Only one attempt, because a token counts each wrong PIN.
  const Handle<OSSL_STORE_INFO, OSSL_STORE_INFO_free> object(OSSL_STORE_load(store.get()));
  return OpenSslPointer<EVP_PKEY>(object ? OSSL_STORE_INFO_get1_PKEY(object.get()) : nullptr);
}

/// An instance of an engine caches its slots, its object handles and one PIN. Each URI therefore
/// has its own instance, which is replaced when it fails. None is unloaded, because that finalizes
/// the module that all of them share.
class EngineCache {
 public:
  /// Returns nothing if there is no engine `name`, and null if the key is not usable.
  std::optional<OpenSslPointer<EVP_PKEY>> load_key(const std::string& name, const std::string& uri,
                                                   PassphraseRequest& request) {
    const std::scoped_lock lock(mutex_);
    if (const auto entry = working_engines_.find(uri); entry != working_engines_.end()) {
      if (auto key = load_usable_key(entry->second, uri, request)) {
        return key;
      }
      working_engines_.erase(entry);
      if (request.is_requested) {
        return nullptr;
      }
    }
    const Handle<ENGINE, ENGINE_free> engine(ENGINE_by_id(name.c_str()));
    if (!engine || ENGINE_init(engine.get()) != 1) {
      return std::nullopt;
    }
    loaded_engines_.push_back(engine.get());
    // Otherwise a key that needs its PIN for each signature prompts on the terminal.
    ENGINE_ctrl_cmd(engine.get(), "SET_USER_INTERFACE", 0, get_prompt(), nullptr, 1);
    auto key = load_usable_key(engine.get(), uri, request);
    if (key) {
      working_engines_.emplace(uri, engine.get());
    }
    return key;
  }

 private:
  /// An engine also returns the cached handle of a key that its token no longer has.
  static OpenSslPointer<EVP_PKEY> load_usable_key(ENGINE* engine, const std::string& uri,
                                                  PassphraseRequest& request) {
    ERR_clear_error();
    OpenSslPointer<EVP_PKEY> key(
        ENGINE_load_private_key(engine, uri.c_str(), get_prompt(), &request));
    return key && can_sign(key.get()) ? std::move(key) : nullptr;
  }

  std::mutex mutex_;
  std::map<std::string, ENGINE*> working_engines_;
  std::vector<ENGINE*> loaded_engines_;
};

Error make_load_error(const std::string& uri, const PassphraseRequest& request) {
  const std::string cause = take_openssl_error();
  // A token counts each wrong PIN, so the code must not invite a retry once it has asked for one.
  const bool may_count = request.is_requested || uri.find("pin-source=") != std::string::npos;
  return {may_count ? ErrorCode::invalid_argument : ErrorCode::authentication,
          fmt::format("{}: cannot load the private key {} a passphrase: {}", uri,
                      request.passphrase.empty() ? "without" : "with",
                      request.is_requested && request.passphrase.empty() ? "it needs one" : cause)};
}

}  // namespace

bool is_key_uri(const std::filesystem::path& location) {
  const std::string& text = location.native();
  const std::size_t scheme_size =
      text.find_first_not_of("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789");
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
  static auto& engines = *new EngineCache();
  const std::string scheme = uri.substr(0, uri.find(':'));
  OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, nullptr);
  const Handle<OSSL_STORE_LOADER, OSSL_STORE_LOADER_free> loader(
      OSSL_STORE_LOADER_fetch(nullptr, scheme.c_str(), nullptr));
  ERR_clear_error();
  PassphraseRequest request{passphrase};
  auto key = loader ? load_from_store(uri, request) : engines.load_key(scheme, uri, request);
  if (key && !*key) {
    return make_load_error(uri, request);
  }
  ERR_clear_error();
  if (!key) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("{}: there is no such private_key file, and OpenSSL has no provider "
                             "or engine for the scheme {}",
                             uri, scheme)};
  }
  return *std::move(key);
}

std::optional<Secret> derive_key_secret(EVP_PKEY* key, EVP_PKEY* public_key) {
  const bool has_agreement = EVP_PKEY_is_a(public_key, "EC") == 1;
  const auto pss_salt_size = EVP_PKEY_is_a(key, "RSA-PSS") == 1 ? std::optional(0) : std::nullopt;
  std::vector<std::byte> result =
      has_agreement ? agree_with_itself(key, public_key) : sign_label(key, pss_salt_size);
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
