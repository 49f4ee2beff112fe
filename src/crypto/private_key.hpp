// Private keys that a URI names, whose bytes may never leave a TPM or an HSM.
#pragma once

#include <filesystem>
#include <optional>

#include "crypto/hmac.hpp"
#include "crypto/openssl_support.hpp"

namespace pullwire {

/// Whether `location` begins with a URI scheme, and is not the name of a file.
bool is_key_uri(const std::filesystem::path& location);

/// Uses the OSSL_STORE loader of the URI's scheme, or else the engine with that name. A failure
/// that may have counted as a wrong PIN is `invalid_argument`.
Result<OpenSslPointer<EVP_PKEY>> load_private_key(const std::string& uri,
                                                  std::string_view passphrase);

/// Returns a secret that is the same for each use of `key`, and that only its holder can compute.
/// Returns nothing if the key can only make randomized signatures. See journal/hardware-keys.md.
std::optional<Secret> derive_key_secret(EVP_PKEY* key, EVP_PKEY* public_key);

}  // namespace pullwire
