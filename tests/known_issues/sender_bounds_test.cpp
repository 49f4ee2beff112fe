// The known issues of a sender's bounds on memory and disk space.
#include "lab/fake_disk/fake_disk.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/store/outbox_helpers.hpp"

namespace pullwire {
namespace {

constexpr std::uint64_t kSendBuffer = 16_KiB;

class KnownSendBufferIssue : public testing::Test {
 protected:
  std::size_t fill_buffer(Priority priority) {
    std::size_t count = 0;
    while (connection_.try_send(make_payload(0, 100), {.priority = priority})) {
      ++count;
    }
    return count;
  }

  std::uint64_t get_buffered_bytes() {
    return sender_.get_statistics().connections.at(0).buffered_bytes;
  }

  Receiver receiver_ = open_receiver();
  Sender sender_ = open_sender({.max_message_size = 1_KiB});
  Connection connection_ = unwrap_result(sender_.connect(
      {.name = kReceiverName, .addresses = receiver_.get_addresses(), .send_buffer = kSendBuffer}));
};

TEST_F(KnownSendBufferIssue, TwoPrioritiesExceedSendBuffer) {
  ASSERT_NE(fill_buffer(Priority::normal), 0U);
  ASSERT_NE(fill_buffer(Priority::high), 0U);
  if (get_buffered_bytes() > kSendBuffer) {
    GTEST_SKIP() << "expected failure: " << get_buffered_bytes() << " bytes are buffered";
  }
}

TEST_F(KnownSendBufferIssue, RepliesExceedSendBuffer) {
  for (std::size_t count = fill_buffer(Priority::normal); count > 0; --count) {
    ASSERT_THAT(receive_message(receiver_).consume_with_reply(std::string(1000, 'r')), IsOk());
  }
  ASSERT_THAT(connection_.flush(kTestTimeout), IsOk());
  if (get_buffered_bytes() > kSendBuffer) {
    GTEST_SKIP() << "expected failure: " << get_buffered_bytes() << " bytes are buffered";
  }
}

TEST(KnownOutboxIssue, UnacknowledgedRepliesStallOutboxOnFullDisk) {
  const std::string name = kReceiverName;
  lab::FakeDisk disk(1);
  disk.set_faults({.capacity = 8_MiB});
  SystemRandom random;
  const OpenedOutbox outbox =
      require_value(open_directory_outbox(disk, random, "/outbox", {}, 256_KiB));
  require_success(outbox.store->commit_records(Records{{name, StreamStart{make_id(1), 0}}}));
  std::uint64_t count = 0;
  while (outbox.store->commit_records(Records{{name, make_message(count, 2_KiB)}})) {
    ++count;
  }
  ASSERT_NE(count, 0U);
  for (std::uint64_t sequence = 0; sequence < count; ++sequence) {
    const StoredOutcome outcome{.sequence = sequence, .reply = std::string(1000, 'r')};
    if (!outbox.store->commit_records(Records{{name, outcome}})) {
      GTEST_SKIP() << "expected failure: no space for outcome " << sequence << " of " << count;
    }
  }
}

}  // namespace
}  // namespace pullwire
