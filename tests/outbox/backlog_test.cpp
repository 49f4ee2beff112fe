// A directory outbox through the public API.
#include <malloc.h>
#include <pthread.h>

#include <csignal>
#include <fstream>
#include <numeric>

#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kSize = 20_KiB;

class BacklogTest : public testing::Test {
 protected:
  void SetUp() override { start_sender(); }

  void open_unconnected_sender() {
    sender_.reset();
    Outbox outbox = Outbox::in_directory(path_);
    outbox.max_size = max_size_;
    sender_ =
        std::make_unique<Sender>(open_sender({.outbox = outbox, .max_message_size = 100_KiB}));
  }

  void connect_receiver() {
    connection_ = std::make_unique<Connection>(unwrap_result(sender_->connect(
        {.name = kReceiverName, .addresses = addresses_, .send_buffer = 100_KiB})));
  }

  void start_sender() {
    open_unconnected_sender();
    connect_receiver();
  }

  void send_messages(std::uint64_t first_tag, std::uint64_t end_tag) {
    for (std::uint64_t tag = first_tag; tag < end_tag; ++tag) {
      send_message(*connection_, tag, kSize);
    }
  }

  /// Starts a receiver, and returns the tags that it consumes until the sender has nothing pending.
  std::vector<std::uint64_t> drain_outbox() {
    Receiver receiver = open_receiver({.listen = addresses_});
    std::vector<std::uint64_t> tags;
    wait_until([&] {
      while (std::optional<Message> message = receiver.receive(1ms)) {
        EXPECT_TRUE(has_expected_payload(*message) && message->payload().size() == kSize);
        tags.push_back(message->tag());
        message->consume();
      }
      const bool is_drained = static_cast<bool>(connection_->flush(0s));
      for (Completion& completion : sender_->poll_completions(0s)) {
        outcomes_[completion.tag()] = completion.outcome();
        completion.acknowledge();
      }
      return is_drained;
    });
    return tags;
  }

  static std::vector<std::uint64_t> list_tags(std::uint64_t first_tag, std::uint64_t end_tag) {
    std::vector<std::uint64_t> tags(end_tag - first_tag);
    std::iota(tags.begin(), tags.end(), first_tag);
    return tags;
  }

  std::vector<std::filesystem::path> list_segments() const {
    std::vector<std::filesystem::path> paths(std::filesystem::directory_iterator(path_), {});
    std::erase_if(paths, [](const auto& path) { return path.extension() != ".segment"; });
    std::ranges::sort(paths);
    return paths;
  }

  TemporaryDirectory root_;
  std::filesystem::path path_ = root_.get_path() / "outbox";
  std::uint64_t max_size_ = 4_MiB;
  std::vector<std::string> addresses_ = {get_private_address()};
  std::unique_ptr<Sender> sender_;
  std::unique_ptr<Connection> connection_;
  std::map<std::uint64_t, Outcome> outcomes_;
};

TEST_F(BacklogTest, UnorderedMessagePassesMoreBlockedOnesThanTheSendBufferHolds) {
  constexpr std::uint64_t kUnorderedTag = 100;
  for (const bool is_recovered : {false, true}) {
    const std::uint64_t first_tag = is_recovered ? 1000 : 1;
    send_messages(first_tag, first_tag + 40);
    unwrap_result(connection_->send(make_payload(0, kSize),
                                    {.tag = first_tag + kUnorderedTag, .ordered = false},
                                    kTestTimeout));
    if (is_recovered) {
      start_sender();
    }
    {
      Receiver receiver = open_receiver({.listen = addresses_});
      wait_until([&] {
        if (std::optional<Message> message = receiver.receive(1ms);
            message && message->tag() != first_tag) {
          EXPECT_EQ(message->tag(), first_tag + kUnorderedTag);
          message->consume();
        }
        EXPECT_LE(sender_->get_statistics().connections.at(0).buffered_bytes, 100_KiB);
        std::vector<Completion> completions = sender_->poll_completions(0s);
        std::ranges::for_each(completions, &Completion::acknowledge);
        return !completions.empty();
      });
    }
    // The next receiver needs the payloads that the sender has freed.
    EXPECT_EQ(drain_outbox(), list_tags(first_tag, first_tag + 40));
  }
}

