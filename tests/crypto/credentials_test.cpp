#include <gmock/gmock.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <thread>

#include "crypto/certificate_authority.hpp"
#include "crypto/peer_name.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

using testing::HasSubstr;

std::string add_crlf_and_byte_order_mark(const std::string& text) {
  std::string result = "\xef\xbb\xbf";
  for (const char character : text) {
    result += character == '\n' ? std::string("\r\n") : std::string(1, character);
  }
  return result;
}

class CredentialFilesTest : public testing::Test {
 protected:
  /// Returns the name, or the error's message.
  std::string load_name(const CredentialPem& contents) {
    std::ofstream(files.certificate) << contents.certificate;
    std::ofstream(files.private_key) << contents.private_key;
    std::ofstream(files.authority) << contents.authority;
    std::ofstream(files.revocation_list) << contents.revocation_list;
    const auto credentials = Credentials::load_files(files);
    return credentials ? credentials->name() : credentials.error().message;
  }

  std::string load_with_field(std::string CredentialPem::*field, const std::string& text) {
    CredentialPem contents = pem;
    contents.*field = text;
    return load_name(contents);
  }

  void SetUp() override { pem.revocation_list = *authority.issue_revocation_list({}); }

  TemporaryDirectory directory;
  CredentialFiles files{directory.get_path() / "leaf.pem", directory.get_path() / "leaf.key",
                        directory.get_path() / "ca.pem", directory.get_path() / "crl.pem"};
  CertificateAuthority authority = *CertificateAuthority::generate_root("Test CA");
  CertificateAuthority other_authority = *CertificateAuthority::generate_root("Other CA");
  CredentialPem pem = *authority.issue_leaf("gateway-1.example");
};

TEST_F(CredentialFilesTest, ReadsCrlfByteOrderMarksAndConcatenatedFiles) {
  const auto convert = add_crlf_and_byte_order_mark;
  const std::string bundle = convert(pem.private_key) + "comment\r\n" + convert(pem.certificate);
  // The list is accepted only if the second certificate of the authority file was read.
  EXPECT_EQ(load_name({bundle, bundle,
                       convert(other_authority.get_certificate()) + convert(pem.authority),
                       convert(pem.revocation_list)}),
            "gateway-1.example");
}

TEST_F(CredentialFilesTest, ErrorsNameTheFileAndTheCause) {
  EXPECT_THAT(load_with_field(&CredentialPem::certificate, ""),
              HasSubstr("leaf.pem: contains no valid PEM certificate"));
  EXPECT_THAT(load_with_field(&CredentialPem::certificate, std::string("0\x82\0\1", 4)),
              HasSubstr("convert DER or UTF-16"));
  EXPECT_THAT(load_with_field(&CredentialPem::certificate, pem.authority),
              HasSubstr("leaf.pem: the certificate has no DNS subject alternative name"));
  EXPECT_THAT(
      load_with_field(&CredentialPem::authority, pem.authority + pem.authority.substr(0, 200)),
      HasSubstr("ca.pem: certificate 2 is malformed"));
  EXPECT_THAT(load_with_field(&CredentialPem::private_key, authority.get_private_key()),
              HasSubstr("leaf.key: the private key does not match"));
  EXPECT_THAT(load_with_field(&CredentialPem::private_key, pem.certificate),
              HasSubstr("leaf.key: contains no valid PEM private key"));
  EXPECT_THAT(load_with_field(&CredentialPem::revocation_list, ""),
              HasSubstr("crl.pem: contains no valid PEM revocation list"));
  EXPECT_THAT(
      load_with_field(&CredentialPem::revocation_list, *other_authority.issue_revocation_list({})),
      HasSubstr("crl.pem: a revocation list is signed by no certificate"));
}

