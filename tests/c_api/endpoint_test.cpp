#include <atomic>
#include <cstring>

#include "pullwire/with_error.h"
#include "tests/c_api/c_api_fixture.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

using testing::HasSubstr;

TEST_F(CApi, SettlementsReachTheSender) {
  open_receiver();
  open_sender();
  pullwire_message_id id{};
  send_text("first", 1, &id);
  send_text("", 2);
  send_text("third", 3);
  ASSERT_OK(pullwire_message_release(receive_message()));
  const std::array messages = {receive_message(), receive_message(), receive_message()};
  const pullwire_message& first = *messages[0];
  EXPECT_EQ(std::string(first.payload, first.payload + first.size), "first");
  EXPECT_STREQ(first.sender_name, "node");
  EXPECT_TRUE(first.redelivered);
  EXPECT_EQ(std::memcmp(&first.id, &id, sizeof id), 0);
  EXPECT_EQ(messages[1]->size, 0U);
  ASSERT_OK(pullwire_message_consume_all(messages.data(), 2));
  ASSERT_OK(pullwire_message_reject(messages[2], 9, "a\0b", 3));
  EXPECT_EQ(take_outcomes(),
            (Outcomes{{1, "delivered 0 "}, {2, "delivered 0 "}, {3, {"rejected 9 a\0b", 14}}}));

  pullwire_sender_statistics* sent = nullptr;
  ASSERT_OK(pullwire_sender_get_statistics(sender, &sent));
  ASSERT_EQ(sent->listed_connection_count, 1U);
  EXPECT_EQ(sent->connections[0]->delivered_messages, 2U);
  ASSERT_EQ(sent->connections[0]->path_count, 1U);
  EXPECT_EQ(sent->connections[0]->paths[0]->remote_address, address);
  EXPECT_STREQ(sent->connections[0]->paths[0]->uplink, "lo");
  EXPECT_GT(sent->health.certificate_expiry_time, std::time(nullptr));
  pullwire_sender_statistics_free(sent);
  pullwire_receiver_statistics* received = nullptr;
  ASSERT_OK(pullwire_receiver_get_statistics(receiver, true, &received));
  EXPECT_EQ(received->rejected_messages, 1U);
  EXPECT_GT(received->health.certificate_expiry_time, std::time(nullptr));
  ASSERT_EQ(received->listed_connection_count, 1U);
  EXPECT_STREQ(received->connections[0]->peer_name, "node");
  pullwire_receiver_statistics_free(received);
}

TEST_F(CApi, AcknowledgeAllFreesTheSendBuffer) {
  using Completions = std::vector<pullwire_completion*>;
  open_receiver();
  open_sender();
  for (const std::uint64_t tag : {1, 2}) {
    send_text("x", tag);
    ASSERT_OK(pullwire_message_consume(receive_message()));
  }
  ASSERT_OK(pullwire_sender_flush(sender, kTestTimeout));
  Completions completions;
  const auto append_completion = [](void* context, pullwire_completion* completion) {
    static_cast<Completions*>(context)->push_back(completion);
  };
  ASSERT_OK(pullwire_sender_poll_completions(sender, 0, append_completion, &completions));
  ASSERT_EQ(completions.size(), 2U);
  ASSERT_OK(pullwire_completion_acknowledge_all(completions.data(), completions.size()));
  pullwire_sender_statistics* statistics = nullptr;
  ASSERT_OK(pullwire_sender_get_statistics(sender, &statistics));
  EXPECT_EQ(statistics->connections[0]->buffered_bytes, 0U);
  pullwire_sender_statistics_free(statistics);
}

