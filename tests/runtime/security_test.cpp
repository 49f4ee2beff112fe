#include "runtime/net/datagram_writer.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/runtime/udp_relay.hpp"

namespace pullwire {
namespace {

Credentials revoke_certificate(const std::string& own_name, const CredentialPem& revoked) {
  CredentialPem pem = unwrap_result(get_authority().issue_leaf(own_name));
  pem.revocation_list = unwrap_result(get_authority().issue_revocation_list({revoked.certificate}));
  return unwrap_result(Credentials::parse_pem(pem));
}

TEST(SecurityTest, AuthorizeRefusesASenderUntilItIsAllowed) {
  std::atomic<bool> is_allowed = false;
  EndpointPair pair(
      {.authorize = [&](std::string_view name) { return is_allowed && name == kSenderName; }});
  send_message(pair.connection, 0);
  EXPECT_EQ(wait_for_event(pair.sender, EventKind::connect_failed).error->code,
            ErrorCode::unauthorized);
  EXPECT_FALSE(pair.receiver.receive(0s));
  is_allowed = true;
  consume_messages(pair.receiver, 0, 1);
}

TEST(SecurityTest, WrongReceiverNameFailsAtBothEnds) {
  EndpointPair pair({.credentials = issue_credentials("other.test")});
  EXPECT_EQ(wait_for_event(pair.sender, EventKind::connect_failed).error->code,
            ErrorCode::authentication);
  EXPECT_THAT(wait_for_event(pair.receiver, EventKind::connect_failed).error->message,
              testing::HasSubstr("127.0.0.1"));
  EXPECT_GT(pair.receiver.get_statistics().failed_handshakes, 0);
}

TEST(SecurityTest, RevokedSenderResumesWithANewCertificate) {
  const CredentialPem pem = unwrap_result(get_authority().issue_leaf(kSenderName));
  EndpointPair pair({}, {.credentials = unwrap_result(Credentials::parse_pem(pem))});
  send_message(pair.connection, 0);
  Message held = receive_message(pair.receiver);
  ASSERT_THAT(pair.receiver.set_credentials(revoke_certificate(kReceiverName, pem)), IsOk());
  EXPECT_EQ(wait_for_event(pair.sender, EventKind::disconnected).error->code,
            ErrorCode::authentication);
  held.consume();
  send_message(pair.connection, 1);
  EXPECT_FALSE(pair.receiver.receive(200ms));
  ASSERT_THAT(pair.sender.set_credentials(issue_credentials(kSenderName)), IsOk());
  consume_messages(pair.receiver, 1, 2);
  expect_delivered(pair.sender, 2);
}

TEST(SecurityTest, SenderDropsARevokedReceiver) {
  const CredentialPem pem = unwrap_result(get_authority().issue_leaf(kReceiverName));
  EndpointPair pair({.credentials = unwrap_result(Credentials::parse_pem(pem))});
  wait_for_event(pair.sender, EventKind::connected);
  ASSERT_THAT(pair.sender.set_credentials(revoke_certificate(kSenderName, pem)), IsOk());
  EXPECT_EQ(wait_for_event(pair.sender, EventKind::disconnected).error->code,
            ErrorCode::authentication);
}

TEST(SecurityTest, SenderNameCannotChange) {
  EndpointPair pair;
  EXPECT_THAT(pair.sender.set_credentials(issue_credentials("other.test")),
              IsError(ErrorCode::invalid_argument, "other.test"));
}

TEST(SecurityTest, ReloadRefusesAnExpiredCertificateAndTheOtherRole) {
  EndpointPair pair;
  const auto issue = [](const std::string& name, Validity validity, EndpointRole role) {
    return unwrap_result(
        Credentials::parse_pem(unwrap_result(get_authority().issue_leaf(name, validity, role))));
  };
  const Validity expired{.not_after = -1h, .not_before = -2h};
  EXPECT_THAT(pair.sender.set_credentials(issue(kSenderName, expired, EndpointRole::sender)),
              IsError(ErrorCode::authentication, "expired certificate"));
  EXPECT_THAT(pair.receiver.set_credentials(issue(kReceiverName, expired, EndpointRole::receiver)),
              IsError(ErrorCode::authentication, "expired certificate"));
  EXPECT_THAT(pair.sender.set_credentials(issue(kSenderName, {}, EndpointRole::receiver)),
              IsError(ErrorCode::authentication, "wrong role"));
  EXPECT_THAT(pair.receiver.set_credentials(issue(kReceiverName, {}, EndpointRole::sender)),
              IsError(ErrorCode::authentication, "wrong role"));
  send_message(pair.connection, 0);
  consume_messages(pair.receiver, 0, 1);
}

TEST(SecurityTest, ASessionEndsWithItsCertificateAndARotatedSenderSeesNoRefusal) {
  EndpointPair pair(
      {}, {.credentials = unwrap_result(get_authority().issue_credentials(kSenderName, {3s}))});
  wait_for_event(pair.sender, EventKind::connected);
  ASSERT_THAT(pair.sender.set_credentials(issue_credentials(kSenderName)), IsOk());
  EXPECT_EQ(wait_for_event(pair.sender, EventKind::disconnected).error->code, ErrorCode::closed);
  send_message(pair.connection, 0);
  receive_message(pair.receiver).consume();
  expect_delivered(pair.sender, 1);
  EXPECT_EQ(pair.receiver.get_statistics().failed_handshakes, 0);
}

TEST(SecurityTest, AnAddressWithAnExpiredCertificateDoesNotStopAnother) {
  const Receiver expired =
      open_receiver({.credentials = unwrap_result(get_authority().issue_credentials(
                         kReceiverName, {.not_after = -1h, .not_before = -2h}))});
  Receiver healthy = open_receiver();
  UdpRelay relay(healthy.get_addresses()[0]);
  relay.set_cut(true);
  Sender sender = open_sender();
  Connection connection = connect_sender(sender, {expired.get_addresses()[0], relay.get_address()});
  wait_until([&] { return expired.get_statistics().failed_handshakes > 0; });
  relay.set_cut(false);
  send_message(connection, 0);
  receive_message(healthy).consume();
  expect_delivered(sender, 1);
}

TEST(SecurityTest, RandomDatagramsAreIgnored) {
  EndpointPair pair({.io_threads = 3});
  const UdpSocket socket = unwrap_result(UdpSocket::open_uplink("", std::nullopt));
  const Route route{.remote = *parse_numeric_address(
                        unwrap_result(parse_host_and_port(pair.receiver.get_addresses()[0])))};
  TransmitQueue output;
  // Equal sizes make batches whose datagrams belong to different shards.
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    output.push_datagram(route, make_payload(seed, 1 + seed / 10 * 29));
  }
  DatagramWriter().write_datagrams(output, std::array{&socket});
  send_message(pair.connection, 0);
  consume_messages(pair.receiver, 0, 1);
  wait_until([&] { return pair.receiver.get_statistics().invalid_packets > 0; });
}

}  // namespace
}  // namespace pullwire
