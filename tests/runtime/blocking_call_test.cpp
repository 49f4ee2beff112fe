// A store or an `authorize` callback that blocks, and senders that are no longer allowed.
#include <atomic>
#include <future>

#include "tests/runtime/endpoints.hpp"
#include "tests/runtime/faulty_store.hpp"

namespace pullwire {
namespace {

void wait_for_queued(Receiver& receiver, std::uint64_t count) {
  wait_until([&] { return receiver.get_statistics().unconsumed_bytes == count * 512; });
}

TEST(BlockingCall, ReceiveAndCloseReturnWhileAStoreReadBlocks) {
  const auto store = std::make_shared<FaultyStore>();
  EndpointPair pair({.receipts = store});
  send_message(pair.connection, 0);
  wait_for_queued(pair.receiver, 1);
  store->set_blocking_reads(true);
  EXPECT_TRUE(pair.receiver.receive_batch(0s).empty());
  EXPECT_FALSE(pair.receiver.receive(20ms));
  EXPECT_THAT(pair.receiver.close(kTestTimeout), IsOk());
  store->set_blocking_reads(false);
}

TEST(BlockingCall, EventLoopGetsMessagesOfASharedStoreWithoutWaiting) {
  EndpointPair pair({.receipts = std::make_shared<FaultyStore>()});
  for (std::uint64_t tag = 0; tag < 50; ++tag) {
    send_message(pair.connection, tag);
  }
  for (std::uint64_t tag = 0; tag < 50;) {
    pair.receiver.poll_events();
    ASSERT_TRUE(is_readable(pair.receiver.get_descriptor(), 60s));
    for (Message& message : pair.receiver.receive_batch(0s, 7)) {
      EXPECT_EQ(message.tag(), tag++);
      message.consume();
    }
  }
  expect_delivered(pair.sender, 50);
}

TEST(BlockingCall, StoreErrorTextStaysAtTheReceiver) {
  const auto store = std::make_shared<FaultyStore>();
  store->set_failing(true);
  EndpointPair pair({.receipts = store});
  const Error error = wait_for_event(pair.sender, EventKind::connect_failed).error.value();
  EXPECT_EQ(error.code, ErrorCode::store_unavailable);
  EXPECT_THAT(error.message, testing::Not(testing::HasSubstr("secret")));
  EXPECT_THAT(wait_for_event(pair.receiver, EventKind::connect_failed).error.value().message,
              testing::HasSubstr("secret"));
}

TEST(BlockingCall, BlockedAuthorizeDelaysNoOtherNameAndNoClose) {
  std::promise<void> entered;
  std::atomic<bool> is_blocked = true;
  std::once_flag once;
  EndpointPair pair({.authorize = [&](std::string_view name) {
    if (name == kSenderName) {
      std::call_once(once, [&] { entered.set_value(); });
      is_blocked.wait(true);
    }
    return true;
  }});
  entered.get_future().wait();
  for (std::uint64_t tag = 0; tag < 64; ++tag) {
    Sender sender = open_sender({.credentials = issue_credentials(std::to_string(tag))});
    Connection connection = connect_sender(sender, pair.receiver.get_addresses());
    send_message(connection, tag);
    consume_messages(pair.receiver, tag, tag + 1);
  }
  EXPECT_THAT(pair.receiver.close(kTestTimeout), IsOk());
  is_blocked = false;
  is_blocked.notify_all();
}

TEST(BlockingCall, AuthorizeMayDestroyItsReceiver) {
  std::optional<Receiver> receiver;
  std::mutex mutex;
  const auto destroyed = std::make_shared<std::promise<void>>();
  std::unique_lock lock(mutex);
  receiver = open_receiver({.authorize = [&, destroyed](std::string_view /*name*/) {
    {
      const std::lock_guard callback_lock(mutex);
      receiver.reset();
    }
    destroyed->set_value();
    return true;
  }});
  std::future<void> future = destroyed->get_future();
  Sender sender = open_sender();
  connect_sender(sender, receiver->get_addresses());
  lock.unlock();
  future.wait();
  EXPECT_FALSE(receiver);
}

/// Tag 0 is held, tag 1 is released when the sender is no longer allowed, and the rest is queued.
class RefusalTest : public testing::Test {
 protected:
  RefusalTest() {
    for (std::uint64_t tag = 0; tag < 100; ++tag) {
      send_message(pair.connection, tag);
    }
    wait_for_queued(pair.receiver, 100);
    held.push_back(receive_message(pair.receiver));
    held.push_back(receive_message(pair.receiver));
  }

  void expect_only_held_messages() {
    held[1].release();
    EXPECT_FALSE(pair.receiver.receive(100ms));
    held[0].consume();
    wait_for_queued(pair.receiver, 0);
    EXPECT_EQ(pair.receiver.get_statistics().consumed_messages, 1U);
  }

  void expect_resumption() {
    Message message = receive_message(pair.receiver);
    EXPECT_EQ(message.tag(), 1U);
    EXPECT_TRUE(message.redelivered());
    message.consume();
    consume_messages(pair.receiver, 2, 100);
    expect_delivered(pair.sender, 100);
  }

  void revoke_sender() {
    receiver_pem.revocation_list =
        unwrap_result(get_authority().issue_revocation_list({sender_pem.certificate}));
    EXPECT_THAT(pair.receiver.set_credentials(unwrap_result(Credentials::parse_pem(receiver_pem))),
                IsOk());
  }

  std::atomic<bool> is_allowed = true;
  CredentialPem receiver_pem = unwrap_result(get_authority().issue_leaf(kReceiverName));
  CredentialPem sender_pem = unwrap_result(get_authority().issue_leaf(kSenderName));
  EndpointPair pair{{.credentials = unwrap_result(Credentials::parse_pem(receiver_pem)),
                     .authorize = [this](std::string_view /*name*/) { return is_allowed.load(); }},
                    {.credentials = unwrap_result(Credentials::parse_pem(sender_pem))}};
  std::vector<Message> held;
};

TEST_F(RefusalTest, RevocationDropsQueuedAndReleasedMessages) {
  revoke_sender();
  expect_only_held_messages();
  EXPECT_THAT(pair.sender.set_credentials(issue_credentials(kSenderName)), IsOk());
  expect_resumption();
}

TEST_F(RefusalTest, RevocationReachesTheMessagesOfAnEndedSession) {
  static_cast<void>(pair.sender.close(0s));
  wait_for_event(pair.receiver, EventKind::disconnected);
  revoke_sender();
  expect_only_held_messages();
}

TEST_F(RefusalTest, NameThatAuthorizeNowRefusesIsDisconnected) {
  is_allowed = false;
  EXPECT_EQ(wait_for_event(pair.sender, EventKind::disconnected).error.value().code,
            ErrorCode::unauthorized);
  expect_only_held_messages();
  is_allowed = true;
  expect_resumption();
}

TEST_F(RefusalTest, DisconnectedSenderReturnsAndLosesNothing) {
  pair.receiver.disconnect_sender(kSenderName);
  held[1].release();
  held[0].consume();
  expect_resumption();
  EXPECT_EQ(pair.sender.get_statistics().connections.at(0).reconnects, 1U);
}

}  // namespace
}  // namespace pullwire