TEST_F(CApi, BorrowedPayloadIsReleasedOncePerCall) {
  sender_options.max_message_size = 1024;
  open_receiver();
  open_sender();
  std::atomic<int> release_count = 0;
  const pullwire_send_options options{
      .struct_size = sizeof options,
      .release_payload = [](void* count) { ++*static_cast<std::atomic<int>*>(count); },
      .release_context = &release_count};
  const std::string payload(1025, 'x');
  const auto try_send = [&](const char* data, std::size_t size) {
    return pullwire_connection_try_send(connection, data, size, &options, nullptr);
  };
  ASSERT_OK(try_send(payload.data(), 1024));
  EXPECT_EQ(release_count, 0);
  EXPECT_EQ(try_send(payload.data(), 1), PULLWIRE_WOULD_BLOCK);
  EXPECT_EQ(try_send(payload.data(), 1025), PULLWIRE_MESSAGE_TOO_LARGE);
  EXPECT_EQ(try_send(nullptr, 1), PULLWIRE_INVALID_ARGUMENT);
  EXPECT_EQ(release_count, 3);
  ASSERT_OK(pullwire_message_consume(receive_message()));
  take_outcomes();
  wait_for_event(sender, pullwire_sender_poll_events, PULLWIRE_EVENT_WRITABLE);
  pullwire_sender_free(std::exchange(sender, nullptr));
  EXPECT_EQ(release_count, 4);
}

TEST_F(CApi, OutboxIsRecovered) {
  const TemporaryDirectory directory;
  sender_options.outbox_in_memory = false;
  sender_options.outbox_directory = directory.get_path().c_str();
  open_receiver();
  ASSERT_OK(pullwire_receiver_pause(receiver));
  open_sender();
  send_text("x", 5);
  pullwire_sender* second = nullptr;
  EXPECT_EQ(pullwire_sender_open(&sender_options, &second), PULLWIRE_STORAGE_LOCKED);
  EXPECT_EQ(pullwire_sender_close(sender, 0), PULLWIRE_TIMEOUT);
  pullwire_sender_free(sender);

  open_sender();
  EXPECT_STREQ(pullwire_sender_get_recovered_name(sender, 0), "node");
  EXPECT_EQ(pullwire_sender_get_recovered_name(sender, 1), nullptr);
  const pullwire_recovered_state& state = *pullwire_connection_get_recovered_state(connection);
  EXPECT_THAT(std::vector(state.pending_tags, state.pending_tags + state.pending_tag_count),
              testing::ElementsAre(5));
  ASSERT_OK(pullwire_receiver_resume(receiver));
  ASSERT_OK(pullwire_message_consume(receive_message()));
  EXPECT_EQ(take_outcomes(), (Outcomes{{5, "delivered 0 "}}));
  pullwire_sender_free(std::exchange(sender, nullptr));
}

TEST_F(CApi, OutboxIsBoundedAndCanBeEmptied) {
  const TemporaryDirectory directory;
  sender_options.outbox_in_memory = false;
  sender_options.outbox_directory = directory.get_path().c_str();
  sender_options.outbox_max_size = sender_options.max_message_size = 512;
  open_receiver();
  open_sender();
  send_text("x", 5);
  send_text("y", 6);
  EXPECT_EQ(pullwire_connection_try_send(connection, "z", 1, nullptr, nullptr),
            PULLWIRE_WOULD_BLOCK);
  pullwire_sender_free(std::exchange(sender, nullptr));
  ASSERT_OK(pullwire_sender_open(&sender_options, &sender));
  ASSERT_OK(pullwire_sender_remove_from_outbox(sender, "node", 1, kTestTimeout));
  Outcomes payloads;
  const auto record_entry = [](void* context, const pullwire_outbox_entry* entry) {
    (*static_cast<Outcomes*>(context))[entry->tag].assign(static_cast<const char*>(entry->payload),
                                                          entry->size);
  };
  ASSERT_OK(pullwire_sender_read_outbox(sender, "node", 0, record_entry, &payloads));
  EXPECT_EQ(payloads, (Outcomes{{6, "y"}}));
}

