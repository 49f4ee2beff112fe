// Replies, cancellation, expiry and headers through the C ABI.
#include <chrono>
#include <thread>

#include "tests/c_api/c_api_fixture.hpp"

namespace pullwire {
namespace {

TEST_F(CApi, CarriesHeadersRepliesAndCancellations) {
  const pullwire_header header{"schema", "2", true};
  receiver_options.known_headers = &header.name;
  receiver_options.known_header_count = 1;
  open_receiver();
  open_sender();
  const pullwire_send_options options{
      .struct_size = sizeof options, .tag = 1, .headers = &header, .header_count = 1};
  ASSERT_OK(pullwire_connection_try_send(connection, "a", 1, &options, nullptr));
  pullwire_message* message = receive_message();
  ASSERT_EQ(message->header_count, 1U);
  EXPECT_STREQ(message->headers[0].value, "2");
  const std::string reply(PULLWIRE_MAX_REPLY_SIZE + 1, 'r');
  ASSERT_EQ(pullwire_message_consume_with_reply(message, reply.data(), reply.size()),
            PULLWIRE_INVALID_ARGUMENT);
  ASSERT_OK(pullwire_message_consume_with_reply(message, reply.data(), 2));

  const pullwire_send_options expired{.struct_size = sizeof expired, .tag = 2, .expires_at = 1};
  ASSERT_OK(pullwire_connection_try_send(connection, "b", 1, &expired, nullptr));
  pullwire_message_id id{};
  send_text("c", 3, &id);
  ASSERT_OK(pullwire_sender_cancel(sender, &id, kTestTimeout));
  ASSERT_OK(pullwire_sender_flush(sender, kTestTimeout));
  Outcomes outcomes;
  const auto record_completion = [](void* context, pullwire_completion* completion) {
    (*static_cast<Outcomes*>(context))[completion->tag] =
        std::to_string(completion->cancellation) + completion->reply;
    pullwire_completion_acknowledge(completion);
  };
  ASSERT_OK(pullwire_sender_poll_completions(sender, 0, record_completion, &outcomes));
  EXPECT_EQ(outcomes, (Outcomes{{1, "0rr"}, {2, "2"}, {3, "1"}}));
}

TEST_F(CApi, ReportsTheExpiryOfAHeldMessage) {
  open_receiver();
  open_sender();
  send_text("a", 1, nullptr);
  pullwire_message* permanent = receive_message();
  const auto expiry_time = std::chrono::system_clock::now() + std::chrono::seconds(2);
  const pullwire_send_options options{
      .struct_size = sizeof options,
      .tag = 2,
      .expires_at = std::chrono::nanoseconds(expiry_time.time_since_epoch()).count()};
  ASSERT_OK(pullwire_connection_try_send(connection, "b", 1, &options, nullptr));
  pullwire_message* expiring = receive_message();
  std::this_thread::sleep_until(expiry_time + std::chrono::milliseconds(1100));
  EXPECT_TRUE(pullwire_message_is_expired(expiring));
  EXPECT_FALSE(pullwire_message_is_expired(permanent));
  ASSERT_OK(pullwire_message_consume(permanent));
  ASSERT_OK(pullwire_message_release(expiring));
}

TEST_F(CApi, NegativeReleaseDelayCountsAsZero) {
  open_receiver();
  open_sender();
  send_text("a", 1, nullptr);
  ASSERT_OK(pullwire_message_release_after(receive_message(), -1));
  pullwire_message* message = receive_message();
  ASSERT_NE(message, nullptr);
  EXPECT_TRUE(message->redelivered);
  ASSERT_OK(pullwire_message_consume(message));
}

}  // namespace
}  // namespace pullwire
