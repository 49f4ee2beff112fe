// Compressed messages through the public API.
#include "wire/compression.hpp"

#include "crypto/system_random.hpp"
#include "store/outbox/directory_outbox.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

/// Returns 40 bytes that depend on `tag`, repeated up to `size`.
std::vector<std::byte> make_text(std::uint64_t tag, std::size_t size) {
  std::vector<std::byte> bytes = make_payload(tag, std::min<std::size_t>(size, 40));
  while (bytes.size() < size) {
    bytes.push_back(bytes[bytes.size() - 40]);
  }
  return bytes;
}

void consume_text(Receiver& receiver, std::uint64_t tag, std::size_t size,
                  const std::vector<Header>& headers = {}) {
  Message message = receive_message(receiver);
  EXPECT_EQ(message.tag(), tag);
  EXPECT_TRUE(std::ranges::equal(message.payload(), make_text(tag, size))) << "tag " << tag;
  EXPECT_EQ(message.headers(), headers);
  message.consume();
}

class CompressionTest : public testing::TestWithParam<Compression> {
 protected:
  TemporaryDirectory directory_;
};

TEST_P(CompressionTest, ApplicationGetsTheOriginalAndFewerBytesAreTransmitted) {
  EndpointPair pair({}, {.compression = GetParam()});
  const std::vector<Header> headers = {{"trace-id", "17"}};
  std::uint64_t tag = 0;
  for (const std::size_t size : {0U, 1U, 40U, 100U, 5000U, 262'145U, 4'000'000U}) {
    const auto text = std::make_shared<std::vector<std::byte>>(make_text(++tag, size));
    ASSERT_THAT(pair.connection.send(SharedPayload{*text, text}, {.tag = tag}), IsOk());
    receive_message(pair.receiver).release(0s);
    consume_text(pair.receiver, tag, size);
    ++tag;
    ASSERT_THAT(pair.connection.send(make_text(tag, size), {.tag = tag, .headers = headers}),
                IsOk());
    consume_text(pair.receiver, tag, size, headers);
  }
  expect_delivered(pair.sender, tag);
  const ConnectionStatistics statistics = pair.sender.get_statistics().connections.at(0);
  EXPECT_GT(statistics.delivered_bytes, 8'000'000U);
  EXPECT_LT(statistics.paths.at(0).bytes, 1'000'000U);
  EXPECT_EQ(pair.receiver.get_statistics(true).connections.at(0).delivered_bytes,
            statistics.delivered_bytes);
  send_message(pair.connection, 100, 300'000);
  consume_messages(pair.receiver, 100, 101);
}

TEST_P(CompressionTest, OriginalSizeCountsAgainstMaxMessageSizeAtBothEnds) {
  Sender sender = open_sender({.max_message_size = 1_MiB, .compression = GetParam()});
  Connection connection = connect_sender(sender, {get_private_address()});
  EXPECT_THAT(connection.try_send(make_text(1, 1_MiB + 1)),
              IsError(ErrorCode::message_too_large, "1048577 bytes"));
  // Until its first attach, the sender does not know the receiver's limit.
  for (const std::uint64_t size : {1_MiB, 64_KiB + 1, 64_KiB}) {
    ASSERT_THAT(connection.send(make_text(size, size), {.tag = size}), IsOk());
  }
  Receiver receiver = open_receiver(
      {.listen = {get_private_address()}, .memory_budget = 64_KiB, .max_message_size = 64_KiB});
  consume_text(receiver, 64_KiB, 64_KiB);
  for (const Completion& completion : collect_completions(sender, 3)) {
    EXPECT_EQ(completion.rejection_code(), completion.tag() == 64_KiB ? 0 : kRejectedTooLarge);
  }
  EXPECT_THAT(connection.try_send(make_text(1, 64_KiB + 1)),
              IsError(ErrorCode::message_too_large, "receiver's"));
}

TEST_P(CompressionTest, MemoryBudgetBoundsTheOriginalSizes) {
  constexpr std::uint64_t kCount = 200;
  EndpointPair pair({.memory_budget = 1_MiB, .max_message_size = 256_KiB},
                    {.compression = GetParam()});
  for (std::uint64_t tag = 0; tag < kCount; ++tag) {
    ASSERT_THAT(pair.connection.send(make_text(tag, 200_KiB), {.tag = tag}), IsOk());
  }
  for (std::uint64_t count = 0; count < kCount;) {
    std::vector<Message> messages = pair.receiver.receive_batch(kTestTimeout);
    ASSERT_LE(messages.size(), 5U);
    EXPECT_GE(pair.receiver.get_statistics().unconsumed_bytes, messages.size() * 200_KiB);
    count += messages.size();
    Message::consume_all(messages);
  }
  expect_delivered(pair.sender, kCount);
}

TEST_P(CompressionTest, ThreadsSendAndReceiveConcurrently) {
  constexpr std::uint64_t kThreadCount = 3;
  constexpr std::uint64_t kCount = 50;
  EndpointPair pair({}, {.compression = GetParam()});
  std::vector<std::jthread> threads;
  for (std::uint64_t index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&pair, index] {
      for (std::uint64_t tag = index * kCount; tag < (index + 1) * kCount; ++tag) {
        ASSERT_THAT(pair.connection.send(make_text(tag, 50_KiB), {.tag = tag}), IsOk());
        Message message = receive_message(pair.receiver);
        EXPECT_TRUE(std::ranges::equal(message.payload(), make_text(message.tag(), 50_KiB)));
        message.consume();
      }
    });
  }
  expect_delivered(pair.sender, kThreadCount * kCount);
}