TEST_F(CApi, AnyNonzeroByteIsTrue) {
  const TemporaryDirectory directory;
  sender_options.outbox_in_memory = false;
  sender_options.outbox_directory = directory.get_path().c_str();
  open_receiver();
  open_sender();
  pullwire_send_options options{.struct_size = sizeof options, .tag = 5};
  std::memset(&options.unordered, 0xff, 1);
  ASSERT_OK(pullwire_connection_send(connection, "x", 1, &options, kTestTimeout, nullptr));
  pullwire_sender_free(std::exchange(sender, nullptr));
  open_sender();
  EXPECT_EQ(pullwire_connection_get_recovered_state(connection)->pending_tag_count, 1);
}

TEST_F(CApi, CallbacksGetTheirContext) {
  static std::atomic<int> key_line_count;
  receiver_options.context = &key_line_count;
  receiver_options.authorize = [](void*, const char* name) { return name != std::string("node"); };
  receiver_options.key_log = [](void* count, const char*) {
    ++*static_cast<std::atomic<int>*>(count);
  };
  open_receiver();
  open_sender();
  EXPECT_THAT(wait_for_event(sender, pullwire_sender_poll_events, PULLWIRE_EVENT_CONNECT_FAILED),
              testing::StartsWith("unauthorized: "));
  EXPECT_GT(key_line_count, 0);
}

TEST_F(CApi, MessageOutlivesItsReceiver) {
  open_receiver();
  open_sender();
  send_text("x", 1);
  pullwire_message* message = receive_message();
  pullwire_receiver_free(std::exchange(receiver, nullptr));
  EXPECT_EQ(message->payload[0], 'x');
  EXPECT_STREQ(message->sender_name, "node");
  ASSERT_OK(pullwire_message_release(message));
}

TEST_F(CApi, BadOptionsNameTheField) {
  const auto open_refused = [&](const pullwire_sender_options* options) {
    EXPECT_EQ(pullwire_sender_open(options, &sender), PULLWIRE_INVALID_ARGUMENT);
    return std::string(pullwire_get_last_error());
  };
  EXPECT_THAT(open_refused(nullptr), HasSubstr("options is NULL"));
  pullwire_sender_options options{};
  EXPECT_THAT(open_refused(&options), HasSubstr("struct_size is 0"));
  options.struct_size = sizeof options;
  EXPECT_THAT(open_refused(&options), HasSubstr("outbox_directory"));
  options.outbox_in_memory = true;
  EXPECT_THAT(open_refused(&options), HasSubstr("credentials is NULL"));
  options.credentials = credentials;
  options.uplink_count = 1;
  EXPECT_THAT(open_refused(&options), HasSubstr("uplinks is NULL"));

  struct {
    pullwire_sender_options known;
    std::uint64_t future_option;
  } newer = {sender_options, 1};
  newer.known.struct_size = sizeof newer;
  EXPECT_THAT(open_refused(&newer.known), HasSubstr("does not have"));
  newer.future_option = 0;
  ASSERT_OK(pullwire_sender_open(&newer.known, &sender));
}

TEST_F(CApi, FieldsBeyondAnOlderStructHaveTheirDefaults) {
  std::memset(&receiver_options.authorize, 0xff,
              sizeof receiver_options - offsetof(pullwire_receiver_options, authorize));
  receiver_options.struct_size = offsetof(pullwire_receiver_options, authorize);
  open_receiver();
  open_sender();
  send_text("x", 1);
  ASSERT_OK(pullwire_message_consume(receive_message()));
  const pullwire_send_options options{.struct_size = sizeof(std::size_t) + 1};
  EXPECT_EQ(pullwire_connection_try_send(connection, "x", 1, &options, nullptr),
            PULLWIRE_INVALID_ARGUMENT);
}

TEST_F(CApi, AVariantOfEachCallReturnsItsErrorMessage) {
  pullwire_error error{};
  std::thread([&] { pullwire_sender_open_with_error(nullptr, &sender, &error); }).join();
  EXPECT_EQ(error.status, PULLWIRE_INVALID_ARGUMENT);
  EXPECT_STREQ(error.message, "options is NULL");
  ASSERT_OK(pullwire_sender_open_with_error(&sender_options, &sender, &error));
}