TEST_F(BacklogTest, UnorderedMessagePassesBlockedOnesThatEachFillMostOfTheSendBuffer) {
  for (const std::uint64_t tag : {1, 2, 3}) {
    send_message(*connection_, tag, 70_KiB);
  }
  unwrap_result(
      connection_->send(make_payload(0, 100), {.tag = 4, .ordered = false}, kTestTimeout));
  const auto consume_messages = [&](std::uint64_t released_tag, std::size_t count) {
    Receiver receiver = open_receiver({.listen = addresses_});
    wait_until([&] {
      if (std::optional<Message> message = receiver.receive(1ms);
          message && message->tag() != released_tag) {
        message->consume();
      }
      EXPECT_LE(sender_->get_statistics().connections.at(0).buffered_bytes, 100_KiB);
      for (Completion& completion : sender_->poll_completions(0s)) {
        outcomes_[completion.tag()] = completion.outcome();
        completion.acknowledge();
      }
      return outcomes_.size() == count;
    });
  };
  consume_messages(1, 1);
  EXPECT_TRUE(outcomes_.contains(4));
  consume_messages(0, 4);
}

TEST_F(BacklogTest, HoldsMoreThanItsSendBufferUpToItsMaxSize) {
  // A sixteenth is reserved for high messages.
  send_messages(0, 192);
  EXPECT_THAT(connection_->try_send(make_payload(0, kSize)),
              IsError(ErrorCode::would_block, "max_size is 4194304"));
  start_sender();
  EXPECT_EQ(connection_->get_recovered_state().pending_tags, list_tags(0, 192));
  EXPECT_EQ(drain_outbox(), list_tags(0, 192));
  EXPECT_EQ(outcomes_.size(), 192U);
  EXPECT_THAT(list_segments(), IsEmpty());
}

TEST_F(BacklogTest, CloseDrainsMoreMessagesThanItsBufferHoldsOutcomes) {
  constexpr std::size_t kMessageCount = 1000;
  for (std::uint64_t tag = 0; tag < kMessageCount; ++tag) {
    wait_until([&] { return static_cast<bool>(connection_->try_send(make_payload(tag, 10))); });
  }
  Receiver receiver = open_receiver({.listen = addresses_});
  const std::jthread consumer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (std::optional<Message> message = receiver.receive(10ms)) {
        message->consume();
      }
    }
  });
  EXPECT_THAT(sender_->close(kTestTimeout), IsOk());
  EXPECT_EQ(sender_->poll_completions(0s).size(), kMessageCount);
}

TEST_F(BacklogTest, CloseWritesAJournalAgainThatWasCutShortWhileIdle) {
  send_messages(0, 3);
  for (const char* name : {"outbox.0.log", "outbox.1.log"}) {
    std::filesystem::resize_file(path_ / name, 0);
  }
  start_sender();
  EXPECT_EQ(drain_outbox(), list_tags(0, 3));
}

TEST_F(BacklogTest, EntriesOwnTheirPayloadsAndOutliveTheSender) {
  send_messages(0, 1);
  const auto bytes = std::make_shared<std::vector<std::byte>>(make_payload(1, kSize));
  ASSERT_THAT(connection_->send(SharedPayload{*bytes, bytes}), IsOk());
  const std::vector<OutboxEntry> entries = unwrap_result(sender_->read_outbox(kReceiverName));
  connection_.reset();
  sender_.reset();
  EXPECT_EQ(bytes.use_count(), 1);
  for (const std::uint64_t tag : {0, 1}) {
    EXPECT_TRUE(std::ranges::equal(entries.at(tag).payload.value_or(SharedPayload()).bytes,
                                   make_payload(tag, kSize)));
  }
}

