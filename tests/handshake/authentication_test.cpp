#include "tests/handshake/authentication_fixture.hpp"

namespace pullwire {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

TEST_F(Authentication, YieldsVerifiedNamesAndOneKeyPerDirection) {
  const TestClient& client = run_handshake();
  ASSERT_TRUE(has_succeeded(client));
  const AuthenticatedPeer& at_sender = get_completed(client).peer;
  const AuthenticatedPeer& at_receiver = network.incoming.at(0).peer;
  EXPECT_EQ(at_sender.name, "receiver.example");
  EXPECT_EQ(at_receiver.name, "sender.example");
  EXPECT_EQ(network.client_datagrams.size(), 3);
  auto packet = network.random.draw_bytes(100);
  at_sender.protector->seal_packet(0, 0, packet);
  auto reflected_packet = packet;
  EXPECT_FALSE(at_sender.protector->open_packet(0, 0, reflected_packet));
  EXPECT_TRUE(at_receiver.protector->open_packet(0, 0, packet));
  EXPECT_THAT(key_log, testing::Contains(StartsWith("EXPORTER_SECRET ")));
  EXPECT_THAT(
      key_log,
      testing::Contains(testing::MatchesRegex("PULLWIRE_SENDER_SECRET [0-9a-f]{64} [0-9a-f]{64}")));
}

TEST_F(Authentication, RequestAndSenderNameAreNotOnTheWireInCleartext) {
  ASSERT_TRUE(has_succeeded(run_handshake()));
  const std::string_view name = "sender.example";
  for (const auto& [route, bytes] : network.client_datagrams) {
    EXPECT_TRUE(std::ranges::search(bytes, network.incoming[0].request).empty());
    EXPECT_TRUE(std::ranges::search(bytes, std::as_bytes(std::span(name))).empty());
  }
}

TEST_F(Authentication, CarriesTheLargestPayloadUnderLoss) {
  network.conditions = {.jitter = 20ms, .loss_probability = 0.1};
  const auto request = network.random.draw_bytes(kMaxHandshakePayloadSize);
  const TestClient& client = network.add_client(client_engine, "receiver.example", request);
  network.run_for(30s);
  ASSERT_TRUE(has_succeeded(client));
  EXPECT_EQ(get_completed(client).reply, request);
}

TEST_F(Authentication, ExpiredSender) {
  sender = *authority.issue_leaf("sender.example", kExpired);
  expect_cause_at_both_ends("expired certificate");
  EXPECT_THAT(network.failures.at(0).error.message, HasSubstr("sender.example"));
}

TEST_F(Authentication, ExpiredReceiver) {
  receiver = *authority.issue_leaf("receiver.example", kExpired);
  expect_cause_at_both_ends("expired certificate");
}

TEST_F(Authentication, SenderNotYetValid) {
  sender = *authority.issue_leaf("sender.example", {.not_after = 2h, .not_before = 1h});
  expect_cause_at_both_ends("certificate not yet valid");
}

TEST_F(Authentication, SenderOfAnotherAuthority) {
  sender = *other_authority.issue_leaf("sender.example");
  sender.authority = authority.get_certificate();
  expect_cause_at_both_ends("wrong CA");
}

TEST_F(Authentication, ReceiverOfAnotherAuthority) {
  sender.authority = other_authority.get_certificate();
  expect_cause_at_both_ends("wrong CA");
}

TEST_F(Authentication, WrongReceiverName) {
  expect_cause_at_both_ends("wrong name", "other.example");
  EXPECT_THAT(describe_failure(network.clients[0]),
              testing::AllOf(HasSubstr("receiver.example"), HasSubstr("other.example")));
}

TEST_F(Authentication, ReceiverNamesThatWouldWeakenTheCheckAreRefusedLocally) {
  for (const char* name : {"", ".example", "*.example"}) {
    EXPECT_THAT(describe_failure(run_handshake(name)), HasSubstr("not a DNS name"));
  }
  EXPECT_TRUE(network.client_datagrams.empty());
}

TEST_F(Authentication, RevokedSenderEvenByAnOutOfDateList) {
  for (const Validity& validity : {Validity(), kExpired}) {
    receiver.revocation_list = *authority.issue_revocation_list({sender.certificate}, {}, validity);
    expect_cause_at_both_ends("revoked certificate");
  }
  sender = *authority.issue_leaf("sender.example");
  EXPECT_TRUE(has_succeeded(run_handshake()));
}

TEST_F(Authentication, RevokedReceiver) {
  sender.revocation_list = *authority.issue_revocation_list({receiver.certificate});
  expect_cause_at_both_ends("revoked certificate");
}

TEST_F(Authentication, NewListKeepsEarlierRevocations) {
  const std::string first_list = *authority.issue_revocation_list({sender.certificate});
  receiver.revocation_list =
      *authority.issue_revocation_list({authority.issue_leaf("third")->certificate}, first_list);
  expect_cause_at_both_ends("revoked certificate");
}

TEST_F(Authentication, ChainThroughAnIntermediateUntilItIsRevoked) {
  const CertificateAuthority intermediate = *authority.issue_intermediate("Branch CA");
  sender = *intermediate.issue_leaf("sender.example");
  ASSERT_TRUE(has_succeeded(run_handshake()));
  receiver.revocation_list = *authority.issue_revocation_list({intermediate.get_certificate()});
  EXPECT_THAT(verify_first_sender(), StartsWith("revoked certificate"));
  expect_cause_at_both_ends("revoked certificate");
}

TEST_F(Authentication, AnIntermediateAloneCanBeTheTrustAnchor) {
  const CertificateAuthority intermediate = *authority.issue_intermediate("Branch CA");
  receiver.authority = intermediate.get_certificate();
  expect_cause_at_both_ends("wrong CA");
  sender = *intermediate.issue_leaf("sender.example");
  EXPECT_TRUE(has_succeeded(run_handshake()));
}

TEST_F(Authentication, TwoAuthoritiesOfOneNameWithOneListDuringRotation) {
  receiver.authority += other_authority.get_certificate();
  receiver.revocation_list = *authority.issue_revocation_list({sender.certificate});
  expect_cause_at_both_ends("revoked certificate");
  sender = *other_authority.issue_leaf("sender.example");
  sender.authority = receiver.authority;
  EXPECT_TRUE(has_succeeded(run_handshake()));
}

TEST_F(Authentication, NewCredentialsVerifyAnEstablishedPeerAgain) {
  ASSERT_TRUE(has_succeeded(run_handshake()));
  receiver = *authority.issue_leaf("receiver.example");
  receiver.revocation_list = *authority.issue_revocation_list({});
  EXPECT_EQ(verify_first_sender(), "trusted");
  receiver.revocation_list = *authority.issue_revocation_list({sender.certificate});
  EXPECT_THAT(verify_first_sender(), StartsWith("revoked certificate"));
  receiver = *other_authority.issue_leaf("receiver.example");
  EXPECT_THAT(verify_first_sender(), StartsWith("wrong CA"));
}

TEST_F(Authentication, RevocationDuringAHandshakeRefusesIt) {
  const TestClient& client = network.add_client(client_engine, "receiver.example");
  network.run_for(15ms);
  receiver.revocation_list = *authority.issue_revocation_list({sender.certificate});
  ASSERT_EQ(reload_receiver(), "loaded");
  network.run_for(1s);
  EXPECT_TRUE(network.incoming.empty());
  EXPECT_THAT(network.failures.at(0).error.message, StartsWith("revoked certificate"));
  EXPECT_NE(describe_failure(client), "");
}

}  // namespace
}  // namespace pullwire