TEST_P(CompressionTest, OutboxIsReadAndSentAfterARestartWithAnotherSetting) {
  // The first messages are in segments, and the last ones in the journal.
  constexpr std::uint64_t kCount = 150;
  constexpr std::uint64_t kSize = 64_KiB;
  SenderOptions options{.outbox = Outbox::in_directory(directory_.get_path()),
                        .max_message_size = kSize,
                        .compression = GetParam()};
  options.outbox->max_size = 3 * kSize;
  {
    Sender sender = open_sender(options);
    Connection connection = connect_sender(sender, {get_private_address()});
    for (std::uint64_t tag = 0; tag < kCount; ++tag) {
      ASSERT_THAT(connection.send(make_text(tag, kSize), {.tag = tag}, kTestTimeout), IsOk());
    }
  }
  options.compression = Compression::none;
  Sender sender = open_sender(options);
  for (std::uint64_t tag = 0; tag < kCount;) {
    const std::vector<OutboxEntry> entries = unwrap_result(sender.read_outbox(kReceiverName, tag));
    ASSERT_FALSE(entries.empty());
    EXPECT_LE(entries.size() * kSize, 5_MiB);
    for (const OutboxEntry& entry : entries) {
      EXPECT_TRUE(std::ranges::equal(entry.payload.value().bytes, make_text(tag++, kSize)));
    }
  }
  const Connection connection = connect_sender(sender, {get_private_address()});
  EXPECT_EQ(sender.get_statistics().connections.at(0).pending_bytes, kCount * kSize);
  Receiver receiver = open_receiver({.listen = {get_private_address()}});
  for (std::uint64_t tag = 0; tag < kCount; ++tag) {
    consume_text(receiver, tag, kSize);
  }
  expect_delivered(sender, kCount);
  EXPECT_EQ(sender.get_statistics().connections.at(0).pending_bytes, 0U);
}

TEST_P(CompressionTest, FlaggedMalformedMessageIsUnknownAndDelaysNoOther) {
  constexpr std::uint32_t kSize = 1000;
  {
    SystemRandom random;
    std::vector<OutboxRecord> records = {{kReceiverName, StreamStart{{{1}}, 0}}};
    for (std::uint64_t tag = 0; tag < 4; ++tag) {
      // The even tags expand to one byte more than they state.
      const SharedPayload payload =
          PayloadCodec().compress_payload(GetParam(), make_text(tag, kSize + 1 - tag % 2)).value();
      records.push_back(
          {kReceiverName,
           StoredMessage{.sequence = tag,
                         .tag = tag,
                         .payload = payload,
                         .saved_size = kSize - static_cast<std::uint32_t>(payload.bytes.size())}});
    }
    ASSERT_THAT(
        unwrap_result(open_directory_outbox(get_posix_file_system(), random, directory_.get_path()))
            .store->commit_records(records),
        IsOk());
  }
  EndpointPair pair({}, {.outbox = Outbox::in_directory(directory_.get_path())});
  consume_text(pair.receiver, 1, kSize);
  consume_text(pair.receiver, 3, kSize);
  for (const Completion& completion : collect_completions(pair.sender, 4)) {
    const bool is_malformed = completion.tag() % 2 == 0;
    EXPECT_EQ(completion.outcome(), is_malformed ? Outcome::unknown : Outcome::delivered);
    EXPECT_EQ(completion.rejection_code(), is_malformed ? kRejectedMalformed : 0);
  }
  wait_until([&] { return pair.receiver.get_statistics().unconsumed_bytes == 0; });
}

INSTANTIATE_TEST_SUITE_P(Codecs, CompressionTest,
                         testing::Values(Compression::lz4, Compression::zstd));

TEST(Compression, UnknownCodecIsRefused) {
  EXPECT_THAT(try_open_sender({.compression = std::bit_cast<Compression>(std::uint8_t{3})}),
              IsError(ErrorCode::invalid_argument, "compression is 3"));
}

}  // namespace
}  // namespace pullwire
