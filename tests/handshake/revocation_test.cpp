// Revocations in hierarchies of several authorities, and across their changes.
#include "crypto/tls_context.hpp"
#include "tests/crypto/certificate_editor.hpp"
#include "tests/handshake/authentication_fixture.hpp"

namespace pullwire {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

using Hierarchy = Authentication;

/// Leaves out the intermediates that follow the first certificate of `pem`.
std::string get_first_certificate(const std::string& pem) {
  return pem.substr(0, pem.find("-----BEGIN", 1));
}

TEST_F(Hierarchy, RenewalAtAnotherIssuerMustKeepTheListOfTheFirst) {
  const auto first_issuer = *authority.issue_intermediate("First CA");
  sender = *first_issuer.issue_leaf("sender.example");
  receiver = *first_issuer.issue_leaf("receiver.example");
  ASSERT_TRUE(has_succeeded(run_handshake()));
  const std::string list = *first_issuer.issue_revocation_list({sender.certificate});
  receiver.revocation_list = list;
  ASSERT_EQ(reload_receiver(), "loaded");
  receiver = *authority.issue_intermediate("Second CA")->issue_leaf("receiver.example");
  EXPECT_THAT(reload_receiver(), HasSubstr("would readmit a revoked certificate"));
  receiver.authority += first_issuer.get_certificate();
  receiver.revocation_list = list;
  EXPECT_THAT(verify_first_sender(), StartsWith("revoked certificate"));
}

TEST_F(Hierarchy, RevocationOutlastsTheRemovalAndReturnOfItsAuthority) {
  ASSERT_TRUE(has_succeeded(run_handshake()));
  const CredentialPem original = receiver;
  receiver.revocation_list = *authority.issue_revocation_list({sender.certificate});
  ASSERT_EQ(reload_receiver(), "loaded");
  receiver = *other_authority.issue_leaf("receiver.example");
  ASSERT_EQ(reload_receiver(), "loaded");
  receiver = original;
  EXPECT_THAT(verify_first_sender(), StartsWith("revoked certificate"));
}

TEST_F(Hierarchy, IntermediateRevokesThoseBelowItInAFileWithoutARoot) {
  const auto department = *authority.issue_intermediate("Department CA");
  const auto branch = *department.issue_intermediate("Branch CA");
  const auto office = *branch.issue_intermediate("Office CA");
  for (const CertificateAuthority& issuer : {branch, office}) {
    sender = *issuer.issue_leaf("sender.example");
    receiver.authority =
        issuer.get_certificate() + branch.get_certificate() + department.get_certificate();
    receiver.revocation_list.clear();
    ASSERT_TRUE(has_succeeded(run_handshake()));
    receiver.revocation_list = *department.issue_revocation_list({branch.get_certificate()});
    EXPECT_THAT(verify_first_sender(), StartsWith("revoked certificate"));
    expect_cause_at_both_ends("revoked certificate");
  }
}

TEST_F(Hierarchy, StoredListRevokesThoseBelowAnIntermediateInAFileWithoutARoot) {
  const auto department = *authority.issue_intermediate("Department CA");
  const auto branch = *department.issue_intermediate("Branch CA");
  const auto office = *branch.issue_intermediate("Office CA");
  sender = *office.issue_leaf("sender.example");
  receiver.authority =
      office.get_certificate() + branch.get_certificate() + department.get_certificate();
  ASSERT_TRUE(has_succeeded(run_handshake()));
  receiver.revocation_list = *department.issue_revocation_list({branch.get_certificate()});
  ASSERT_TRUE(server_engine.add_revocations(
      OpenSslEngine(parse_credentials(receiver)).encode_revocations()));
  EXPECT_FALSE(server_engine.verify_peer(*network.incoming.at(0).peer.identity));
  const TestClient& client = network.add_client(client_engine, "receiver.example");
  network.run_for(1s);
  EXPECT_THAT(describe_failure(client), HasSubstr("revoked certificate"));
}

TEST_F(Hierarchy, NewKeyOfARootRevokesACertificateOfItsOldKey) {
  receiver.revocation_list =
      edit_list(*authority.issue_revocation_list({sender.certificate}), other_authority);
  for (const std::string& cross_certificate :
       {edit_certificate(authority.get_certificate(), other_authority),
        edit_certificate(other_authority.get_certificate(), authority)}) {
    receiver.authority =
        authority.get_certificate() + other_authority.get_certificate() + cross_certificate;
    expect_cause_at_both_ends("revoked certificate");
  }
}

TEST_F(Hierarchy, NewKeyOfAnIntermediateRevokesACertificateOfItsOldKey) {
  const auto old_issuer = *authority.issue_intermediate("Branch CA");
  const auto new_issuer = *authority.issue_intermediate("Branch CA");
  sender = *old_issuer.issue_leaf("sender.example");
  receiver = *new_issuer.issue_leaf("receiver.example");
  receiver.revocation_list =
      edit_list(*old_issuer.issue_revocation_list({sender.certificate}), new_issuer);
  expect_cause_at_both_ends("revoked certificate");
}

TEST_F(Hierarchy, UnrelatedRootLeavesAnIntermediateTrusted) {
  const auto issuer = *authority.issue_intermediate("Branch CA");
  sender = *issuer.issue_leaf("sender.example");
  receiver.authority = issuer.get_certificate();
  ASSERT_TRUE(has_succeeded(run_handshake()));
  receiver.authority += other_authority.get_certificate();
  EXPECT_EQ(verify_first_sender(), "trusted");
  EXPECT_TRUE(has_succeeded(run_handshake()));
}

TEST_F(Hierarchy, ExpiredIssuerLeavesAnIntermediateTrustedInAFileWithoutARoot) {
  const auto department = *authority.issue_intermediate("Department CA", kExpired);
  const auto branch = *department.issue_intermediate("Branch CA");
  sender = *branch.issue_leaf("sender.example");
  receiver.authority = branch.get_certificate() + department.get_certificate();
  EXPECT_TRUE(has_succeeded(run_handshake()));
}

TEST_F(Hierarchy, IntermediatesThatCertifyEachOtherAreTrusted) {
  const auto first = *authority.issue_intermediate("First CA");
  const auto second = *authority.issue_intermediate("Second CA");
  sender = *first.issue_leaf("sender.example");
  sender.certificate = get_first_certificate(sender.certificate);
  receiver.authority = edit_certificate(first.get_certificate(), second) +
                       edit_certificate(second.get_certificate(), first);
  EXPECT_TRUE(has_succeeded(run_handshake()));
}

TEST_F(Hierarchy, ListThatWouldBeSkippedFailsTheFile) {
  const std::string first_list = *authority.issue_revocation_list({});
  const std::string list = *authority.issue_revocation_list({sender.certificate}, first_list);
  const auto stream = adopt_object(BIO_new(BIO_s_mem()));
  i2d_X509_CRL_bio(stream.get(), parse_revocation_lists(list, "test")->front().get());
  std::string utf16_list;
  for (const char character : list) {
    utf16_list += {character, '\0'};
  }
  for (const std::string& appended :
       {read_memory_stream(stream.get()), utf16_list, "  " + list, list.substr(8),
        std::string("-----BEGIN PKCS7-----\nMAA=\n-----END PKCS7-----\n")}) {
    receiver.revocation_list = first_list + appended;
    EXPECT_FALSE(Credentials::parse_pem(receiver)) << appended;
  }
  receiver.revocation_list = "Issuer: Test CA\r\n" + first_list + "\n# The second\n" + list + '\0';
  expect_cause_at_both_ends("revoked certificate");
}

TEST_F(Hierarchy, LocalChainIsRefusedForItsIssuersRoleOrStart) {
  receiver = *authority.issue_intermediate("Branch CA", {.not_after = 2h, .not_before = 1h})
                  ->issue_leaf("receiver.example");
  EXPECT_THAT(reload_receiver(), StartsWith("certificate not yet valid"));
  const auto issuer = *authority.issue_intermediate("Gateway CA");
  receiver = *issuer.issue_leaf("receiver.example");
  receiver.certificate =
      get_first_certificate(receiver.certificate) +
      edit_certificate(issuer.get_certificate(), authority, [](X509* certificate) {
        replace_extension(certificate, NID_ext_key_usage, "clientAuth");
      });
  EXPECT_TRUE(parse_credentials(receiver).context()->check_role(EndpointRole::sender));
  EXPECT_FALSE(parse_credentials(receiver).context()->check_role(EndpointRole::receiver));
}

}  // namespace
}  // namespace pullwire
