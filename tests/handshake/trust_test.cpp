// Revocation lists, chains and names as other CA programs write them, and reloads.
#include <thread>

#include "crypto/aead_protector.hpp"
#include "crypto/tls_context.hpp"
#include "tests/crypto/certificate_editor.hpp"
#include "tests/handshake/authentication_fixture.hpp"

namespace pullwire {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

void add_scope(X509_CRL* list, const char* scope) {
  X509_CRL_add_ext(list, make_extension(NID_issuing_distribution_point, scope).get(), -1);
}

TEST_F(Authentication, AListOfAnyScopeRevokesExactlyWhatItNames) {
  const CredentialPem revoked = sender;
  const CredentialPem valid = *authority.issue_leaf("valid.example");
  for (const char* scope : {"critical,indirectCRL:TRUE", "critical,fullname:URI:http://ca.test/1",
                            "critical,onlyuser:TRUE", "critical,onlyCA:TRUE",
                            "critical,onlysomereasons:keyCompromise"}) {
    SCOPED_TRACE(scope);
    receiver.revocation_list =
        edit_list(*authority.issue_revocation_list({revoked.certificate}), authority,
                  [&](X509_CRL* list) { add_scope(list, scope); });
    sender = revoked;
    expect_cause_at_both_ends("revoked certificate");
    sender = valid;
    EXPECT_TRUE(has_succeeded(run_handshake()));
  }
}

TEST_F(Authentication, AnIndirectListRevokesTheCertificateOfAnotherIssuer) {
  const auto list_issuer = *CertificateAuthority::generate_root("List issuer");
  receiver.authority += list_issuer.get_certificate();
  ASSERT_TRUE(has_succeeded(run_handshake()));
  receiver.revocation_list = edit_list(
      *authority.issue_revocation_list({sender.certificate}), list_issuer, [&](X509_CRL* list) {
        add_scope(list, "critical,indirectCRL:TRUE");
        const auto names = adopt_object(GENERAL_NAMES_new());
        GENERAL_NAME* name = GENERAL_NAME_new();
        GENERAL_NAME_set0_value(
            name, GEN_DIRNAME,
            X509_NAME_dup(X509_get_issuer_name(parse_certificate(sender.certificate).get())));
        sk_GENERAL_NAME_push(names.get(), name);
        X509_REVOKED_add1_ext_i2d(sk_X509_REVOKED_value(X509_CRL_get_REVOKED(list), 0),
                                  NID_certificate_issuer, names.get(), 1, 0);
      });
  EXPECT_THAT(verify_first_sender(), StartsWith("revoked certificate"));
  expect_cause_at_both_ends("revoked certificate");
}

TEST_F(Authentication, EveryListOfOneAuthorityApplies) {
  const std::string list = *authority.issue_revocation_list({sender.certificate});
  const std::string empty_list = *authority.issue_revocation_list({});
  for (const std::string& lists : {list + empty_list, empty_list + list}) {
    receiver.revocation_list = lists;
    expect_cause_at_both_ends("revoked certificate");
  }
}

TEST_F(Authentication, TwoAuthoritiesOfOneNameWithoutKeyIdentifiersKeepTheirSerialNumbersApart) {
  const auto set_serial_number = [](X509* certificate) {
    ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1);
  };
  const std::string revoked = edit_certificate(sender.certificate, authority, set_serial_number);
  const std::string valid =
      edit_certificate(sender.certificate, other_authority, set_serial_number);
  receiver.revocation_list = edit_list(*authority.issue_revocation_list({revoked}), authority) +
                             edit_list(*other_authority.issue_revocation_list({}), other_authority);
  for (const std::string& roots :
       {authority.get_certificate() + other_authority.get_certificate(),
        other_authority.get_certificate() + authority.get_certificate()}) {
    receiver.authority = roots;
    sender.certificate = revoked;
    expect_cause_at_both_ends("revoked certificate");
    sender.certificate = valid;
    EXPECT_TRUE(has_succeeded(run_handshake()));
    EXPECT_EQ(verify_first_sender(), "trusted");
  }
}

