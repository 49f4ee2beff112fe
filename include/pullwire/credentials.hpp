// X.509 identities.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "pullwire/result.hpp"

namespace pullwire {

class TlsContext;

struct CredentialFiles {
  std::filesystem::path certificate;  ///< The leaf certificate, then any intermediates.
  /// A file, or the URI of a key in an HSM or a TPM, such as `pkcs11:token=gateway;object=key`.
  std::filesystem::path private_key;
  std::filesystem::path authority;        ///< The CA certificates that peers must chain to.
  std::filesystem::path revocation_list;  ///< Optional.
};

/// The contents of CredentialFiles.
struct CredentialPem {
  std::string certificate;
  std::string private_key;
  std::string authority;
  std::string revocation_list;
};

/// Receives one line in the NSS key log format. Whoever has the lines can decrypt the traffic.
using KeyLogCallback = std::function<void(std::string_view)>;

/// An immutable identity and its trust roots. Cheap to copy and thread-safe.
/// An endpoint's name is the first DNS subject alternative name of its certificate.
class PULLWIRE_API Credentials {
 public:
  /// Holds no identity; `Sender::open` and `Receiver::open` refuse it.
  Credentials() = default;

  /// `passphrase` decrypts the private key, or is the PIN of its token.
  static Result<Credentials> load_files(const CredentialFiles& files,
                                        std::string_view passphrase = {});
  static Result<Credentials> parse_pem(const CredentialPem& pem, std::string_view passphrase = {});

  /// The name that peers see.
  std::string name() const;
  /// For use inside the library; null in a default-constructed object.
  const std::shared_ptr<const TlsContext>& context() const { return context_; }

 private:
  static Result<Credentials> parse_sources(const CredentialPem& pem, const CredentialFiles& sources,
                                           std::string_view passphrase);

  std::shared_ptr<const TlsContext> context_;
};

}  // namespace pullwire
