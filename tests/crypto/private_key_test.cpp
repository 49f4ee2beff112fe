// Encrypted private keys, and keys that a URI names.
#include "crypto/private_key.hpp"

#include <gmock/gmock.h>

#include <cstring>
#include <fstream>

#include "crypto/certificate_authority.hpp"
#include "crypto/tls_context.hpp"
#include "pullwire/pullwire.h"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

using testing::HasSubstr;

constexpr const char* kPassphrase = "two words";

std::string describe_result(const Result<Credentials>& credentials) {
  return credentials ? credentials->name() : credentials.error().message;
}

class EncryptedKey : public testing::Test {
 protected:
  EncryptedKey() {
    const auto key = *parse_private_key(pem.private_key, "key");
    pem.private_key = write_pem([&](BIO* stream) {
      return PEM_write_bio_PKCS8PrivateKey(stream, key.get(), EVP_aes_256_cbc(), kPassphrase,
                                           static_cast<int>(std::strlen(kPassphrase)), nullptr,
                                           nullptr);
    });
    std::ofstream(files.certificate) << pem.certificate;
    std::ofstream(files.private_key) << pem.private_key;
    std::ofstream(files.authority) << pem.authority;
  }

  TemporaryDirectory directory;
  CredentialFiles files{directory.get_path() / "leaf.pem", directory.get_path() / "leaf.key",
                        directory.get_path() / "ca.pem"};
  CredentialPem pem = *CertificateAuthority::generate_root("Test CA")->issue_leaf("gateway");
};

TEST_F(EncryptedKey, NeedsItsPassphrase) {
  EXPECT_EQ(describe_result(Credentials::load_files(files, kPassphrase)), "gateway");
  EXPECT_EQ(describe_result(Credentials::parse_pem(pem, kPassphrase)), "gateway");
  EXPECT_THAT(describe_result(Credentials::load_files(files)), HasSubstr("there is no passphrase"));
  for (const std::string& passphrase : {std::string("two"), std::string(5000, 'x')}) {
    EXPECT_THAT(describe_result(Credentials::parse_pem(pem, passphrase)),
                HasSubstr("does not decrypt"));
  }
}

TEST_F(EncryptedKey, LoadsThroughTheCInterface) {
  pullwire_credentials* credentials = nullptr;
  ASSERT_EQ(pullwire_credentials_load_files_with_passphrase(
                files.certificate.c_str(), files.private_key.c_str(), files.authority.c_str(),
                nullptr, kPassphrase, &credentials),
            PULLWIRE_OK);
  pullwire_credentials_free(credentials);
  ASSERT_EQ(pullwire_credentials_parse_pem_with_passphrase(
                pem.certificate.c_str(), pem.private_key.c_str(), pem.authority.c_str(), nullptr,
                kPassphrase, &credentials),
            PULLWIRE_OK);
  pullwire_credentials_free(credentials);
}

TEST_F(EncryptedKey, LoadsThroughTheStoreOfItsUri) {
  files.private_key = "file:" + files.private_key.string();
  EXPECT_EQ(describe_result(Credentials::load_files(files, kPassphrase)), "gateway");
  EXPECT_THAT(describe_result(Credentials::load_files(files)), HasSubstr("without a passphrase"));
}

TEST_F(EncryptedKey, AUriNeedsAKnownSchemeAndNoPin) {
  files.private_key = "absent:key";
  EXPECT_THAT(describe_result(Credentials::load_files(files)),
              HasSubstr("no provider or engine for the scheme absent"));
  for (const char* uri : {"pkcs11:object=key?pin-value=1234", "PKCS11:?pin-value=1234"}) {
    files.private_key = uri;
    EXPECT_EQ(describe_result(Credentials::load_files(files)),
              "the private_key URI has a pin-value; pass the PIN as the passphrase");
  }
}

TEST_F(EncryptedKey, AFileWhoseNameHasAColonIsNoUri) {
  const std::filesystem::path previous = std::filesystem::current_path();
  std::filesystem::current_path(directory.get_path());
  std::filesystem::rename(files.private_key, "gateway:1.key");
  files.private_key = "gateway:1.key";
  EXPECT_EQ(describe_result(Credentials::load_files(files, kPassphrase)), "gateway");
  std::filesystem::current_path(previous);
}

TEST(KeySecret, DependsOnlyOnTheKey) {
  const auto generate_key = [](const std::string& type) {
    const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context(
        EVP_PKEY_CTX_new_from_name(nullptr, type.c_str(), nullptr), EVP_PKEY_CTX_free);
    EVP_PKEY_keygen_init(context.get());
    if (type == "EC") {
      EVP_PKEY_CTX_set_group_name(context.get(), "P-384");
    }
    EVP_PKEY* key = nullptr;
    EVP_PKEY_generate(context.get(), &key);
    return adopt_object(key);
  };
  for (const char* type : {"EC", "ED25519", "ED448", "RSA", "RSA-PSS"}) {
    const auto key = generate_key(type);
    const auto other = generate_key(type);
    const std::optional<Secret> secret = derive_key_secret(key.get(), key.get());
    ASSERT_TRUE(secret) << type;
    EXPECT_EQ(derive_key_secret(key.get(), key.get()), secret) << type;
    EXPECT_NE(derive_key_secret(other.get(), other.get()), secret) << type;
  }
}

}  // namespace
}  // namespace pullwire