TEST_F(CredentialFilesTest, UnreadableAndOversizedFilesAreRefused) {
  EXPECT_THAT(Credentials::load_files(files).error().message,
              HasSubstr("leaf.pem: cannot read the certificate file: No such file"));
  EXPECT_THAT(Credentials::load_files({directory.get_path()}).error().message,
              HasSubstr("Is a directory"));
  EXPECT_THAT(Credentials::load_files({}).error().message, HasSubstr("certificate path is empty"));
  std::ofstream(files.certificate) << pem.certificate;
  std::filesystem::resize_file(files.certificate, std::uintmax_t{1} << 30U);
  EXPECT_THAT(Credentials::load_files(files).error().message, HasSubstr("leaf.pem: larger than"));
}

TEST_F(CredentialFilesTest, LoadsOneGenerationWhileASymbolicLinkIsSwapped) {
  namespace fs = std::filesystem;
  const fs::path root = directory.get_path();
  for (const std::string name : {"0", "1"}) {
    fs::create_directory(root / name);
    files = {root / name / "leaf", root / name / "key", root / name / "ca", root / name / "crl"};
    CredentialPem generation = *authority.issue_leaf(name);
    generation.revocation_list = pem.revocation_list;
    ASSERT_EQ(load_name(generation), name);
  }
  fs::create_symlink("0", root / "data");
  for (const std::string name : {"leaf", "key", "ca"}) {
    fs::create_symlink("data/" + name, root / name);
  }
  const std::jthread swapper([&](const std::stop_token& stop) {
    for (int index = 0; !stop.stop_requested(); ++index) {
      fs::create_symlink(std::to_string(index % 2), root / "next");
      fs::rename(root / "next", root / "data");
    }
  });
  for (int index = 0; index < 200; ++index) {
    const fs::path parent = index % 2 == 0 ? root : root / "data";
    const auto credentials =
        Credentials::load_files({parent / "leaf", parent / "key", parent / "ca"});
    ASSERT_TRUE(credentials) << credentials.error().message;
  }
}

TEST_F(CredentialFilesTest, ReadsAKeyFromAPipe) {
  ASSERT_EQ(load_name(pem), "gateway-1.example");
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  ASSERT_GT(write(descriptors[1], pem.private_key.data(), pem.private_key.size()), 0);
  close(descriptors[1]);
  files.private_key = "/dev/fd/" + std::to_string(descriptors[0]);
  EXPECT_TRUE(Credentials::load_files(files));
  close(descriptors[0]);
}

TEST_F(CredentialFilesTest, AuthorityRefusesMismatchedInput) {
  EXPECT_TRUE(
      CertificateAuthority::parse_pem(authority.get_certificate(), authority.get_private_key()));
  EXPECT_FALSE(CertificateAuthority::parse_pem(authority.get_certificate(), pem.private_key));
  EXPECT_FALSE(CertificateAuthority::parse_pem(pem.certificate, pem.private_key));
  EXPECT_FALSE(other_authority.issue_revocation_list({pem.certificate}));
  EXPECT_FALSE(other_authority.issue_revocation_list({}, pem.revocation_list));
  EXPECT_FALSE(authority.issue_leaf("a,DNS:b"));
  EXPECT_FALSE(authority.issue_leaf("a", {.not_after = -std::chrono::days(1)}));
  EXPECT_FALSE(CertificateAuthority::generate_root(""));
}

TEST(PeerName, AcceptsOnlyDnsLikeText) {
  const std::string label(63, 'a');
  for (const std::string& name : std::vector<std::string>{"a", "gw-7.Branch_1.example", label}) {
    EXPECT_TRUE(validate_peer_name(name)) << name;
  }
  for (const std::string& name :
       std::vector<std::string>{"", ".", "..", "a.", ".a", "a..b", "../a", "a/b", "-a", "a-", "*.a",
                                "a b", "a\nb", "caf\xc3\xa9", std::string("a\0b", 3), label + "a",
                                label + "." + label + "." + label + "." + label}) {
    EXPECT_FALSE(validate_peer_name(name)) << name;
  }
  EXPECT_THAT(validate_peer_name("a\n\x1b").error().message, HasSubstr("\"a??\""));
}

}  // namespace
}  // namespace pullwire