TEST_F(CApi, NullHandlesAndOutputsAreRefusedWithNoEffect) {
  open_receiver();
  open_sender();
  send_text("x", 1);
  std::size_t count = 0;
  for (const pullwire_status status :
       {pullwire_receiver_receive_batch(receiver, kTestTimeout, nullptr, 1, &count),
        pullwire_receiver_open(&receiver_options, nullptr), pullwire_receiver_pause(nullptr),
        pullwire_receiver_get_statistics(receiver, false, nullptr),
        pullwire_message_consume(nullptr), pullwire_message_consume_all(nullptr, 1),
        pullwire_sender_open(&sender_options, nullptr), pullwire_sender_release_outbox(nullptr),
        pullwire_connection_try_send(nullptr, "x", 1, nullptr, nullptr),
        pullwire_completion_acknowledge(nullptr),
        pullwire_completion_acknowledge_all(nullptr, 1)}) {
    EXPECT_EQ(status, PULLWIRE_INVALID_ARGUMENT);
  }
  pullwire_message* message = receive_message();
  EXPECT_FALSE(message->redelivered);
  ASSERT_OK(pullwire_message_consume(message));
}

TEST_F(CApi, ExceptionBecomesAStatus) {
  open_receiver();
  open_sender();
  send_text("x", 1);
  pullwire_message_release(receive_message());
  const auto throw_exception = [](void*, const pullwire_event*) { throw std::bad_alloc(); };
  EXPECT_EQ(pullwire_receiver_poll_events(receiver, throw_exception, nullptr),
            PULLWIRE_OUT_OF_MEMORY);
}

TEST_F(CApi, SettersReportRefusals) {
  open_receiver();
  open_sender();
  pullwire_sender_policy policy{.struct_size = sizeof policy};
  ASSERT_OK(pullwire_receiver_set_sender_policy(receiver, "node", &policy));
  policy.weight = 1001;
  EXPECT_EQ(pullwire_receiver_set_sender_policy(receiver, "node", &policy),
            PULLWIRE_INVALID_ARGUMENT);
  EXPECT_EQ(pullwire_receiver_set_memory_budget(receiver, 1), PULLWIRE_INVALID_ARGUMENT);
  EXPECT_EQ(pullwire_receiver_set_link_rate(receiver, 1), PULLWIRE_INVALID_ARGUMENT);
  ASSERT_OK(pullwire_receiver_set_credentials(receiver, credentials));
  ASSERT_OK(pullwire_sender_set_credentials(sender, credentials));
  const pullwire_uplink uplink{.local_address = "127.0.0.2"};
  ASSERT_OK(pullwire_sender_add_uplink(sender, &uplink));
  ASSERT_OK(pullwire_sender_remove_uplink(sender, &uplink));
  EXPECT_EQ(pullwire_sender_remove_uplink(sender, &uplink), PULLWIRE_INVALID_ARGUMENT);
}

TEST_F(CApi, NamesAndVersion) {
  EXPECT_THAT(pullwire_version(), testing::MatchesRegex("[0-9]+\\.[0-9]+\\.[0-9]+"));
  EXPECT_STREQ(pullwire_credentials_get_name(credentials), "node");
  EXPECT_STREQ(pullwire_get_status_name(PULLWIRE_STORE_MISMATCH), "store_mismatch");
  EXPECT_STREQ(pullwire_get_status_name(static_cast<pullwire_status>(50)), "invalid");
  EXPECT_STREQ(pullwire_get_event_name(PULLWIRE_EVENT_RECEIPTS_LOST), "receipts_lost");
  EXPECT_STREQ(pullwire_get_limiter_name(PULLWIRE_LIMITER_NO_PATH), "no_path");
  const pullwire_id id{{0xab, 1}};
  std::array<char, 33> text{};
  pullwire_format_id(&id, text.data());
  EXPECT_EQ(text.data(), "ab01" + std::string(28, '0'));
}

}  // namespace
}  // namespace pullwire
