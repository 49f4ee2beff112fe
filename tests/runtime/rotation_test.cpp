// Certificates change while every sender has messages in flight.
#include <deque>

#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kSenderCount = 4;
constexpr std::uint64_t kMaxPendingCount = 32;

struct BusySender {
  BusySender(const CredentialPem& credentials, const Receiver& receiver)
      : pem(credentials),
        sender(open_sender({.credentials = unwrap_result(Credentials::parse_pem(pem))})),
        connection(connect_sender(sender, receiver.get_addresses())) {}

  CredentialPem pem;
  Sender sender;
  Connection connection;
  std::uint64_t sent_count = 0;
  std::uint64_t consumed_count = 0;
  std::uint64_t delivered_count = 0;
};

class RotationTest : public testing::Test {
 protected:
  RotationTest() {
    for (std::size_t index = 0; index < kSenderCount; ++index) {
      senders.emplace_back(unwrap_result(get_authority().issue_leaf(std::to_string(index))),
                           receiver);
    }
  }

  /// Each message must be handed over once, in order, and be reported as delivered.
  void exchange_messages(bool is_sending) {
    for (Message& message : receiver.receive_batch(1ms)) {
      EXPECT_EQ(message.tag(), senders[std::stoul(message.sender_name())].consumed_count++);
      EXPECT_TRUE(has_expected_payload(message));
      message.consume();
    }
    for (BusySender& busy : senders) {
      for (Completion& completion : busy.sender.poll_completions(0s)) {
        EXPECT_EQ(completion.outcome(), Outcome::delivered);
        completion.acknowledge();
        ++busy.delivered_count;
      }
      while (is_sending && busy.sent_count < busy.delivered_count + kMaxPendingCount) {
        send_message(busy.connection, busy.sent_count++, 8_KiB);
      }
    }
  }

  /// Runs until each sender from `first_index` on has delivered messages that it sent after now.
  void run_load(std::size_t first_index = 0) {
    for (std::size_t index = first_index; index < kSenderCount; ++index) {
      const std::uint64_t target_count = senders[index].sent_count + kMaxPendingCount;
      wait_until([&] {
        exchange_messages(true);
        return senders[index].delivered_count >= target_count;
      });
    }
  }

  template <typename Endpoint>
  void reload_credentials(Endpoint& endpoint, const CredentialPem& pem) {
    EXPECT_THAT(endpoint.set_credentials(unwrap_result(Credentials::parse_pem(pem))), IsOk());
  }

  /// Applies `change` to the PEM text of the receiver, then of each sender, under load.
  void update_endpoints(const std::function<void(CredentialPem&, const std::string&)>& change) {
    change(receiver_pem, kReceiverName);
    reload_credentials(receiver, receiver_pem);
    for (std::size_t index = 0; index < kSenderCount; ++index) {
      exchange_messages(true);
      change(senders[index].pem, std::to_string(index));
      reload_credentials(senders[index].sender, senders[index].pem);
    }
    run_load();
  }

  std::uint64_t get_reconnect_count(std::size_t index) {
    return senders[index].sender.get_statistics().connections.at(0).reconnects;
  }

  void TearDown() override {
    for (BusySender& busy : senders) {
      wait_until([&] {
        exchange_messages(false);
        return busy.delivered_count == busy.sent_count;
      });
      EXPECT_EQ(busy.consumed_count, busy.sent_count);
    }
  }

  CredentialPem receiver_pem = unwrap_result(get_authority().issue_leaf(kReceiverName));
  Receiver receiver =
      open_receiver({.credentials = unwrap_result(Credentials::parse_pem(receiver_pem))});
  std::deque<BusySender> senders;
};

TEST_F(RotationTest, ReplacingTheAuthorityLosesAndRepeatsNothing) {
  const auto new_authority = unwrap_result(CertificateAuthority::generate_root("new.test"));
  const std::string both_roots = receiver_pem.authority + new_authority.get_certificate();
  run_load();
  update_endpoints(
      [&](CredentialPem& pem, const std::string& /*name*/) { pem.authority = both_roots; });
  update_endpoints([&](CredentialPem& pem, const std::string& name) {
    pem = unwrap_result(new_authority.issue_leaf(name));
    pem.authority = both_roots;
  });
  update_endpoints([&](CredentialPem& pem, const std::string& /*name*/) {
    pem.authority = new_authority.get_certificate();
  });
  for (std::size_t index = 0; index < kSenderCount; ++index) {
    EXPECT_GE(get_reconnect_count(index), 1);
  }
}

TEST_F(RotationTest, RevocationStopsOneSenderUntilItIsReissued) {
  run_load();
  receiver_pem.revocation_list =
      unwrap_result(get_authority().issue_revocation_list({senders[0].pem.certificate}));
  reload_credentials(receiver, receiver_pem);
  EXPECT_THAT(wait_for_event(senders[0].sender, EventKind::connect_failed).error->message,
              testing::StartsWith("revoked certificate"));
  run_load(1);
  const std::uint64_t consumed_count = senders[0].consumed_count;
  run_load(1);
  EXPECT_EQ(senders[0].consumed_count, consumed_count);
  EXPECT_GT(senders[0].sent_count, senders[0].delivered_count);
  EXPECT_EQ(receiver.get_statistics().connection_count, kSenderCount - 1);
  ASSERT_THAT(senders[0].sender.set_credentials(issue_credentials("0")), IsOk());
  run_load();
}

}  // namespace
}  // namespace pullwire
