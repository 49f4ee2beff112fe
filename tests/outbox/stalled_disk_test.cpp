// A sender's calls while the synced writes of its outbox hang or fail.
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <atomic>
#include <future>

#include "runtime/sender/pending_flush.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace {

enum class DiskState : std::uint8_t { working, stalled, failing };

std::atomic<DiskState> disk_state = DiskState::working;
std::atomic<bool> has_faulty_write = false;

}  // namespace

/// Replaces that of the C library in this program. A synced write reaches the file before it stalls
/// or fails. The writes of `Sender::open`, on the main thread, always work.
extern "C" ssize_t pwritev(int fd, const struct iovec* iovec, int count, off_t offset) {
  const ssize_t result = ::syscall(SYS_pwritev, fd, iovec, count, offset, 0);
  if (disk_state == DiskState::working || ::gettid() == ::getpid() ||
      (::fcntl(fd, F_GETFL) & O_DSYNC) == 0) {
    return result;
  }
  has_faulty_write = true;
  disk_state.wait(DiskState::stalled);
  errno = EIO;
  return disk_state == DiskState::failing ? -1 : result;
}

namespace pullwire {
namespace {

using testing::ElementsAre;

class StalledDiskTest : public testing::Test {
 protected:
  void SetUp() override {
    send_message(connection_, 1);
    set_disk_state(DiskState::stalled);
  }
  void TearDown() override { set_disk_state(DiskState::working); }

  static void set_disk_state(DiskState state) {
    has_faulty_write = false;
    disk_state = state;
    disk_state.notify_all();
  }

  static void wait_for_faulty_write() {
    wait_until([] { return has_faulty_write.load(); });
  }

  Result<MessageId> send_without_waiting(std::uint64_t tag) {
    return connection_.send(make_payload(tag, 100), {.tag = tag}, 0s);
  }

  /// Expects that a start after a kill at this moment has only the first message.
  void expect_only_first_message() {
    const TemporaryDirectory copy;
    RecoveredState state;
    wait_until([&] {
      std::filesystem::copy(directory_.get_path(), copy.get_path(),
                            std::filesystem::copy_options::overwrite_existing |
                                std::filesystem::copy_options::recursive);
      Sender sender = open_sender({.outbox = Outbox::in_directory(copy.get_path())});
      state = connect_sender(sender, {get_private_address()}).get_recovered_state();
      return state.pending_tags.size() == 1;
    });
    EXPECT_THAT(state.pending_tags, ElementsAre(1));
    EXPECT_EQ(state.last_stored_tag, 1U);
  }

  void expect_unknown_outcome(std::uint64_t tag) {
    const std::vector<Completion> completions = sender_.poll_completions(0s);
    ASSERT_EQ(completions.size(), 1U);
    EXPECT_EQ(completions[0].tag(), tag);
    EXPECT_EQ(completions[0].outcome(), Outcome::unknown);
  }

  TemporaryDirectory directory_;
  Sender sender_ = open_sender({.outbox = Outbox::in_directory(directory_.get_path())});
  Connection connection_ = connect_sender(sender_, {get_private_address()});
};

TEST_F(StalledDiskTest, MessageWhoseSendTimedOutIsNotRecovered) {
  const std::filesystem::path path = directory_.get_path() / "outbox.withdrawn";
  const std::uint64_t block_count = std::filesystem::file_size(path) / 4_KiB;
  EXPECT_THAT(send_without_waiting(2), IsError(ErrorCode::timeout, "has not stored"));
  wait_for_faulty_write();
  expect_only_first_message();
  EXPECT_EQ(std::filesystem::file_size(path) / 4_KiB, block_count) << "it needed free space";
}

TEST_F(StalledDiskTest, RepeatedAbortHasTheSameResult) {
  const MessageId id = unwrap_result(connection_.try_send(make_payload(2, 100), {.tag = 2}));
  const PendingFlush flush(sender_);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(flush.withdraw_unstored_message(id), IsError(ErrorCode::timeout, "has not stored"));
    EXPECT_EQ(sender_.get_statistics().connections.at(0).pending_messages, 1U);
  }
  set_disk_state(DiskState::working);
  send_message(connection_, 3);
  EXPECT_THAT(flush.withdraw_unstored_message(id), IsError(ErrorCode::timeout, "has not stored"));
}

class WithdrawnTagTest : public StalledDiskTest {
 protected:
  void SetUp() override { send_message(connection_, 1); }

