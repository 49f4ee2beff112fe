// Which messages the library itself refuses for their size or their headers, and with what outcome.
#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kLimit = 64_KiB;

/// Returns one reserved header whose encoded block has `size` bytes, which is at least 160.
std::vector<Header> make_reserved_headers(std::size_t size) {
  return {{"pullwire-a", std::string(size - 16, 'x')}};
}

struct SizeCase {
  std::uint64_t payload_size = 0;
  std::vector<Header> headers;
};

std::vector<SizeCase> list_oversized_cases() {
  return {{kLimit + 1, {}},
          {kLimit + 1, {{"pullwire-a", ""}}},
          {kLimit, {{"other", ""}}},
          {kLimit, {{"pullwire-a", ""}, {"other", ""}}},
          {kLimit, make_reserved_headers(kMaxUncountedSize + 1)},
          {kLimit + kMaxUncountedSize + 1, {}}};
}

/// The parameter is whether the outbox is a directory.
class ReservedHeaderTest : public testing::TestWithParam<bool> {
 protected:
  Sender open_limited_sender(std::uint64_t limit) {
    Outbox outbox = GetParam() ? Outbox::in_directory(directory_.get_path()) : Outbox::in_memory();
    outbox.max_size = limit;
    return open_sender({.outbox = outbox, .max_message_size = limit});
  }

  TemporaryDirectory directory_;
};

TEST_P(ReservedHeaderTest, LargestPayloadPassesBuffersOfExactlyItsSize) {
  constexpr std::uint64_t kCount = 5;
  const std::vector<Header> headers = make_reserved_headers(kMaxUncountedSize);
  Receiver receiver = open_receiver({.memory_budget = kLimit, .max_message_size = kLimit});
  Sender sender = open_limited_sender(kLimit);
  Connection connection = unwrap_result(sender.connect(
      {.name = kReceiverName, .addresses = receiver.get_addresses(), .send_buffer = kLimit}));
  for (std::uint64_t tag = 1; tag <= kCount; ++tag) {
    ASSERT_THAT(
        connection.send(make_payload(tag, kLimit), {.tag = tag, .headers = headers}, kTestTimeout),
        IsOk());
    Message message = receive_message(receiver);
    EXPECT_EQ(message.headers(), headers);
    EXPECT_EQ(message.payload().size(), kLimit);
    EXPECT_TRUE(has_expected_payload(message));
    EXPECT_EQ(receiver.get_statistics().unconsumed_bytes, kLimit + kMaxUncountedSize);
    message.consume();
    expect_delivered(sender, 1);
  }
}

TEST_P(ReservedHeaderTest, SenderRefusesEveryOtherExcess) {
  Sender sender = open_limited_sender(kLimit);
  Connection connection = connect_sender(sender, {get_private_address()});
  for (const auto& [size, headers] : list_oversized_cases()) {
    EXPECT_THAT(connection.try_send(make_payload(1, size), {.headers = headers}),
                IsError(ErrorCode::message_too_large, "max_message_size"));
  }
}

INSTANTIATE_TEST_SUITE_P(Outboxes, ReservedHeaderTest, testing::Bool());

TEST(ReservedHeaders, ReceiverRejectsEveryOtherExcess) {
  Sender sender = open_sender();
  Connection connection = connect_sender(sender, {get_private_address()});
  // Until its first attach, the sender does not know the receiver's limit.
  for (const auto& [size, headers] : list_oversized_cases()) {
    ASSERT_THAT(connection.send(make_payload(1, size), {.headers = headers}), IsOk());
  }
  Receiver receiver =
      open_receiver({.listen = {get_private_address()}, .max_message_size = kLimit});
  for (const Completion& completion : collect_completions(sender, list_oversized_cases().size())) {
    EXPECT_EQ(completion.outcome(), Outcome::rejected);
    EXPECT_EQ(completion.rejection_code(), kRejectedTooLarge);
  }
  wait_until([&] { return receiver.get_statistics().unconsumed_bytes == 0; });
}

TEST(Refusal, OfAMessageThatWasHandedOverIsUnknownWithItsCodeAndReason) {
  const TemporaryDirectory directory;
  const auto open_next_receiver = [&](ReceiverOptions options) {
    options.listen = {get_private_address()};
    options.receipts = unwrap_result(ReceiptStore::in_directory(directory.get_path() / "receipts"));
    return open_receiver(std::move(options));
  };
  const SenderOptions sender_options{.outbox = Outbox::in_directory(directory.get_path() / "out")};
  const auto check_completions = [](Sender& sender) {
    const std::vector<Completion> completions = collect_completions(sender, 3);
    for (const Completion& completion : completions) {
      const bool is_too_large = completion.tag() != 2;
      EXPECT_EQ(completion.outcome(), Outcome::unknown);
      EXPECT_EQ(completion.rejection_code(),
                is_too_large ? kRejectedTooLarge : kRejectedUnknownHeader);
      EXPECT_THAT(completion.rejection_reason(),
                  HasSubstr(is_too_large ? "max_message_size is 65536" : "'schema'"));
    }
  };
  {
    Sender sender = open_sender(sender_options);
    Connection connection = connect_sender(sender, {get_private_address()});
    {
      std::vector<Message> held_messages;
      Receiver receiver = open_next_receiver({.known_headers = {"schema"}});
      send_message(connection, 1, 2 * kLimit);
      ASSERT_THAT(
          connection.send(make_payload(2, 1), {.tag = 2, .headers = {{"schema", "", true}}}),
          IsOk());
      send_message(connection, 3, kLimit + 1);
      while (held_messages.size() < 3) {
        held_messages.push_back(receive_message(receiver));
      }
      std::ignore = receiver.close(0s);
    }
    const Receiver receiver = open_next_receiver({.max_message_size = kLimit});
    check_completions(sender);
  }
  // The outbox keeps the unacknowledged outcomes.
  Sender sender = open_sender(sender_options);
  const Connection connection = connect_sender(sender, {get_private_address()});
  check_completions(sender);
}

}  // namespace
}  // namespace pullwire
