// A sender and a receiver on loopback, made through the C ABI alone.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <thread>

#include "base/check.hpp"
#include "crypto/certificate_authority.hpp"
#include "pullwire/pullwire.h"

#define ASSERT_OK(call) ASSERT_EQ(call, PULLWIRE_OK) << pullwire_get_last_error()

namespace pullwire {

inline constexpr std::int64_t kTestTimeout = 60 * PULLWIRE_SECOND;

class CApi : public testing::Test {
 protected:
  void SetUp() override {
    const CredentialPem pem = *CertificateAuthority::generate_root("ca")->issue_leaf("node");
    ASSERT_OK(pullwire_credentials_parse_pem(pem.certificate.c_str(), pem.private_key.c_str(),
                                             pem.authority.c_str(), nullptr, &credentials));
    ASSERT_OK(pullwire_receipt_store_open_memory(&store));
    sender_options.credentials = receiver_options.credentials = credentials;
  }

  void TearDown() override {
    pullwire_sender_free(sender);
    pullwire_receiver_free(receiver);
    pullwire_receipt_store_free(store);
    pullwire_credentials_free(credentials);
  }

  /// A second call listens on the same port.
  void open_receiver() {
    const char* listen = address.c_str();
    receiver_options.listen = &listen;
    receiver_options.listen_count = 1;
    receiver_options.receipts = store;
    ASSERT_OK(pullwire_receiver_open(&receiver_options, &receiver));
    address = pullwire_receiver_get_address(receiver, 0);
  }

  void open_sender() {
    ASSERT_OK(pullwire_sender_open(&sender_options, &sender));
    const char* target = address.c_str();
    const pullwire_connect_options options{.struct_size = sizeof options,
                                           .name = "node",
                                           .addresses = &target,
                                           .address_count = 1,
                                           .send_buffer = sender_options.max_message_size};
    ASSERT_OK(pullwire_sender_connect(sender, &options, &connection));
  }

  void send_text(std::string_view text, std::uint64_t tag, pullwire_message_id* id = nullptr) {
    const pullwire_send_options options{.struct_size = sizeof options, .tag = tag};
    ASSERT_OK(
        pullwire_connection_send(connection, text.data(), text.size(), &options, kTestTimeout, id));
  }

  pullwire_message* receive_message() {
    pullwire_message* message = nullptr;
    for (std::size_t count = 0; count == 0;) {
      PW_CHECK(pullwire_receiver_receive_batch(receiver, PULLWIRE_NO_TIMEOUT, &message, 1,
                                               &count) == PULLWIRE_OK);
    }
    return message;
  }

  using Outcomes = std::map<std::uint64_t, std::string>;

  /// Flushes, and returns "<outcome> <code> <reason>" by tag.
  Outcomes take_outcomes() {
    EXPECT_EQ(pullwire_sender_flush(sender, kTestTimeout), PULLWIRE_OK);
    Outcomes outcomes;
    const auto record_completion = [](void* context, pullwire_completion* completion) {
      (*static_cast<Outcomes*>(context))[completion->tag] =
          pullwire_get_outcome_name(completion->outcome) +
          (" " + std::to_string(completion->rejection_code) + " ") +
          std::string(completion->rejection_reason, completion->rejection_reason_size);
      pullwire_completion_acknowledge(completion);
    };
    EXPECT_EQ(pullwire_sender_poll_completions(sender, 0, record_completion, &outcomes),
              PULLWIRE_OK);
    return outcomes;
  }

  /// Returns the event's error message.
  template <typename Endpoint, typename Poll>
  static std::string wait_for_event(Endpoint* endpoint, Poll poll, pullwire_event_kind kind) {
    std::map<pullwire_event_kind, std::string> messages;
    for (int attempt = 0; attempt < 30'000 && !messages.contains(kind); ++attempt) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      const auto record_event = [](void* context, const pullwire_event* event) {
        (*static_cast<decltype(messages)*>(context))[event->kind] =
            pullwire_get_status_name(event->error_code) + std::string(": ") + event->error_message;
      };
      poll(endpoint, record_event, &messages);
    }
    EXPECT_TRUE(messages.contains(kind)) << "no event " << pullwire_get_event_name(kind);
    return messages[kind];
  }

  pullwire_credentials* credentials = nullptr;
  pullwire_receipt_store* store = nullptr;
  pullwire_receiver_options receiver_options{.struct_size = sizeof receiver_options};
  pullwire_sender_options sender_options{.struct_size = sizeof sender_options,
                                         .outbox_in_memory = true};
  std::string address = "127.0.0.1:0";
  pullwire_receiver* receiver = nullptr;
  pullwire_sender* sender = nullptr;
  pullwire_connection* connection = nullptr;
};

}  // namespace pullwire
