// Replies, cancellation, expiry and headers, through the public API.
#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

void expect_withdrawn(Sender& sender, std::size_t count, Outcome outcome, Cancellation cause) {
  for (Completion& completion : collect_completions(sender, count)) {
    EXPECT_EQ(completion.outcome(), outcome) << "tag " << completion.tag();
    EXPECT_EQ(completion.cancellation(), cause) << "tag " << completion.tag();
    completion.acknowledge();
  }
}

std::size_t count_stored_bytes(ReceiptStore& store) {
  const auto transaction = unwrap_result(store.begin_transaction(TransactionKind::read));
  const auto rows =
      unwrap_result(transaction->list_rows(std::array{RowRange{"", "\xff", SIZE_MAX}}));
  std::size_t size = 0;
  for (const StoredRow& row : rows.front()) {
    size += row.value.size();
  }
  return size;
}

TEST(Replies, ArriveIntactAndLeaveTheStore) {
  const auto store = ReceiptStore::in_memory();
  EndpointPair pair({.receipts = store});
  const auto make_reply = [](std::uint64_t tag) {
    return std::string(tag % 3 == 0 ? kMaxReplySize : tag % 100, static_cast<char>(tag));
  };
  const auto exchange_messages = [&](std::uint64_t count) {
    for (std::uint64_t tag = 1; tag <= count; ++tag) {
      send_message(pair.connection, tag);
    }
    for (std::uint64_t tag = 1; tag <= count; ++tag) {
      EXPECT_THAT(receive_message(pair.receiver).consume_with_reply(make_reply(tag)), IsOk());
    }
    for (const Completion& completion : collect_completions(pair.sender, count)) {
      EXPECT_EQ(completion.reply(), make_reply(completion.tag()));
      EXPECT_FALSE(completion.reply_dropped());
    }
  };
  exchange_messages(600);
  wait_until([&] {
    exchange_messages(1);
    return count_stored_bytes(*store) < kMaxReplySize;
  });
}

TEST(Replies, OversizedOneLeavesTheMessageUnsettled) {
  EndpointPair pair;
  send_message(pair.connection, 1);
  Message message = receive_message(pair.receiver);
  EXPECT_THAT(message.consume_with_reply(std::string(kMaxReplySize + 1, 'x')),
              IsError(ErrorCode::invalid_argument, "reply has 1025 bytes"));
  EXPECT_TRUE(message);
}

TEST(Replies, SurviveARestartAndAreReportedAsDroppedToABackup) {
  const TemporaryDirectory directory;
  const std::filesystem::path outbox = directory.get_path() / "outbox";
  const std::filesystem::path backup = directory.get_path() / "backup";
  Receiver receiver = open_receiver();
  const auto start_sender = [&](const std::filesystem::path& path) {
    Sender sender = open_sender({.outbox = Outbox::in_directory(path)});
    connect_sender(sender, receiver.get_addresses());
    return sender;
  };
  {
    Sender sender = open_sender({.outbox = Outbox::in_directory(outbox)});
    Connection connection = connect_sender(sender, {get_private_address()});
    send_message(connection, 1);
  }
  std::filesystem::copy(outbox, backup);
  for (const bool is_restart : {false, true}) {
    Sender sender = start_sender(outbox);
    wait_for_event(sender, EventKind::connected);
    EXPECT_TRUE(is_restart || receive_message(receiver).consume_with_reply("reference"));
    EXPECT_EQ(collect_completions(sender, 1)[0].reply(), "reference");
  }
  Sender sender = start_sender(backup);
  const std::vector<Completion> completions = collect_completions(sender, 1);
  EXPECT_EQ(completions[0].outcome(), Outcome::delivered);
  EXPECT_TRUE(completions[0].reply_dropped());
}

TEST(Cancellation, NeedsNoAdmissionAndKeepsTheOthersInOrder) {
  Receiver receiver = open_receiver();
  receiver.pause();
  Sender sender = open_sender();
  Connection connection = connect_sender(sender, receiver.get_addresses());
  send_message(connection, 1);
  const MessageId id = send_message(connection, 9, 4_MiB);
  send_message(connection, 2);
  ASSERT_THAT(sender.cancel(id), IsOk());
  expect_withdrawn(sender, 1, Outcome::not_delivered, Cancellation::requested);
  EXPECT_THAT(sender.cancel(id), IsOk());
  EXPECT_THAT(sender.cancel({id.stream_id, 3}),
              IsError(ErrorCode::invalid_argument, ":3, which is no message"));
  receiver.resume();
  consume_messages(receiver, 1, 3);
  expect_delivered(sender, 2);
}