TEST_F(BacklogTest, ListsTheTagsOfALongBacklogOnDemand) {
  max_size_ = 128_MiB;
  start_sender();
  const std::vector<std::byte> payload(100_KiB);
  for (std::uint64_t tag = 0; tag < 700; ++tag) {
    ASSERT_THAT(connection_->send(payload, {.tag = tag}), IsOk());
  }
  start_sender();
  EXPECT_EQ(connection_->get_recovered_state().pending_tags, list_tags(0, 700));
}

TEST_F(BacklogTest, ADamagedMessageEndsAsUnknownAndHoldsUpNoOther) {
  send_messages(0, 60);
  sender_.reset();
  std::fstream(list_segments().at(0)).seekp(5 * kSize + kSize / 2).write("damage", 6);
  start_sender();
  std::vector<std::uint64_t> expected = list_tags(0, 60);
  std::erase(expected, 5);
  EXPECT_EQ(drain_outbox(), expected);
  EXPECT_EQ(outcomes_.at(5), Outcome::unknown);
  EXPECT_EQ(wait_for_event(*sender_, EventKind::storage_damaged).ranges.at(0).sequences,
            (SequenceRange{5, 6}));
}

TEST_F(BacklogTest, MessagesThatLostTheirTagsAreReportedByTheirIds) {
  send_messages(0, 60);
  sender_.reset();
  std::filesystem::remove(list_segments().at(0));
  start_sender();
  EXPECT_EQ(drain_outbox(), list_tags(26, 60));
  EXPECT_EQ(outcomes_.begin()->first, 26U);
  EXPECT_EQ(wait_for_event(*sender_, EventKind::storage_damaged).ranges.at(0).sequences,
            (SequenceRange{0, 26}));
}

TEST_F(BacklogTest, DamageToTheJournalIsReportedUntilTheApplicationHasPolled) {
  send_messages(0, 20);
  sender_.reset();
  std::filesystem::resize_file(path_ / "outbox.0.log", 250_KiB);
  open_unconnected_sender();
  open_unconnected_sender();
  EXPECT_THAT(wait_for_event(*sender_, EventKind::storage_damaged).error.value_or(Error()).message,
              testing::HasSubstr("outbox.0.log"));
  // The next poll acknowledges it.
  sender_->poll_events();
  open_unconnected_sender();
  EXPECT_THAT(sender_->poll_completions(0s), IsEmpty());
  EXPECT_THAT(sender_->poll_events(), IsEmpty());
}

TEST_F(BacklogTest, ASendThatTimesOutOnAFailedDiskHasNoEffect) {
  send_messages(0, 1);
  std::filesystem::rename(path_, root_.get_path() / "moved");
  EXPECT_THAT(connection_->send(make_payload(9, kSize), {.tag = 9}, 50ms),
              IsError(ErrorCode::timeout, "has not stored"));
  wait_for_event(*sender_, EventKind::storage_failed);
  std::filesystem::rename(root_.get_path() / "moved", path_);
  send_messages(1, 2);
  start_sender();
  EXPECT_THAT(connection_->get_recovered_state().pending_tags, ElementsAre(0, 1));
  EXPECT_THAT(drain_outbox(), ElementsAre(0, 1));
  EXPECT_EQ(outcomes_.size(), 2U);
}

TEST_F(BacklogTest, MessagesOfAnUnconnectedNameAreReportedAndCanBeMovedOut) {
  send_messages(0, 60);
  open_unconnected_sender();
  EXPECT_THAT(sender_->flush(0s), IsError(ErrorCode::invalid_argument, "60 for 'receiver.test'"));
  EXPECT_EQ(sender_->get_statistics().connections.at(0).pending_messages, 60U);
  const std::vector<OutboxEntry> entries = unwrap_result(sender_->read_outbox(kReceiverName, 10));
  ASSERT_EQ(entries.size(), 50U);
  EXPECT_EQ(entries[0].tag, 10U);
  EXPECT_EQ(entries[0].outcome, Outcome::unknown);
  EXPECT_TRUE(std::ranges::equal(entries[0].payload.value_or(SharedPayload()).bytes,
                                 make_payload(10, kSize)));
  ASSERT_THAT(sender_->remove_from_outbox(kReceiverName, 40), IsOk());
  EXPECT_EQ(list_segments().size(), 1U);
  EXPECT_THAT(sender_->close(0s), IsError(ErrorCode::timeout, "20 for 'receiver.test'"));

  start_sender();
  EXPECT_THAT(sender_->remove_from_outbox(kReceiverName, 50),
              IsError(ErrorCode::invalid_argument, "connected"));
  EXPECT_EQ(drain_outbox(), list_tags(40, 60));
  EXPECT_EQ(outcomes_.size(), 20U);
  EXPECT_THAT(unwrap_result(sender_->read_outbox(kReceiverName, 60)), IsEmpty());
}