TEST_F(Authentication, ACrossCertificateHidesNoValidPath) {
  const auto old_root = *CertificateAuthority::generate_root("Old CA");
  receiver.authority =
      edit_certificate(authority.get_certificate(), old_root) + authority.get_certificate();
  EXPECT_TRUE(has_succeeded(run_handshake()));

  const auto intermediate = *authority.issue_intermediate("Branch CA");
  sender = *intermediate.issue_leaf("sender.example");
  sender.certificate = edit_certificate(sender.certificate, intermediate) +
                       edit_certificate(intermediate.get_certificate(), old_root) +
                       intermediate.get_certificate();
  EXPECT_TRUE(has_succeeded(run_handshake()));
}

TEST_F(Authentication, ALeafCannotIssueCertificates) {
  const auto intermediate = *authority.issue_intermediate("Branch CA");
  sender = *intermediate.issue_leaf("sender.example");
  sender.certificate =
      edit_certificate(sender.certificate, intermediate) +
      edit_certificate(intermediate.get_certificate(), authority, [](X509* certificate) {
        replace_extension(certificate, NID_basic_constraints, "critical,CA:FALSE");
      });
  EXPECT_THAT(describe_failure(run_handshake()), StartsWith("authentication"));
  EXPECT_TRUE(network.incoming.empty());
}

TEST_F(Authentication, ACertificateServesOnlyItsRole) {
  const CredentialPem valid_receiver = receiver;
  receiver = *authority.issue_leaf("receiver.example", {}, EndpointRole::sender);
  expect_cause_at_both_ends("wrong role");
  receiver = valid_receiver;
  sender = *authority.issue_leaf("sender.example", {}, EndpointRole::receiver);
  expect_cause_at_both_ends("wrong role");
}

TEST_F(Authentication, WildcardsAndCommonNamesNameNoReceiver) {
  receiver = *authority.issue_leaf("receiver.site.example");
  // The common name stays "receiver.site.example".
  for (const char* names : {"DNS:other.example,DNS:*.site.example", "DNS:other.example"}) {
    receiver.certificate = edit_certificate(receiver.certificate, authority, [&](X509* leaf) {
      replace_extension(leaf, NID_subject_alt_name, names);
    });
    expect_cause_at_both_ends("wrong name", "receiver.site.example");
  }
  const auto leaf =
      parse_certificate(edit_certificate(receiver.certificate, authority, [](X509* certificate) {
        replace_extension(certificate, NID_subject_alt_name);
      }));
  EXPECT_EQ(parse_credentials(sender)
                .context()
                ->get_trust_store()
                .verify_certificates({leaf.get()}, {.name = "receiver.site.example"})
                .code,
            X509_V_ERR_HOSTNAME_MISMATCH);
}

TEST_F(Authentication, AReloadNeverLosesARevocationToAnOlderList) {
  const std::string first_list = *authority.issue_revocation_list({});
  const std::string second_list =
      *authority.issue_revocation_list({sender.certificate}, first_list);
  ASSERT_TRUE(has_succeeded(run_handshake()));
  receiver.revocation_list = second_list;
  ASSERT_EQ(reload_receiver(), "loaded");
  for (const std::string& list : {first_list, edit_list(first_list, authority), std::string()}) {
    receiver.revocation_list = list;
    EXPECT_THAT(reload_receiver(), HasSubstr("would readmit a revoked certificate"));
    EXPECT_FALSE(server_engine.verify_peer(*network.incoming.at(0).peer.identity));
  }
  receiver.revocation_list = second_list;
  EXPECT_EQ(reload_receiver(), "loaded");
  // A later list may lift a revocation.
  receiver.revocation_list =
      *authority.issue_revocation_list({}, *authority.issue_revocation_list({}, first_list));
  EXPECT_EQ(verify_first_sender(), "trusted");
}