TEST(Cancellation, OfAHeldMessageYieldsToItsVerdictOrEndsItsRetries) {
  EndpointPair pair;
  const std::array ids{send_message(pair.connection, 1), send_message(pair.connection, 2)};
  Message consumed = receive_message(pair.receiver);
  receive_message(pair.receiver).release(1h);
  send_message(pair.connection, 3);
  for (const MessageId& id : ids) {
    ASSERT_THAT(pair.sender.cancel(id), IsOk());
  }
  expect_withdrawn(pair.sender, 1, Outcome::unknown, Cancellation::requested);
  consumed.consume();
  consume_messages(pair.receiver, 3, 4);
  expect_delivered(pair.sender, 2);
}

TEST(Cancellation, AndExpiryOfABacklogSurviveARestart) {
  for (const Cancellation cause : {Cancellation::requested, Cancellation::expired}) {
    const TemporaryDirectory directory;
    const SenderOptions options{.outbox = Outbox::in_directory(directory.get_path()),
                                .max_message_size = 1_MiB};
    {
      Sender sender = open_sender(options);
      Connection connection = unwrap_result(sender.connect(
          {.name = kReceiverName, .addresses = {get_private_address()}, .send_buffer = 1_MiB}));
      for (std::uint64_t tag = 1; tag <= 12; ++tag) {
        const auto expiry_time =
            std::chrono::system_clock::now() + (cause == Cancellation::expired ? 0h : 1h);
        const MessageId id = unwrap_result(
            connection.send(make_payload(tag, 900_KiB), {.tag = tag, .expires_at = expiry_time}));
        ASSERT_TRUE(cause == Cancellation::expired || sender.cancel(id));
      }
    }
    EndpointPair pair({.transactional = true}, options);
    expect_withdrawn(pair.sender, 12, Outcome::not_delivered, cause);
    EXPECT_EQ(pair.receiver.get_statistics().credit.arrived, 0U);
    send_message(pair.connection, 13);
    consume_messages(pair.receiver, 13, 14, true);
  }
}

TEST(Expiry, EndsAMessageThatWaitsInTheReceiversQueue) {
  EndpointPair pair;
  ASSERT_THAT(pair.connection.send(make_payload(1, 100),
                                   {.expires_at = std::chrono::system_clock::now() + 200ms}),
              IsOk());
  expect_withdrawn(pair.sender, 1, Outcome::not_delivered, Cancellation::expired);
  EXPECT_FALSE(pair.receiver.receive(0s));
}

TEST(Headers, ArriveBesideThePayloadUnlessOneIsNotUnderstood) {
  EndpointPair pair({.known_headers = {"schema"}});
  const std::vector<Header> headers{{"schema", "2", true}, {"trace-id", std::string(1000, '"')}};
  ASSERT_THAT(pair.connection.send(make_payload(1, 10), {.headers = {{"currency", "", true}}}),
              IsOk());
  EXPECT_EQ(collect_completions(pair.sender, 1)[0].rejection_code(), kRejectedUnknownHeader);
  for (const std::size_t size : {0U, 100'000U}) {
    ASSERT_THAT(pair.connection.send(make_payload(2, size), {.tag = 2, .headers = headers}),
                IsOk());
    Message message = receive_message(pair.receiver);
    EXPECT_EQ(message.headers(), headers);
    EXPECT_EQ(message.payload().size(), size);
    EXPECT_TRUE(has_expected_payload(message));
    message.consume();
  }
}

TEST(Headers, PastALimitAreRefused) {
  EndpointPair pair;
  const std::map<std::string, std::vector<Header>> cases{
      {"17 entries", std::vector<Header>(17)},
      {"1025 bytes", {{"a", std::string(1024, 'x')}}},
      {"more than once", {{"a", ""}, {"a", ""}}},
      {"a-z", {{"A=", ""}}},
      {"printable", {{"a", "\n"}}}};
  for (const auto& [text, headers] : cases) {
    EXPECT_THAT(pair.connection.send(make_payload(1, 1), {.headers = headers}),
                IsError(ErrorCode::invalid_argument, text));
  }
  EXPECT_EQ(send_message(pair.connection, 1).sequence, 0U);
}

}  // namespace
}  // namespace pullwire
