// The send queue's bookkeeping with very many messages.
#include "sender/messages/send_queue.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

constexpr std::array<std::byte, 100> kPayload{};

void add_unordered_message(SendQueue& queue) {
  queue.push_message(
      {.payload = {kPayload}, .tag = queue.get_next_sequence(), .is_ordered = false});
  queue.mark_next_stored();
}

/// Returns the sequences of the messages that it has sent.
std::vector<std::uint64_t> send_all_messages(SendQueue& queue) {
  std::vector<std::uint64_t> sequences;
  std::array<std::byte, 1200> packet{};
  while (queue.count_unsent(UINT64_MAX) != 0) {
    ByteWriter writer(packet);
    queue.mark_acked(queue.write_data_frames(writer, UINT64_MAX, sequences));
  }
  return sequences;
}

TEST(SendQueue, FindsHeldMessagesAmongManyThatHavePassed) {
  SendQueue queue(0);
  for (std::uint64_t sequence = 0; sequence < 200'000; ++sequence) {
    add_unordered_message(queue);
    if (sequence % 50'000 != 0) {
      queue.mark_answered(sequence);
      queue.mark_completed(sequence);
    }
  }
  EXPECT_EQ(queue.get_pending_sequences().count_values(), 4U);
  EXPECT_EQ(queue.get_message(100'000).tag, 100'000U);
  EXPECT_TRUE(queue.is_acked(100'001));
  EXPECT_EQ(queue.get_position(100'001), queue.get_position(100'002));
  EXPECT_EQ(send_all_messages(queue), (std::vector<std::uint64_t>{0, 50'000, 100'000, 150'000}));
}

TEST(SendQueue, SearchForALoadedMessagePassesOneThatWasCancelledWhileUnloaded) {
  SendQueue queue(0);
  for (int count = 0; count < 3; ++count) {
    add_unordered_message(queue);
  }
  queue.unload_payload(0);
  queue.unload_payload(1);
  queue.cancel_message(0, Cancellation::requested);
  EXPECT_EQ(queue.find_loaded_message(0), &queue.get_message(2));
  queue.unload_payload(2);
  queue.cancel_message(2, Cancellation::expired);
  EXPECT_EQ(queue.find_loaded_message(0), nullptr);
}

// Each change of order is an interval that every later operation has to step over.
TEST(SendQueue, EqualUnorderedMessagesOvertakeEachOtherABoundedNumberOfTimes) {
  SendQueue queue(0);
  for (int count = 0; count < 64'000; ++count) {
    add_unordered_message(queue);
  }
  const std::vector<std::uint64_t> sequences = send_all_messages(queue);
  ASSERT_EQ(sequences.size(), 64'000U);
  std::size_t run_count = 1;
  for (std::size_t index = 1; index < sequences.size(); ++index) {
    run_count += sequences[index] != sequences[index - 1] + 1 ? 1 : 0;
  }
  EXPECT_LE(run_count, 2048U);
}

}  // namespace
}  // namespace pullwire