  void send_high_message(std::uint64_t tag) {
    EXPECT_THAT(connection_.send(make_payload(tag, 100), {.tag = tag, .priority = Priority::high}),
                IsOk());
  }

  /// Does what `send` does in Go, Java and asyncio when its timeout ends on a stalled disk.
  void abort_message(std::uint64_t tag, Priority priority = Priority::normal) {
    set_disk_state(DiskState::stalled);
    const MessageId id = unwrap_result(
        connection_.try_send(make_payload(tag, 100), {.tag = tag, .priority = priority}));
    EXPECT_THAT(PendingFlush(sender_).withdraw_unstored_message(id),
                IsError(ErrorCode::timeout, "has not stored"));
    set_disk_state(DiskState::working);
  }

  std::optional<std::uint64_t> restart_sender() {
    std::ignore = sender_.close(0s);
    sender_.release_outbox();
    Sender sender = open_sender({.outbox = Outbox::in_directory(directory_.get_path())});
    return connect_sender(sender, {get_private_address()}).get_recovered_state().last_stored_tag;
  }
};

TEST_F(WithdrawnTagTest, LastTagStaysBelowAnAbortedMessage) {
  abort_message(2);
  send_high_message(3);
  EXPECT_EQ(restart_sender(), 1U);
}

TEST_F(WithdrawnTagTest, LastTagStaysBelowAnAbortedHighMessage) {
  Connection other =
      unwrap_result(sender_.connect({.name = "other.test", .addresses = {get_private_address()}}));
  send_message(other, 1000);
  abort_message(2, Priority::high);
  send_message(connection_, 3);
  EXPECT_EQ(restart_sender(), 1U);
}

TEST_F(WithdrawnTagTest, HigherTagsOfAnotherConnectionDoNotHideAWithdrawal) {
  Connection other =
      unwrap_result(sender_.connect({.name = "other.test", .addresses = {get_private_address()}}));
  send_message(other, 1000);
  set_disk_state(DiskState::stalled);
  EXPECT_THAT(send_without_waiting(2), IsError(ErrorCode::timeout, "has not stored"));
  set_disk_state(DiskState::working);
  send_high_message(3);
  EXPECT_EQ(restart_sender(), 1U);
}

TEST_F(WithdrawnTagTest, LastTagStaysBelowAPassedMessageWhoseRetryIsAborted) {
  abort_message(2);
  send_high_message(3);
  abort_message(2);
  // This resubmission is synced after the records of the withdrawal.
  send_message(connection_, 1);
  EXPECT_EQ(restart_sender(), 1U);
}

TEST_F(WithdrawnTagTest, KillDuringTheWriteOfAWithdrawnRetryDoesNotSkipIt) {
  abort_message(2);
  send_high_message(3);
  set_disk_state(DiskState::stalled);
  const MessageId id = unwrap_result(connection_.try_send(make_payload(2, 100), {.tag = 2}));
  wait_for_faulty_write();
  EXPECT_THAT(PendingFlush(sender_).withdraw_unstored_message(id), IsError(ErrorCode::timeout, ""));
  RecoveredState state;
  wait_until([&] {
    const TemporaryDirectory copy;
    std::filesystem::copy(directory_.get_path(), copy.get_path());
    Sender sender = open_sender({.outbox = Outbox::in_directory(copy.get_path())});
    state = connect_sender(sender, {get_private_address()}).get_recovered_state();
    return state.pending_tags.size() == 2;
  });
  EXPECT_THAT(state.pending_tags, ElementsAre(1, 3));
  EXPECT_EQ(state.last_stored_tag, 1U);
}

TEST_F(WithdrawnTagTest, AbortedResubmissionDoesNotLowerTheLastTag) {
  abort_message(1);
  send_high_message(2);
  EXPECT_EQ(restart_sender(), 2U);
}

TEST_F(StalledDiskTest, FlushDoesNotWaitForAMessageWhoseSendTimedOut) {
  Connection other =
      unwrap_result(sender_.connect({.name = "other.test", .addresses = {get_private_address()}}));
  EXPECT_THAT(other.send(make_payload(2, 100), {}, 0s), IsError(ErrorCode::timeout, ""));
  set_disk_state(DiskState::working);
  EXPECT_THAT(other.flush(0s), IsOk());
}

TEST_F(StalledDiskTest, SyncTimeoutStartsAfterTheWaitForSpace) {
  constexpr Duration kSyncTimeout = 1s;
  set_disk_state(DiskState::working);
  Receiver receiver = open_receiver();
  const TemporaryDirectory directory;
  Sender sender =
      open_sender({.outbox = Outbox::in_directory(directory.get_path()), .max_message_size = 256});
  Connection connection = unwrap_result(sender.connect(
      {.name = kReceiverName, .addresses = receiver.get_addresses(), .send_buffer = 256}));
  send_message(connection, 1);
  receive_message(receiver).consume();
  std::vector<Completion> completions = collect_completions(sender, 1);
  set_disk_state(DiskState::stalled);
  auto result = std::async(std::launch::async, [&] {
    return connection.send(make_payload(2, 100), {.sync_timeout = kSyncTimeout}, kTestTimeout);
  });
  EXPECT_EQ(result.wait_for(kSyncTimeout), std::future_status::timeout);
  const Instant space_time = read_clock();
  Completion::acknowledge_all(completions);
  EXPECT_THAT(result.get(), IsError(ErrorCode::timeout, "has not stored"));
  EXPECT_GE(read_clock() - space_time, kSyncTimeout);
  set_disk_state(DiskState::working);
}

TEST_F(StalledDiskTest, SendThatCloseEndsGetsACompletion) {
  auto result = std::async(std::launch::async, [&] {
    return connection_.send(make_payload(2, 100), {.tag = 2}, kTestTimeout);
  });
  wait_for_faulty_write();
  EXPECT_THAT(sender_.close(0s), IsError(ErrorCode::timeout, "has not finished"));
  EXPECT_THAT(result.get(), IsError(ErrorCode::closed, ""));
  expect_unknown_outcome(2);
  expect_only_first_message();
  set_disk_state(DiskState::working);
  sender_.release_outbox();
  EXPECT_TRUE(sender_.poll_completions(0s).empty());
  // The journal has the cancellation by now.
  std::filesystem::remove(directory_.get_path() / "outbox.withdrawn");
  expect_only_first_message();
}

TEST_F(StalledDiskTest, AFurtherCloseWaitsForTheAcknowledgementsAfterTheFirst) {
  set_disk_state(DiskState::working);
  Receiver receiver = open_receiver();
  const TemporaryDirectory directory;
  const SenderOptions options{.outbox = Outbox::in_directory(directory.get_path())};
  Sender sender = open_sender(options);
  Connection connection = connect_sender(sender, receiver.get_addresses());
  send_message(connection, 1);
  receive_message(receiver).consume();
  ASSERT_THAT(sender.close(kTestTimeout), IsOk());
  set_disk_state(DiskState::stalled);
  sender.poll_completions(0s).at(0).acknowledge();
  EXPECT_THAT(sender.close(0s), IsError(ErrorCode::timeout, "acknowledgements"));
  set_disk_state(DiskState::working);
  wait_until([&] { return static_cast<bool>(sender.close(0s)); });
  Sender successor = open_sender(options);
  connect_sender(successor, receiver.get_addresses());
  EXPECT_THAT(successor.close(kTestTimeout), IsOk());
  EXPECT_TRUE(successor.poll_completions(0s).empty());
}

TEST_F(StalledDiskTest, CloseOnAFailingDiskGivesEachAcceptedMessageAnOutcome) {
  set_disk_state(DiskState::failing);
  ASSERT_THAT(connection_.try_send(make_payload(2, 100), {.tag = 2}), IsOk());
  wait_for_event(sender_, EventKind::storage_failed);
  EXPECT_FALSE(sender_.close(0s));
  expect_unknown_outcome(2);
  expect_only_first_message();
}

}  // namespace
}  // namespace pullwire
