#include "crypto/hmac.hpp"

#include <openssl/hmac.h>

#include "base/check.hpp"
#include "crypto/exit_guard.hpp"

namespace pullwire {

Secret compute_hmac(const Secret& key, std::span<const std::byte> message) {
  const ExitGuard guard;
  Secret digest{};
  PW_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  return digest;
}

}  // namespace pullwire