TEST_F(BacklogTest, AClosedSenderUnlocksItsDirectoryWhenItHasNothingMoreToWrite) {
  const auto open_second_sender = [&] {
    return try_open_sender({.outbox = Outbox::in_directory(path_)});
  };
  ASSERT_THAT(sender_->close(0s), IsOk());
  EXPECT_THAT(open_second_sender(), IsOk());

  start_sender();
  Receiver receiver = open_receiver({.listen = addresses_});
  send_messages(0, 1);
  receive_message(receiver).consume();
  ASSERT_THAT(sender_->close(kTestTimeout), IsOk());
  EXPECT_THAT(open_second_sender(), IsError(ErrorCode::storage_locked, ""));
  sender_->release_outbox();
  expect_delivered(*sender_, 1);
  EXPECT_THAT(unwrap_result(open_second_sender()).get_recovered_names(),
              ElementsAre(kReceiverName));
}

TEST_F(BacklogTest, MemoryDoesNotGrowWithTheBacklog) {
  max_size_ = 128_MiB;
  start_sender();
  const auto get_heap_size = [] {
    const struct mallinfo2 heap = ::mallinfo2();
    return heap.uordblks + heap.hblkhd;
  };
  const std::size_t initial_size = get_heap_size();
  if (initial_size == 0) {
    GTEST_SKIP() << "a sanitizer has replaced the allocator";
  }
  // As documented: two send buffers and 8 MiB of the journal. The rest is for buffers of the disk.
  const std::size_t limit = initial_size + 2 * 100_KiB + 8_MiB + 4_MiB;
  const std::vector<std::byte> payload = make_payload(1, 90_KiB);
  for (std::size_t size = 0; size < 96_MiB; size += payload.size()) {
    ASSERT_THAT(connection_->send(payload, {}, kTestTimeout), IsOk());
    ASSERT_LT(get_heap_size(), limit) << "with a backlog of " << size;
  }
  start_sender();
  EXPECT_LT(get_heap_size(), limit);
}

TEST(MemoryOutbox, TheErrorAtItsMessageLimitNamesThatLimit) {
  Sender sender = open_sender();
  Connection connection = unwrap_result(sender.connect(
      {.name = kReceiverName, .addresses = {get_private_address()}, .send_buffer = 64_MiB}));
  while (connection.try_send(std::span<const std::byte>())) {
  }
  EXPECT_THAT(connection.try_send(std::span<const std::byte>()),
              IsError(ErrorCode::would_block, "65536 messages"));
}

TEST_F(BacklogTest, OpeningFailsWithNoEffectIfNoThreadCanStart) {
  sender_.reset();
  pthread_attr_t original{};
  pthread_attr_t impossible{};
  pthread_getattr_default_np(&original);
  pthread_attr_init(&impossible);
  pthread_attr_setstacksize(&impossible, std::size_t{1} << 60U);
  pthread_setattr_default_np(&impossible);
  const Result<Sender> sender = try_open_sender({.outbox = Outbox::in_directory(path_)});
  pthread_setattr_default_np(&original);
  pthread_attr_destroy(&original);
  pthread_attr_destroy(&impossible);
  EXPECT_THAT(sender, IsError(ErrorCode::limit_exceeded, "cannot start a thread"));
  sigset_t blocked{};
  pthread_sigmask(SIG_SETMASK, nullptr, &blocked);
  EXPECT_EQ(sigismember(&blocked, SIGTERM), 0);
  start_sender();
}

}  // namespace
}  // namespace pullwire