TEST_F(Authentication, AReloadRefusesALocalChainThatIsNotValidNow) {
  receiver = *authority.issue_leaf("receiver.example", kExpired);
  EXPECT_THAT(reload_receiver(), StartsWith("expired certificate"));
  receiver = *authority.issue_intermediate("Branch CA", kExpired)->issue_leaf("receiver.example");
  EXPECT_THAT(reload_receiver(), StartsWith("expired certificate"));
  receiver = *authority.issue_leaf("receiver.example", {.not_after = 2h, .not_before = 1h});
  EXPECT_THAT(reload_receiver(), StartsWith("certificate not yet valid"));
  const TestClient& client = network.add_client(client_engine, "receiver.example");
  network.run_for(1s);
  EXPECT_TRUE(has_succeeded(client));
}

TEST_F(Authentication, APeerIsValidUntilTheEarliestExpiryOfItsChain) {
  sender = *authority.issue_intermediate("Branch CA", {2h})->issue_leaf("sender.example");
  ASSERT_TRUE(has_succeeded(run_handshake()));
  EXPECT_THAT(network.incoming.at(0).peer.valid_for,
              testing::AllOf(testing::Gt(1h), testing::Le(2h)));
}

TEST_F(Authentication, AReloadEndsASessionThatOutlivedItsCertificateWithoutRefusingThePeer) {
  sender = *authority.issue_leaf("sender.example", {3s});
  ASSERT_TRUE(has_succeeded(run_handshake()));
  std::this_thread::sleep_for(network.incoming.at(0).peer.valid_for + 50ms);
  EXPECT_EQ(verify_first_sender(), make_session_expiry_error().message);
  receiver.revocation_list = *authority.issue_revocation_list({sender.certificate});
  EXPECT_THAT(verify_first_sender(), StartsWith("revoked certificate"));
}

TEST_F(Authentication, ThePacketCipherFollowsTheSuite) {
  for (const auto& [name, suite] :
       {std::pair("TLS_AES_128_GCM_SHA256", CipherSuite::aes_128_gcm),
        std::pair("TLS_AES_256_GCM_SHA384", CipherSuite::aes_256_gcm),
        std::pair("TLS_CHACHA20_POLY1305_SHA256", CipherSuite::chacha20_poly1305)}) {
    const Credentials credentials = parse_credentials(sender);
    ASSERT_EQ(SSL_CTX_set_ciphersuites(credentials.context()->get_handle(), name), 1);
    Secret secret{};
    OpenSslEngine engine(credentials, [&](std::string_view line) {
      if (line.starts_with("PULLWIRE_SENDER_SECRET")) {
        OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(secret.data()), secret.size(),
                              nullptr, std::string(line.substr(line.rfind(' ') + 1)).c_str(), 0);
      }
    });
    const TestClient& client = network.add_client(engine, "receiver.example");
    network.run_for(1s);
    ASSERT_TRUE(has_succeeded(client));
    auto packet = network.random.draw_bytes(100);
    auto expected_packet = packet;
    get_completed(client).peer.protector->seal_packet(0, 0, packet);
    create_aead_protector(secret, secret, {.suite = suite})->seal_packet(0, 0, expected_packet);
    EXPECT_EQ(packet, expected_packet) << name;
    EXPECT_TRUE(network.incoming.back().peer.protector->open_packet(0, 0, packet));
  }
}

TEST_F(Authentication, AnotherApplicationProtocolIsRefused) {
  for (const std::string_view offer : {"\x02h3", ""}) {
    const Credentials credentials = parse_credentials(sender);
    SSL_CTX_set_alpn_protos(credentials.context()->get_handle(),
                            reinterpret_cast<const unsigned char*>(offer.data()),
                            static_cast<unsigned>(offer.size()));
    OpenSslEngine engine(credentials);
    const TestClient& client = network.add_client(engine, "receiver.example");
    network.run_for(5s);
    EXPECT_NE(describe_failure(client), "");
    EXPECT_THAT(network.failures.back().error.message, HasSubstr("protocol"));
    EXPECT_TRUE(network.incoming.empty());
  }
}

}  // namespace
}  // namespace pullwire
