#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "lab/load/payload.hpp"
#include "lab/peers/message_queue.hpp"
#include "lab/peers/reassembler.hpp"

namespace pullwire::lab {
namespace {

using testing::ElementsAre;

MessageQueue make_queue(bool is_ordered, const std::vector<std::uint32_t>& sizes) {
  MessageQueue queue(is_ordered, 1_MiB);
  for (std::uint32_t index = 0; index < sizes.size(); ++index) {
    EXPECT_TRUE(queue.push_message(index, generate_payload(1, {0, 0, index}, sizes[index])));
  }
  return queue;
}

std::vector<ChunkHeader> take_chunks(MessageQueue& queue) {
  std::vector<ChunkHeader> chunks;
  for (; queue.peek_chunk(); queue.pop_chunk()) {
    chunks.push_back(queue.complete_header(*queue.peek_chunk()));
  }
  return chunks;
}

std::vector<std::uint32_t> take_chunk_indexes(MessageQueue& queue) {
  std::vector<std::uint32_t> indexes;
  std::ranges::transform(take_chunks(queue), std::back_inserter(indexes), &ChunkHeader::index);
  return indexes;
}

/// Returns the indexes in hand-over order, and verifies each payload.
std::vector<std::uint32_t> reassemble_chunks(bool is_ordered, const MessageQueue& queue,
                                             const std::vector<ChunkHeader>& chunks) {
  Reassembler reassembler(is_ordered);
  std::vector<std::uint32_t> indexes;
  for (const ChunkHeader& chunk : chunks) {
    reassembler.skip_messages(chunk);
    if (const auto destination = reassembler.locate_chunk(chunk)) {
      std::ranges::copy(queue.get_bytes(chunk), destination->begin());
      reassembler.commit_chunk(chunk);
    }
    while (const auto message = reassembler.pop_message()) {
      EXPECT_TRUE(verify_payload(1, {0, 0, message->index}, message->get_payload()));
      indexes.push_back(message->index);
    }
  }
  return indexes;
}

TEST(MessageQueue, SendsOrderedMessagesFirstInFirstOut) {
  MessageQueue queue = make_queue(true, {kMaxChunkLength + 1, 0, 10});
  EXPECT_THAT(take_chunk_indexes(queue), ElementsAre(0, 0, 1, 2));
}

TEST(MessageQueue, SendsTheShortestUnorderedRemainderFirst) {
  MessageQueue queue = make_queue(false, {2 * kMaxChunkLength + 1, 20, 10});
  EXPECT_THAT(take_chunk_indexes(queue), ElementsAre(2, 1, 0, 0, 0));
}

TEST(MessageQueue, FreesCapacityOnlyOnAnAck) {
  MessageQueue queue = make_queue(true, {1_MiB});
  take_chunks(queue);
  EXPECT_FALSE(queue.push_message(1, generate_payload(1, {}, 1)));
  EXPECT_TRUE(queue.erase_message(0));
  EXPECT_FALSE(queue.erase_message(0));
  EXPECT_TRUE(queue.push_message(1, generate_payload(1, {}, 1)));
}

TEST(MessageQueue, RewindsTheUnacknowledgedMessages) {
  MessageQueue queue = make_queue(true, {10, 20, 30});
  take_chunks(queue);
  queue.erase_message(1);
  queue.rewind_messages();
  EXPECT_EQ(queue.get_backlog_bytes(), 40);
  EXPECT_THAT(take_chunk_indexes(queue), ElementsAre(0, 2));
}

TEST(Reassembler, HandsOverEachMessageOnceFromShuffledDuplicates) {
  MessageQueue queue = make_queue(true, {100'000, 0, 1, kMaxChunkLength, 50'000});
  const std::vector<ChunkHeader> originals = take_chunks(queue);
  for (std::uint32_t seed = 0; seed < 50; ++seed) {
    std::vector<ChunkHeader> chunks = originals;
    chunks.insert(chunks.end(), originals.begin(), originals.end());
    std::ranges::shuffle(chunks, std::mt19937(seed));
    EXPECT_THAT(reassemble_chunks(true, queue, chunks), ElementsAre(0, 1, 2, 3, 4));
    EXPECT_THAT(reassemble_chunks(false, queue, chunks),
                testing::UnorderedElementsAre(0, 1, 2, 3, 4));
  }
}

TEST(Reassembler, OnlyAnUnorderedMessageOvertakes) {
  MessageQueue queue = make_queue(true, {10, 20});
  const std::vector<ChunkHeader> second_only = {take_chunks(queue).back()};
  EXPECT_THAT(reassemble_chunks(true, queue, second_only), ElementsAre());
  EXPECT_THAT(reassemble_chunks(false, queue, second_only), ElementsAre(1));
}

TEST(MessageQueue, FlagsOnlyTheTransmittedMessagesAfterARewind) {
  MessageQueue queue = make_queue(true, {0, 10, 20});
  queue.pop_chunk();
  queue.pop_chunk();
  queue.rewind_messages();
  using testing::Field;
  EXPECT_THAT(take_chunks(queue),
              ElementsAre(Field(&ChunkHeader::is_resent, 1), Field(&ChunkHeader::is_resent, 1),
                          Field(&ChunkHeader::is_resent, 0)));
}

TEST(Reassembler, DoesNotWaitForMessagesAcknowledgedBeforeARestart) {
  MessageQueue queue = make_queue(true, {10, 20, 30, 40, 50});
  queue.erase_message(0);
  queue.erase_message(2);
  std::vector<ChunkHeader> chunks = take_chunks(queue);
  std::ranges::reverse(chunks);
  EXPECT_THAT(reassemble_chunks(true, queue, chunks), ElementsAre(1, 3, 4));
}

TEST(Reassembler, DiscardsThePartialMessageOfARestartedGateway) {
  Reassembler reassembler(true);
  const ChunkHeader partial{.index = 0, .message_size = 100, .length = 40};
  reassembler.locate_chunk(partial);
  reassembler.commit_chunk(partial);
  EXPECT_EQ(reassembler.get_reserved_bytes(), 100);
  EXPECT_EQ(reassembler.skip_messages({.index = 1, .skipped_from = 0}), 40);
  EXPECT_EQ(reassembler.get_reserved_bytes(), 0);
}

TEST(Reassembler, RemembersTheAckOfASettledMessage) {
  Reassembler reassembler(true);
  reassembler.record_ack({0, 0});
  reassembler.record_ack({2, 1});
  EXPECT_EQ(reassembler.find_ack(0)->is_rejected, 0);
  EXPECT_FALSE(reassembler.find_ack(1));
  EXPECT_EQ(reassembler.find_ack(2)->is_rejected, 1);
}

}  // namespace
}  // namespace pullwire::lab
